package org.balvane.auditlog.loadgen.result;

import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.json.Json;

/**
 * Everything that one generator measured, in a form that can be merged with others.
 *
 * @param startMillis the start of the measured period, in milliseconds since 1970
 * @param senders the members that this generator sent for
 * @param shards the shards that it sent to
 * @param termChanges per shard, without the terms that their leader renewed
 * @param maxSendLagMs the longest delay from a planned send time to the call of the client library
 * @param errors the number of entries without a receipt, by reason, including the warm-up and the flood
 */
public record RunResult(
        int version,
        String genesisHash,
        long startMillis,
        long durationUs,
        List<Integer> senders,
        List<Integer> shards,
        Tallies.Encoded tallies,
        List<Long> termChanges,
        List<NodeUsage> nodes,
        double generatorCpuSeconds,
        double maxSendLagMs,
        Map<String, Long> errors,
        List<ReceiptRun> receipts) {
    public RunResult {
        Json.checkVersion(version);
    }
}

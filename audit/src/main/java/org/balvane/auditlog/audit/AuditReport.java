package org.balvane.auditlog.audit;

import java.util.List;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Evidence;
import org.jspecify.annotations.Nullable;

/**
 * The result of an {@link Audit}. The log verifies if and only if {@code findings} is empty.
 *
 * @param findings by shard, then by position
 * @param warnings the limits of what was proved
 * @param receiptsInLog false if a receipt is of a shard or of a part of the log that was not read
 * @param chain genesis and every configuration found
 * @param evidence the proofs of equivocation in the log, and those that stored but uncommitted headers yield
 * @param period null for the whole log
 */
public record AuditReport(
        List<Finding> findings,
        List<String> warnings,
        List<ShardReport> shards,
        long receiptCount,
        boolean receiptsInLog,
        ConfigurationChain chain,
        List<Evidence> evidence,
        @Nullable AuditPeriod period) {}

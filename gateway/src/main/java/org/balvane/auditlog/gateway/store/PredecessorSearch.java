package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** Shows that the pruned part of the log of {@code shard} is from before this member replaced its predecessor. */
record PredecessorSearch(AuditLogClient client, int shard) {
    /** Returns any readable entry of an epoch before this member joined, or null. Every pruned entry precedes it. */
    @Nullable
    LogEntry findEntryBeforeJoin() throws IOException, VerificationException, InterruptedException {
        long endIndex = client.fetchCheckpoint(shard).checkpoint().treeSize();
        if (hasJoinedBy(0)) {
            return null;
        }
        for (long firstIndex = 0; firstIndex < endIndex; ) {
            long index = (firstIndex + endIndex) >>> 1;
            try (LogReader reader = client.read(shard, ReadOptions.from(index))) {
                LogEntry entry = reader.readSingleEntry();
                if (entry != null && !hasJoinedBy(entry.getEpoch())) {
                    return entry;
                }
                endIndex = index;
            } catch (PrunedException _) {
                firstIndex = index + 1;
            }
        }
        return null;
    }

    /** Returns whether this member had its number in {@code epoch} or in an earlier one. */
    private boolean hasJoinedBy(int epoch) {
        ConfigurationChain chain = client.getConfigurations();
        int member = client.getClientId().member();
        String name = chain.getNewest().members().get(member).name();
        return IntStream.rangeClosed(0, epoch)
                .anyMatch(earlier -> chain.getConfiguration(earlier)
                        .members()
                        .get(member)
                        .name()
                        .equals(name));
    }
}

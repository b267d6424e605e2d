package org.balvane.auditlog.client;

import org.balvane.auditlog.format.ProducerId;
import org.jspecify.annotations.Nullable;

/**
 * Where an entry is, and who appended it. Unlike a {@link LogEntry}, it does not retain the entry's page.
 *
 * @param timeMillis the log time of the entry's block
 * @param memberName the name of the producer's member in the epoch of that block
 * @param eventIndex set if this describes only one of the entry's audit events
 */
public record EntryMetadata(
        int shard,
        long index,
        long timeMillis,
        ProducerId producer,
        long sequence,
        String memberName,
        @Nullable Integer eventIndex) {
    public EntryMetadata withEventIndex(@Nullable Integer otherEventIndex) {
        return new EntryMetadata(shard, index, timeMillis, producer, sequence, memberName, otherEventIndex);
    }
}

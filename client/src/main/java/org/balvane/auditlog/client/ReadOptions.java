package org.balvane.auditlog.client;

import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * What to read from a shard.
 *
 * @param follow whether to wait for new entries instead of stopping at the end of the log
 * @param member the only node to ask; null to start at the home node and fail over
 * @param checkpoint the checkpoint of the reader's largest receipt. With one, a node answers as soon as it covers that
 *     checkpoint, even without a quorum; with null, it first confirms that it covers every receipt issued so far
 */
public record ReadOptions(
        long firstIndex,
        boolean follow,
        @Nullable Integer member,
        @Nullable CertifiedCheckpoint checkpoint) {
    public ReadOptions {
        if (firstIndex >>> 62 != 0) {
            throw new FormatException("the first index is " + firstIndex + "; expected 0 to 2^62 - 1");
        }
    }

    public static ReadOptions from(long firstIndex) {
        return new ReadOptions(firstIndex, false, null, null);
    }

    public ReadOptions withFollow() {
        return new ReadOptions(firstIndex, true, member, checkpoint);
    }

    public ReadOptions withMember(int onlyMember) {
        return new ReadOptions(firstIndex, follow, onlyMember, checkpoint);
    }

    public ReadOptions withCheckpoint(CertifiedCheckpoint presented) {
        return new ReadOptions(firstIndex, follow, member, presented);
    }
}

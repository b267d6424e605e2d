package org.balvane.auditlog.node.service;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerState;

/** What a node keeps of a submitted bundle to recognize it in the log. */
record SubmittedLeaves(long requestId, ProducerState start, Bytes leafHashes) {
    long getFirstSequence() {
        return start.nextSequence();
    }

    long getEndSequence() {
        return start.nextSequence() + leafHashes.length() / Hash.LENGTH;
    }

    /** Returns the leaf hash at {@code sequence}, which may also be the one before the first. */
    Hash getLeafHash(long sequence) {
        return sequence < start.nextSequence()
                ? start.lastLeafHash()
                : Hash.readFrom(
                        leafHashes.array(),
                        leafHashes.offset() + (int) (sequence - start.nextSequence()) * Hash.LENGTH);
    }
}

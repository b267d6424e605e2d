package org.balvane.auditlog.format.merkle;

import org.balvane.auditlog.format.Hash;

/** Supplies the roots of complete subtrees, from which every proof is built. */
public interface SubtreeSource {
    /** Returns the root over the leaves from {@code index << level} to {@code (index + 1) << level}, exclusive. */
    Hash getSubtreeRoot(int level, long index);
}

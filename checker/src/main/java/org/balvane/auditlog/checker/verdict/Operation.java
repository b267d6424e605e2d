package org.balvane.auditlog.checker.verdict;

/**
 * An append or read, reduced to what the checks across members need.
 *
 * @param position an append's index, or the tree size that a read covered
 * @param certifiedSize the tree size of the checkpoint that the client got
 */
public record Operation(int member, Kind kind, long startMillis, long endMillis, long position, long certifiedSize) {
    public enum Kind {
        APPEND,
        CONFIRMED_READ,
        UNCONFIRMED_READ,
        /** A refused read, or an append without a receipt. */
        UNANSWERED
    }

    boolean needsQuorum() {
        return kind == Kind.APPEND || kind == Kind.CONFIRMED_READ;
    }
}

package org.balvane.auditlog.consensus.timing;

/** What a node waits for, with the number of message delays that it takes under an honest leader. */
public enum Deadline {
    /** The proof of the term, the term votes and the election. */
    ELECTION(3),
    /** The election, with which the first two blocks leave; the relay of their chunks; the votes that show that 2f + 1 nodes hold the second. */
    TERM_START(5),
    /** From one block's cut to its commit: its chunks, their relay, two rounds of votes and one repeated vote. */
    CHECKPOINT(5),
    /** A bundle or record on its way to the leader, the block's chunks, their relay and the votes. */
    INCLUSION(4),
    /** From entering a term: the term votes and the election, then {@link #INCLUSION} of an item that was already open. */
    INHERITED_INCLUSION(6);

    private final int hopCount;

    Deadline(int hopCount) {
        this.hopCount = hopCount;
    }

    int getHopCount() {
        return hopCount;
    }
}

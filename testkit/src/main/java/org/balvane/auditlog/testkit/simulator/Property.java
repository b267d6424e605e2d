package org.balvane.auditlog.testkit.simulator;

/** What the simulator checks. */
public enum Property {
    /** Each receipt has {@code q} valid signatures. */
    P1_QUORUM_RECEIPT,
    /**
     * A receipted block is synced on its honest signers' disks, and in every later checkpoint. Their disks keep
     * its bytes through snapshots.
     */
    P2_DURABILITY,
    /** All nodes expose one block per height. */
    P3_AGREEMENT,
    /** Logs link by hash, roots follow from the entries, and each entry was signed by its producer. */
    P4_HASH_CHAIN,
    /** A confirmed read covers every checkpoint exposed before it began. */
    P5_FRESH_READ,
    /** Conflicting blocks lead to a valid proof and a ban in every shard, and a banned member leads no block. */
    P6_ACCOUNTABILITY,
    /** Without a quorum there is no receipt or confirmed read, and after 5 s no accepted append. */
    P7_MINORITY_REFUSES,
    /**
     * A connected honest quorum gives a receipt for a new entry, and some receipt to each honest member's
     * producer, within 10 s.
     */
    P8_QUORUM_RESUMES,
    /** P2 and P5 also hold for each checkpoint that liars could certify with all signatures ever sent. */
    PRIVATE_RECEIPTS,
    /**
     * Liars know at most {@code n - q + f} escrow pads of a block that the log does not take, and no seed serves
     * two blocks.
     */
    ESCROW_SECRECY,
    /** Within 60 s every producer is served, and every honest node is in the newest epoch and confirms a read. */
    PROGRESS_AFTER_HEALING,
    /** Across restarts, a lock never falls and no honest vote contradicts an earlier one. */
    VOTE_RULES,
    /** No honest member is banned, accused or muted, and no good disk is taken for an old one. */
    NO_HONEST_BAN,
    /** A leader with a healthy quorum keeps leading. */
    STABLE_LEADER,
    /** A replica retains at most 10,000 objects and 2,000 callbacks per member. */
    BOUNDED_MEMORY,
    /** The replica calls its store as {@link ReplicaStore} specifies. */
    STORE_CONTRACT
}

package org.balvane.auditlog.testkit.simulator;

/** What the simulator checks. docs/simulator.md defines each property. */
public enum Property {
    P1_QUORUM_RECEIPT,
    P2_DURABILITY,
    P3_AGREEMENT,
    P4_HASH_CHAIN,
    P5_FRESH_READ,
    P6_ACCOUNTABILITY,
    P7_MINORITY_REFUSES,
    P8_QUORUM_RESUMES,
    PRIVATE_RECEIPTS,
    ESCROW_SECRECY,
    PROGRESS_AFTER_HEALING,
    VOTE_RULES,
    NO_HONEST_BAN,
    STABLE_LEADER,
    BOUNDED_MEMORY,
    /** The replica calls its store as {@link ReplicaStore} specifies. */
    STORE_CONTRACT
}

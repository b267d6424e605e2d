package org.balvane.auditlog.consensus.message;

/** Why a node suspects a term, or why the term ended. */
public enum TermEndCause {
    /** The node started in a term that has no leader. */
    NO_LEADER,
    NO_PROGRESS,
    CANDIDATE_SILENT,
    CANDIDATE_UNAVAILABLE,
    NO_ELECTION,
    TERM_START_NOT_CHECKPOINTED,
    LEADER_RESTARTED,
    CENSORSHIP,
    INVALID_BLOCK,
    EQUIVOCATION,
    /** The leader ended the term itself. */
    HANDOVER,
    /** The node learned of a later term without seeing why this one ended. */
    UNKNOWN
}

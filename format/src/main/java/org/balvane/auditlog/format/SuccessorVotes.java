package org.balvane.auditlog.format;

/**
 * The admin keys' votes for {@code successor} in one phase of one round. Members exchange them offline to agree on the
 * successor that they sign; they never enter a log.
 */
public record SuccessorVotes(Phase phase, int round, Configuration successor, MemberSignatures signatures) {
    public enum Phase {
        ENDORSEMENT(Domain.SUCCESSOR_ENDORSEMENT),
        CONFIRMATION(Domain.SUCCESSOR_CONFIRMATION);

        private final Domain domain;

        Phase(Domain domain) {
            this.domain = domain;
        }
    }

    public SuccessorVotes {
        FormatException.checkRange("round", round, 1, Integer.MAX_VALUE);
    }

    /** The successor's hash covers its predecessor's, so a vote is valid in one cluster and epoch only. */
    public static Bytes getSignedMessage(Phase phase, int round, Configuration successor) {
        return phase.domain
                .createEncoder()
                .writeU32(round)
                .write(successor.computeHash())
                .toBytes();
    }

    /** Verifies that a quorum of the newest configuration of {@code chain} has voted. */
    public void verifyQuorum(ConfigurationChain chain) throws VerificationException {
        signatures.verifyQuorum(
                chain.getNewest(), Member::adminKey, getSignedMessage(phase, round, successor), chain.getVerifier());
    }
}

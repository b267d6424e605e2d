package org.balvane.auditlog.cli.membership;

import org.balvane.auditlog.format.FormatException;

/**
 * One member's votes on the successors of one configuration, and the rules by which at most one successor gets a quorum
 * of confirmations (journal/rival-configurations.md). A method throws {@link FormatException} if they forbid the vote.
 *
 * @param round the highest round in which it voted, or 0
 * @param hash the successor that it voted for in {@code round}
 * @param confirmedRound the highest round in which it confirmed, or 0
 * @param confirmedHash the successor that it confirmed in {@code confirmedRound}
 */
record RoundState(int round, String hash, int confirmedRound, String confirmedHash) {
    static final RoundState INITIAL = new RoundState(0, "", 0, "");

    /** Keeps one mistyped or malicious round number from using up all the others. */
    private static final int MAX_ROUND_STEP = 100;

    /** {@code certifiedRound} is a round in which a quorum is proven to have endorsed {@code newHash}, or 0. */
    RoundState endorseSuccessor(int newRound, String newHash, int certifiedRound) {
        FormatException.checkRange("--round", newRound, 1, Integer.MAX_VALUE);
        if (newRound < round || (newRound == round && !newHash.equals(hash))) {
            throw new FormatException(describeLastVote() + "; expected a --round above " + round);
        }
        if (newRound - Math.max(round, certifiedRound) > MAX_ROUND_STEP) {
            throw new FormatException("--round is " + newRound + "; expected at most " + MAX_ROUND_STEP
                    + " above this member's last round, " + round);
        }
        if (certifiedRound >= newRound) {
            throw new FormatException(
                    "--endorsements are of round " + certifiedRound + "; expected a round below --round " + newRound);
        }
        if (confirmedRound > 0 && !newHash.equals(confirmedHash) && certifiedRound <= confirmedRound) {
            throw new FormatException(
                    "this member confirmed configuration " + confirmedHash + " in round " + confirmedRound
                            + "; propose that one again, or give --endorsements of a quorum from a later round");
        }
        return new RoundState(newRound, newHash, confirmedRound, confirmedHash);
    }

    /** Requires that a quorum has endorsed {@code newHash} in {@code newRound}. */
    RoundState confirmSuccessor(int newRound, String newHash) {
        if (newRound < round || (newRound == confirmedRound && !newHash.equals(confirmedHash))) {
            throw new FormatException(describeLastVote() + ", and cannot confirm endorsements of round " + newRound);
        }
        return new RoundState(newRound, newHash, newRound, newHash);
    }

    private String describeLastVote() {
        return "this member already voted for configuration " + hash + " in round " + round;
    }
}

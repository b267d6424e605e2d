package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.SuccessorVotes;
import org.balvane.auditlog.format.SuccessorVotes.Phase;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.SignedConfigurationJson;

/** The JSON form of {@link SuccessorVotes}. It also reads as a {@link ProposalFile}. */
record VoteFile(int version, String phase, int round, SignedConfigurationJson proposal) {
    static void write(Path file, SuccessorVotes votes) throws IOException {
        Json.write(
                file,
                new VoteFile(
                        Domain.FORMAT_VERSION,
                        formatPhase(votes.phase()),
                        votes.round(),
                        SignedConfigurationJson.from(new SignedConfiguration(votes.successor(), votes.signatures()))));
    }

    static boolean isVoteFile(Path file) throws IOException {
        try {
            Json.read(file, VoteFile.class);
            return true;
        } catch (FormatException _) {
            return false;
        }
    }

    /** The message of a {@link FormatException} names {@code file}. */
    static SuccessorVotes read(Phase phase, Path file) throws IOException {
        String expectation =
                "expected an output of 'configuration " + (phase == Phase.ENDORSEMENT ? "endorse'" : "confirm'");
        VoteFile content;
        try {
            content = Json.read(file, VoteFile.class);
        } catch (FormatException e) {
            throw new FormatException(e.getMessage() + "; " + expectation, e);
        }
        if (!content.phase.equals(formatPhase(phase))) {
            throw new FormatException(file + " has the phase " + content.phase + "; " + expectation);
        }
        SignedConfiguration signed = ProposalFile.read(file);
        FormatException.checkRange("the round of " + file, content.round, 1, Integer.MAX_VALUE);
        return new SuccessorVotes(phase, content.round, signed.configuration(), signed.signatures());
    }

    boolean isEndorsement() {
        return phase.equals(formatPhase(Phase.ENDORSEMENT));
    }

    private static String formatPhase(Phase phase) {
        return phase.name().toLowerCase(Locale.ROOT);
    }
}

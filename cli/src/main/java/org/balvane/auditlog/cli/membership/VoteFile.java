package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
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

    /** Joins the signatures of {@code files}, which must hold votes of {@code phase} for one round and configuration. */
    static SuccessorVotes merge(Phase phase, List<Path> files) throws IOException {
        SuccessorVotes first = read(phase, files.getFirst());
        Map<Integer, Signature> signatures = new HashMap<>();
        for (Path file : files) {
            SuccessorVotes part = read(phase, file);
            if (part.round() != first.round() || !part.successor().equals(first.successor())) {
                throw new FormatException(file + " holds another round or configuration than " + files.getFirst());
            }
            signatures.putAll(part.signatures().toMap());
        }
        return new SuccessorVotes(phase, first.round(), first.successor(), MemberSignatures.of(signatures));
    }

    private static SuccessorVotes read(Phase phase, Path file) throws IOException {
        String expectation =
                "expected an output of 'configuration " + (phase == Phase.ENDORSEMENT ? "endorse'" : "confirm'");
        VoteFile content;
        try {
            content = Json.read(file, VoteFile.class);
        } catch (FormatException e) {
            throw new FormatException(e.getMessage() + "; " + expectation, e);
        }
        Json.checkVersion(content.version);
        if (!content.phase.equals(formatPhase(phase))) {
            throw new FormatException(file + " has the phase " + content.phase + "; " + expectation);
        }
        SignedConfiguration signed = content.proposal.toSignedConfiguration();
        return new SuccessorVotes(phase, content.round, signed.configuration(), signed.signatures());
    }

    private static String formatPhase(Phase phase) {
        return phase.name().toLowerCase(Locale.ROOT);
    }
}

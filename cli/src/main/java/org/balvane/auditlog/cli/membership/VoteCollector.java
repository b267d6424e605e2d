package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.SuccessorVotes;
import org.balvane.auditlog.format.SuccessorVotes.Phase;
import org.balvane.auditlog.format.VerificationException;

/**
 * Joins the members' files of one step into a quorum. Each file is verified by itself, and an unusable one is reported
 * and ignored, so that a faulty member can neither block the step nor replace another member's signature.
 */
final class VoteCollector {
    /** The content of one or more files. {@code round} is 0 for final signatures. */
    private record Votes(Configuration successor, int round, Bytes message, MemberSignatures signatures) {
        Votes addSignatures(Votes other) {
            Map<Integer, Signature> joined = new HashMap<>(signatures.toMap());
            joined.putAll(other.signatures.toMap());
            return new Votes(successor, round, message, MemberSignatures.of(joined));
        }

        int getSignerCount() {
            return signatures.signers().size();
        }
    }

    private interface VoteReader {
        Votes readVotes(Path file) throws IOException;
    }

    private final ConfigurationChain chain;
    private final Consumer<String> printWarning;

    VoteCollector(ConfigurationChain chain, Consumer<String> printWarning) {
        this.chain = chain;
        this.printWarning = printWarning;
    }

    /** Returns the votes of {@code phase} for the successor with {@code hash}, from the highest round that has a quorum. */
    SuccessorVotes collectVotes(Phase phase, String hash, List<Path> files) throws IOException, VerificationException {
        Votes quorum = collectQuorum(files, file -> {
            SuccessorVotes votes = VoteFile.read(phase, file);
            Configuration successor = votes.successor();
            ProposalFile.checkHash(file, successor, hash);
            return new Votes(
                    successor,
                    votes.round(),
                    SuccessorVotes.getSignedMessage(phase, votes.round(), successor),
                    votes.signatures());
        });
        return new SuccessorVotes(phase, quorum.round, quorum.successor, quorum.signatures);
    }

    /** Returns the newest successor that is signed, if a quorum has signed it. The chain may contain it already. */
    SignedConfiguration collectSignatures(List<Path> files) throws IOException, VerificationException {
        Map<Path, Votes> votesByFile = new LinkedHashMap<>();
        Votes quorum = collectQuorum(files, file -> {
            SignedConfiguration signed = ProposalFile.read(file);
            if (VoteFile.isVoteFile(file)) {
                throw new FormatException(
                        file + " holds an endorsement or confirmation; expected an output of 'configuration sign'");
            }
            Votes votes = new Votes(
                    signed.configuration(), 0, signed.configuration().getSignedMessage(), signed.signatures());
            votesByFile.put(file, votes);
            return votes;
        });
        SignedConfiguration successor = new SignedConfiguration(quorum.successor, quorum.signatures);
        VoteCollector extended = new VoteCollector(chain.extendAll(List.of(successor)), printWarning);
        List<Path> laterFiles = votesByFile.entrySet().stream()
                .filter(entry -> entry.getValue().successor.epoch() > quorum.successor.epoch()
                        && extended.isSigned(entry.getKey(), entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        if (!laterFiles.isEmpty()) {
            throw new FormatException(
                    "the only quorum is for epoch " + quorum.successor.epoch() + ", but " + laterFiles
                            + " hold a later epoch; expected the files of one change. 'configuration fetch' updates configurations.json");
        }
        return successor;
    }

    private boolean isSigned(Path file, Votes votes) {
        try {
            verifySignatures(file, votes);
            return votes.getSignerCount() > 0;
        } catch (FormatException | VerificationException _) {
            return false;
        }
    }

    private Votes collectQuorum(List<Path> files, VoteReader reader) throws IOException, VerificationException {
        Map<Path, Votes> votesByFile = new LinkedHashMap<>();
        Map<Bytes, Votes> votesByMessage = new LinkedHashMap<>();
        List<String> inputProblems = new ArrayList<>();
        for (Path file : files) {
            try {
                Votes votes = reader.readVotes(file);
                verifySignatures(file, votes);
                votesByFile.put(file, votes);
                votesByMessage.merge(votes.message, votes, Votes::addSignatures);
            } catch (FormatException e) {
                inputProblems.add(String.valueOf(e.getMessage()));
            } catch (VerificationException e) {
                printWarning.accept("ignored " + file + ": " + e.getMessage());
            }
        }

        Votes best = votesByMessage.values().stream()
                .max(Comparator.<Votes>comparingInt(votes -> Math.min(
                                0, votes.getSignerCount() - getSigners(votes).getQuorum()))
                        .thenComparingInt(votes -> votes.successor.epoch())
                        .thenComparingInt(Votes::round))
                .orElse(null);
        votesByFile.forEach((file, votes) -> {
            if (best != null && !votes.message.equals(best.message)) {
                inputProblems.add(file + " holds another round or configuration than " + describeVotes(best));
            }
        });
        inputProblems.forEach(problem -> printWarning.accept("ignored a file: " + problem));
        int quorum = (best == null ? chain.getNewest() : getSigners(best)).getQuorum();
        if (best != null && best.getSignerCount() >= quorum) {
            return best;
        }
        String shortage = "found " + (best == null ? 0 : best.getSignerCount())
                + " distinct signers; expected at least " + quorum;
        if (!inputProblems.isEmpty()) {
            throw new FormatException(shortage);
        }
        throw new VerificationException(shortage);
    }

    private void verifySignatures(Path file, Votes votes) throws VerificationException {
        int epoch = votes.successor.epoch();
        if (epoch < 1 || epoch > chain.getEpoch() + 1) {
            throw new FormatException(file + " has epoch " + epoch + ", which does not follow epoch " + chain.getEpoch()
                    + "; 'configuration fetch' updates configurations.json");
        }
        Configuration signers = getSigners(votes);
        for (Map.Entry<Integer, Signature> entry : votes.signatures.toMap().entrySet()) {
            int member = entry.getKey();
            if (!signers.isVoter(member)
                    || !chain.getVerifier()
                            .verify(signers.members().get(member).adminKey(), votes.message, entry.getValue())) {
                throw new VerificationException("the signature of member " + member + " is invalid");
            }
        }
    }

    private Configuration getSigners(Votes votes) {
        return chain.getConfiguration(votes.successor.epoch() - 1);
    }

    private static String describeVotes(Votes votes) {
        return (votes.round == 0 ? "" : "round " + votes.round + " of ") + votes.successor.computeHash();
    }
}

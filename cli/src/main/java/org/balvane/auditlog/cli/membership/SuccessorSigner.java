package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.SuccessorVotes;
import org.balvane.auditlog.format.SuccessorVotes.Phase;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * Casts one member's votes on the successor of the newest configuration. Each is recorded durably in the member's
 * directory before its signature exists. The final signature cannot be withdrawn, so it needs a quorum's confirmations,
 * which only one successor can get.
 */
final class SuccessorSigner {
    static final String RECORD_DIRECTORY_NAME = "signed-successors";

    private final ConfigurationChain chain;
    private final int memberNumber;
    private final Signer adminKey;
    private final Path memberDirectory;
    private final Path recordDirectory;

    private interface RecordUpdate {
        void writeRecord() throws IOException;
    }

    SuccessorSigner(ConfigurationChain chain, MemberOption member) throws IOException {
        this.chain = chain;
        memberNumber = member.findNumber(chain.getNewest());
        adminKey = Objects.requireNonNull(member.getDirectory()
                .readAdminKeys()
                .get(chain.getNewest().members().get(memberNumber).adminKey()));
        memberDirectory = member.getDirectory().path();
        recordDirectory = memberDirectory.resolve(RECORD_DIRECTORY_NAME);
    }

    int getMemberNumber() {
        return memberNumber;
    }

    /** {@code endorsements} must be for {@code successor}. Those of an earlier round release a member that confirmed another successor before that round. */
    SuccessorVotes endorseSuccessor(Configuration successor, int round, @Nullable SuccessorVotes endorsements)
            throws IOException, VerificationException {
        if (endorsements != null) {
            endorsements.verifyQuorum(chain);
        }
        int certifiedRound = endorsements == null ? 0 : endorsements.round();
        updateRecords(
                successor,
                () -> Json.write(
                        getStateFile(), readState().endorseSuccessor(round, formatHash(successor), certifiedRound)));
        return signVote(Phase.ENDORSEMENT, round, successor);
    }

    /** Keeps {@code endorsements}, because a later round may need them to release other members. */
    SuccessorVotes confirmSuccessor(SuccessorVotes endorsements) throws IOException, VerificationException {
        endorsements.verifyQuorum(chain);
        Configuration successor = endorsements.successor();
        updateRecords(successor, () -> {
            RoundState state = readState().confirmSuccessor(endorsements.round(), formatHash(successor));
            VoteFile.write(getRecordFile(".round-" + endorsements.round() + ".json"), endorsements);
            Json.write(getStateFile(), state);
        });
        return signVote(Phase.CONFIRMATION, endorsements.round(), successor);
    }

    SignedConfiguration signSuccessor(SuccessorVotes confirmations) throws IOException, VerificationException {
        confirmations.verifyQuorum(chain);
        Configuration successor = confirmations.successor();
        updateRecords(successor, () -> AtomicFiles.write(getRecordFile(""), formatHash(successor)));
        return new SignedConfiguration(successor, signMessage(successor.getSignedMessage()));
    }

    private void updateRecords(Configuration successor, RecordUpdate update) throws IOException {
        Path lockFile = Files.createDirectories(recordDirectory).resolve("lock");
        try (FileChannel lock = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lock.lock()) {
            String signedHash = readSignedHash();
            if (signedHash != null && !signedHash.equals(formatHash(successor))) {
                throw new FormatException("this member already signed configuration " + signedHash
                        + " for epoch " + successor.epoch() + "; a second successor could fork the cluster."
                        + " Finish that ceremony with 'configuration submit', and propose again after it");
            }
            update.writeRecord();
        }
        AtomicFiles.syncDirectory(memberDirectory);
    }

    /** Only a missing record permits a signature; an unreadable one must not. */
    private @Nullable String readSignedHash() throws IOException {
        try {
            return Files.readString(getRecordFile(""));
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    private RoundState readState() throws IOException {
        try {
            return Json.read(getStateFile(), RoundState.class);
        } catch (NoSuchFileException _) {
            return RoundState.INITIAL;
        }
    }

    private Path getStateFile() {
        return getRecordFile(".state.json");
    }

    private Path getRecordFile(String suffix) {
        return recordDirectory.resolve(chain.getNewestHash() + suffix);
    }

    private SuccessorVotes signVote(Phase phase, int round, Configuration successor) {
        return new SuccessorVotes(
                phase, round, successor, signMessage(SuccessorVotes.getSignedMessage(phase, round, successor)));
    }

    private MemberSignatures signMessage(Bytes message) {
        return MemberSignatures.of(Map.of(memberNumber, adminKey.sign(message)));
    }

    private static String formatHash(Configuration successor) {
        return successor.computeHash().toString();
    }
}

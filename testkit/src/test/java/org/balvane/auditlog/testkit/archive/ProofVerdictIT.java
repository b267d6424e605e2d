package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.ConsistencyFile;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.Test;

/** {@code prove}, {@code verify} and {@code audit} state their scope, and call only a false proof a failure. */
final class ProofVerdictIT extends OfflineTestBase {
    private final TestChain otherShard = new TestChain(cluster, 1);

    @Test
    void anExportedProofOfALaterEpochVerifiesFromGenesisAlone() throws Exception {
        Path proof = exportProofAfterRotation();
        runOffline("verify receipts", proof).expectExitCode(0);

        StringBuilder forged = new StringBuilder(Files.readString(proof));
        int signatureOffset = forged.length() - 40;
        forged.setCharAt(signatureOffset, forged.charAt(signatureOffset) == 'A' ? 'B' : 'A');
        runOffline("verify receipts", Files.writeString(proof, forged)).expectExitCode(1);
    }

    @Test
    void theIndependentVerifierNeedsOnlyGenesisToo() throws Exception {
        assertThat(runGoVerifier("receipts", exportProofAfterRotation())).isEqualTo("1\n");
    }

    @Test
    void aProofIsRecognizedUnderAnyFileName() throws Exception {
        runOffline("prove export", "--output-directory", root, writeReceipts(appendBlocks(chain, 1)))
                .expectExitCode(0);

        runOffline("verify receipts", Files.move(root.resolve("0-0.tlog-proof"), root.resolve("proof.txt")))
                .expectExitCode(0);
    }

    @Test
    void aReceiptOfAnUnknownEpochIsNotCalledFalse() throws Exception {
        assertThat(runOffline("verify receipts", writeReceiptsAcrossRotation())
                        .expectExitCode(2)
                        .errors())
                .contains("cannot check", "epoch 1", "configurations.json");
    }

    @Test
    void aLogThatEndsBeforeTheEpochOfAReceiptIsSuspectedToo() throws Exception {
        Path receipts = writeReceiptsAcrossRotation();

        assertThat(runOffline("verify log", "--receipts", receipts, TestLogs.writeLog(root.resolve("data"), chain, 2))
                        .expectExitCode(1)
                        .output())
                .contains("its tail is cut")
                .doesNotContain("invalid receipt");
    }

    @Test
    void retiredKeysDoNotExtendTheTreeOfALaterEpoch() throws Exception {
        List<Ed25519> retiredKeys = List.copyOf(cluster.signingKeys);
        writeReceiptsAcrossRotation();
        CertifiedCheckpoint current = chain.certify(chain.getHeight()).toCertifiedCheckpoint();
        Checkpoint forged =
                new Checkpoint(chain.getOrigin(), 20, current.checkpoint().treeRoot(), 0, 99, Hash.ZERO);
        Collections.copy(cluster.signingKeys, retiredKeys);
        GenesisFile.write(genesis, chain.getState().getConfigurations());
        Json.write(
                root.resolve("proof.json"),
                ConsistencyFile.create(
                        current,
                        new CertifiedCheckpoint(forged, cluster.sign(forged.getSignedMessage(), 3)),
                        List.of(),
                        chain.getState().getConfigurations()));

        assertThat(runOffline("verify consistency", root.resolve("proof.json"))
                        .expectExitCode(1)
                        .errors())
                .contains("retired");
    }

    @Test
    void exportRefusesAnInputThatItCannotReadTwice() throws Exception {
        assertThat(runOffline("prove export", "--output-directory", root, "/dev/stdin")
                        .expectExitCode(2)
                        .errors())
                .contains("expected a regular file");
    }

    @Test
    void theVerdictOnAPrunedLogNamesWhatWasNotRead() throws Exception {
        Path pruned = writePrunedLog();

        assertThat(runOffline("verify log", "--allow-pruned", "--receipts", writeReceipts(chain), pruned)
                        .expectExitCode(0)
                        .output())
                .contains(
                        "OK: the log, except shard 0 before index "
                                + SegmentFiles.listPruned(pruned).getLast().endIndex(),
                        "not all could be compared");
    }

    @Test
    void theVerdictDoesNotCountTheReceiptsOfAnotherShard() throws Exception {
        assertThat(runOffline(
                                "verify log",
                                "--receipts",
                                writeReceipts(appendBlocks(otherShard, 1)),
                                writeLog("data", appendBlocks(chain, 1)))
                        .expectExitCode(0)
                        .output())
                .contains("not all could be compared");
    }

    @Test
    void thePruneMarkersOfOneShardExcuseNoOtherShard() throws Exception {
        Path other = writeLog("other", appendBlocks(otherShard, 12));
        Files.delete(findSegment(other, 0));

        assertThat(runOffline("audit", "--allow-pruned", writePrunedLog(), other)
                        .expectExitCode(1)
                        .errors())
                .contains("shard 1, index 0", "missing segment");
    }

    @Test
    void anAuditUpToATimeSaysThatLaterEntriesExist() throws Exception {
        appendBlocks(chain, 3);
        otherShard.appendRecords(
                List.of(new Anchor(chain.certify(chain.getHeight()).toCertifiedCheckpoint())));

        assertThat(runOffline(
                                "audit",
                                "--until=1969-01-01T00:00Z",
                                TestLogs.writeLog(root.resolve("data"), chain, 2),
                                writeLog("other", otherShard))
                        .expectExitCode(0)
                        .output())
                .contains("shard 0 ends at size 10, but an anchor gives it size 30");
    }

    private Path writePrunedLog() throws IOException {
        Path data = writeLog("data", appendBlocks(chain, 12));
        for (SegmentFile file : SegmentFiles.list(data).subList(0, 2)) {
            DataDirectory.open(data).prune(file.range(), "archive");
        }
        return data;
    }

    private Path writeReceiptsAcrossRotation() throws IOException {
        appendBlocks(chain, 1);
        TestLogs.rotateSigningKeys(cluster, List.of(chain));
        return writeReceipts(appendBlocks(chain, 1));
    }

    private Path exportProofAfterRotation() throws Exception {
        Path receipts = writeReceiptsAcrossRotation();
        Path exporter = Files.createDirectory(root.resolve("exporter"));
        GenesisFile.write(exporter.resolve("genesis.json"), chain.getState().getConfigurations());
        Auditlog.runSuccessfully(
                "prove",
                "export",
                "--genesis",
                exporter.resolve("genesis.json"),
                "--output-directory",
                exporter,
                receipts);
        return exporter.resolve("0-19.tlog-proof");
    }
}

package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.audit.SegmentEditor;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.Draft;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code verify log --all-signatures} and the independent verifier reach the same verdict. */
final class VerifierAgreementIT extends OfflineTestBase {
    @ParameterizedTest
    @CsvSource({
        "snapshot, true",
        "altered snapshot, false",
        "altered repeated checkpoint, false",
        "swapped blocks, false"
    })
    void bothCheckEveryRecord(String edit, boolean isValid) throws Exception {
        Path segment = findSegment(writeLog("data", appendBlocks(chain, 2)), 0);
        SegmentEditor.RawRecord snapshot = new SegmentEditor.RawRecord(
                SegmentEditor.SNAPSHOT_TYPE, chain.createSnapshot(2).encode());
        SegmentEditor.editRecords(segment, records -> {
            switch (edit) {
                case "snapshot" -> records.add(records.size() - 1, snapshot);
                case "altered snapshot" -> records.add(records.size() - 1, snapshot.flipLastBit());
                case "altered repeated checkpoint" ->
                    records.add(records.size() - 1, records.getLast().flipLastBit());
                default ->
                    Collections.swap(records, 1, SegmentEditor.findRecords(records, SegmentEditor.BLOCK_TYPE)[1]);
            }
        });
        runOffline("verify log --all-signatures", segment).expectExitCode(isValid ? 0 : 1);
        assertThat(runGoVerifier("log", segment)).startsWith(isValid ? "20 " : "not verified");
    }

    @Test
    void theIndependentVerifierFollowsALinkToADirectory() throws Exception {
        Path segments = writeLog("data", appendBlocks(chain, 2)).resolve("segments");
        assertThat(runGoVerifier("log", Files.createSymbolicLink(archive, segments)))
                .startsWith("20 ");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void theIndependentVerifierReplaysEveryScoringRule(long seed) throws Exception {
        RandomHistory history = new RandomHistory(seed);
        assertThat(history.chain.getBlocks())
                .extracting(block -> block.header().handover())
                .contains(Handover.VERDICT, Handover.ROLLBACK, Handover.REMOTE, Handover.CONFIGURATION);
        GenesisFile.write(genesis, history.cluster.chain);
        assertThat(runGoVerifier("log", writeLog("data", history.chain)))
                .startsWith(history.chain.getState().getHeader().treeSize() + " ");
    }

    @Test
    void bothRejectACertifiedBlockWithAWrongStateHash() throws Exception {
        appendBlocks(chain, 1);
        BlockHeader parent = chain.getState().getHeader();
        Block valid = chain.buildBlock(parent.leadership(), List.of(chain.createEvidence(3)), List.of(), Handover.NONE);
        Block block = chain.signBlock(parent.leadership(), new Draft(valid.payload(), parent.summary(), Handover.NONE));
        Snapshot previous = chain.createSnapshot(parent.height());
        Path log = TestLogs.writeLogWithInvalidBlock(
                root.resolve("data"),
                chain,
                block,
                new Snapshot(
                        cluster.certify(block.header()),
                        previous.frontier(),
                        previous.configurations(),
                        previous.state()));
        runOffline("verify log", findSegment(log, 0)).expectExitCode(1);
        assertThat(runGoVerifier("log", findSegment(log, 0)))
                .as("the verdict of the independent verifier")
                .startsWith("not verified");
    }

    @Test
    void bothReadALongConfigurationChainFromEveryKindOfFile() throws Exception {
        List<ClientId> revoked = new ArrayList<>();
        IntStream.range(0, 50_000).forEach(number -> revoked.add(new ClientId(1, number)));
        for (int epoch = 1; epoch <= 5; epoch++) {
            revoked.remove(7 * epoch);
            revoked.add(1000 * epoch, new ClientId(2, epoch));
            chain.activateConfiguration(cluster.chain.getNewest().members(), revoked);
        }
        ConfigurationChain configurations = chain.getState().getConfigurations();
        runOnArchive("archive", writeLog("data", appendBlocks(chain, 1))).expectExitCode(0);
        assertThat(runGoVerifier("log", archive)).startsWith("10 ");

        Path proof = Files.writeString(
                root.resolve("entry.tlog-proof"),
                runOnArchive("prove inclusion --shard 0 --index 0")
                        .expectExitCode(0)
                        .output());
        runOffline("verify receipts", proof).expectExitCode(0);
        assertThat(runGoVerifier("receipts", proof)).isEqualTo("1\n");

        Path evidence = EvidenceFile.write(root, chain.createEvidence(3), configurations);
        runOffline("verify evidence", evidence).expectExitCode(0);
        assertThat(runGoVerifier("evidence", evidence)).isEqualTo("3\n");

        Path exported = Files.createDirectory(root.resolve("export")).resolve("genesis.json");
        GenesisFile.write(exported, configurations);
        assertThat(GenesisFile.read(exported).getNewestHash()).isEqualTo(configurations.getNewestHash());
        assertThat(List.of(proof, evidence, exported.resolveSibling(GenesisFile.SUCCESSORS_FILE_NAME)))
                .allSatisfy(file -> assertThat(Files.size(file)).isLessThan(500_000));
    }

    @Test
    void aDanglingLinkIsNotTakenForADeletedFile() throws Exception {
        runOnArchive("archive", writeLog("data", appendBlocks(chain, 2))).expectExitCode(0);
        Files.createSymbolicLink(archive.resolve("shards/0/0000001"), root.resolve("unmounted"));
        runOffline("verify log", archive).expectExitCode(2);
        runOnArchive("read --shard 0").expectExitCode(2);
        assertThat(runGoVerifier("log", archive)).startsWith("not verified");
    }
}

package org.balvane.auditlog.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.LogStore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The compatibility test of every ledger version. A failure means that existing logs and receipts would no longer verify. */
class FrozenVectorsTest {
    private static final Path ROOT = Path.of(System.getProperty("auditlog.root"), "vectors");

    @TempDir
    private Path directory;

    static List<Path> listSets() {
        return Stream.of("v1", "v2/new", "v2/upgraded", "v3/new", "v3/upgraded", "v4/new", "v4/upgraded", "v4/previous")
                .map(ROOT::resolve)
                .toList();
    }

    static List<Arguments> listCases() throws IOException {
        List<Arguments> cases = new ArrayList<>();
        for (Path vectors : listSets()) {
            Json.read(vectors.resolve("cases.json"), VectorCase.Manifest.class)
                    .cases()
                    .forEach(expected -> cases.add(Arguments.of(vectors, expected)));
        }
        return cases;
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void reachesTheFrozenVerdict(Path vectors, VectorCase expected) throws IOException {
        VectorCase actual;
        try {
            actual = verifyCase(vectors, expected.kind(), expected.path());
        } catch (VerificationException | FormatException rejected) {
            actual = new VectorCase(expected.kind(), expected.path(), false, "");
        }
        assertThat(actual).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("listSets")
    void theStoreOpensTheFrozenDataDirectoryAndProvesItsReceipts(Path vectors) throws Exception {
        Path frozen = vectors.resolve("logs/data-directory");
        try (Stream<Path> files = Files.walk(frozen)) {
            for (Path file : files.skip(1).toList()) {
                Files.copy(file, directory.resolve(frozen.relativize(file)));
            }
        }
        ConfigurationChain chain = GenesisFile.read(vectors.resolve("genesis.json"));
        List<String> lines = Files.readAllLines(vectors.resolve("receipts/every-epoch.jsonl"));
        try (LogStore store = TestLogs.reopenStore(directory, chain.getOrigin(0), LogStore.DEFAULT_SEGMENT_BYTES)) {
            LogHistory history = store.getHistory();
            assertThat(history.getTreeSize()).isEqualTo(lines.size());
            for (String line : lines) {
                Receipt receipt = new ReceiptJson().parse(Bytes.fromUtf8(line), chain);
                assertThat(MerkleProofs.buildInclusionProof(
                                history,
                                receipt.index(),
                                receipt.certified().checkpoint().treeSize()))
                        .isEqualTo(receipt.proof());
                assertThat(history.findKey(receipt.leaf().key(), 0, lines.size(), 10))
                        .contains(receipt.index());
            }
        }
    }

    private VectorCase verifyCase(Path vectors, String kind, String name) throws IOException, VerificationException {
        Path path = vectors.resolve(name);
        Path genesisAlone = Files.copy(vectors.resolve("genesis.json"), directory.resolve("genesis.json"));
        Object result;
        switch (kind) {
            case "receipts" -> {
                try (ReceiptVerifier verifier =
                        new ReceiptVerifier(GenesisFile.read(vectors.resolve("genesis.json")))) {
                    result = verifier.verifyFile(path, (_, _) -> {});
                }
            }
            case "evidence" ->
                result = EvidenceFile.verify(path, GenesisFile.read(genesisAlone))
                        .evidence()
                        .getAccused();
            case "configurations" -> {
                Files.copy(path, directory.resolve(GenesisFile.SUCCESSORS_FILE_NAME));
                result = GenesisFile.read(genesisAlone).getNewestHash();
            }
            default -> {
                AuditReport report = Audit.run(
                        GenesisFile.read(genesisAlone),
                        SegmentInventory.scan(List.of(path)),
                        new AuditOptions(List.of(), false, Instant.MAX, false, false),
                        _ -> {});
                if (!report.findings().isEmpty()) {
                    return new VectorCase(
                            kind,
                            name,
                            false,
                            Long.toString(report.findings().getFirst().index()));
                }
                result = report.shards().getFirst().size() + " "
                        + report.shards().getFirst().root();
            }
        }
        return new VectorCase(kind, name, true, result.toString());
    }
}

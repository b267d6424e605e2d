package org.balvane.auditlog.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.audit.ReceiptVerifier;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The Go and Python verifiers run the same cases. */
final class EditedVectorsTest {
    private static final Path VECTORS = Path.of(System.getProperty("auditlog.root"), "vectors");

    record Case(
            String name, String kind, String genesis, String path, List<List<String>> replacements, boolean valid) {}

    record Manifest(List<Case> cases) {}

    @TempDir
    private Path directory;

    static List<Case> listCases() throws IOException {
        return Json.read(VECTORS.resolve("edits.json"), Manifest.class).cases();
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void reachesTheSharedVerdict(Case testCase) throws Exception {
        String text = Files.readString(VECTORS.resolve(testCase.path()));
        for (List<String> pair : testCase.replacements()) {
            assertThat(text).contains(pair.getFirst());
            text = text.replace(pair.getFirst(), pair.getLast());
        }
        Path file = Files.writeString(directory.resolve("edited"), text);

        if (testCase.valid()) {
            assertThat(verifyCase(testCase, file)).isPositive();
        } else if (testCase.name().equals("array")) {
            assertThatThrownBy(() -> verifyCase(testCase, file))
                    .isInstanceOf(FormatException.class)
                    .hasMessageContaining("is a JSON array");
        } else {
            assertThatThrownBy(() -> verifyCase(testCase, file))
                    .as(testCase.name())
                    .isInstanceOfAny(VerificationException.class, FormatException.class);
        }
    }

    @Test
    void verifiesAProofOfOver128MiB() throws Exception {
        Path vectors = VECTORS.resolve("disclosures/plaintext");
        String line = " ".repeat(3 << 20) + Files.readString(vectors.resolve("valid.jsonl"));
        Path file = directory.resolve("large.jsonl");
        try (Writer writer = Files.newBufferedWriter(file)) {
            for (int lineCount = 0; lineCount < 43; lineCount++) {
                writer.write(line);
            }
        }

        assertThat(DisclosureFile.verifyFile(file, GenesisFile.read(vectors.resolve("genesis.json"))))
                .hasSize(43);
    }

    private static long verifyCase(Case testCase, Path file) throws IOException, VerificationException {
        ConfigurationChain chain = GenesisFile.read(VECTORS.resolve(testCase.genesis()));
        if (!testCase.kind().equals("receipts")) {
            return DisclosureFile.verifyFile(file, chain).size();
        }
        try (ReceiptVerifier verifier = new ReceiptVerifier(chain)) {
            return verifier.verifyFile(file, (_, _) -> {});
        }
    }
}

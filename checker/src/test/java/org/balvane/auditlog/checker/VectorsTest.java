package org.balvane.auditlog.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.checker.proof.ProofException;
import org.balvane.auditlog.checker.proof.ShardLog;
import org.balvane.auditlog.checker.proof.SignedCheckpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The checker's own reading of the formats reaches the verdicts of the frozen vectors. */
final class VectorsTest {
    private static final Path VECTORS = Path.of(System.getProperty("auditlog.root"), "vectors/v1");

    @Test
    void acceptsTheValidLog() throws IOException {
        ShardLog log = readLog("data-directory");
        assertThat(log.getLeaves()).hasSize(21);
        assertThat(log.getEpochNumber()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "altered-entry, wrong payload hash",
        "dropped-entry, height",
        "repeated-entry, height",
        "swapped-entries, wrong payload hash",
        "missing-segment, the hash chain is broken",
        "forged-bundle, invalid signature of a bundle"
    })
    void rejectsAnInvalidLog(String name, String expectedMessage) {
        assertThatThrownBy(() -> readLog(name))
                .isInstanceOf(ProofException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"all-members, 1", "every-epoch, 21", "unknown-witness, 1"})
    void acceptsValidReceipts(String name, int expectedCount) throws IOException {
        assertThat(verifyReceipts(name)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "below-quorum",
                "signatures-of-another-shard",
                "wrong-index",
                "wrong-leaf",
                "short-proof",
                "keys-of-another-epoch",
                "repeated-signer",
                "wrong-shard"
            })
    void rejectsInvalidReceipts(String name) {
        assertThatThrownBy(() -> verifyReceipts(name)).isInstanceOf(ProofException.class);
    }

    @ParameterizedTest
    @CsvSource({
        "v2/new, 23",
        "v2/upgraded, 23",
        "v3/new, 27",
        "v3/upgraded, 27",
        "v4/new, 35",
        "v4/upgraded, 35",
        "v4/previous, 35"
    })
    void acceptsLogsOfLaterLedgerVersions(String set, int leafCount) throws IOException {
        assertThat(readLog(VECTORS.resolveSibling(set), "data-directory").getLeaves())
                .hasSize(leafCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nonce-before-upgrade", "nonce-of-nine-bytes"})
    void rejectsAnInvalidSessionNonce(String name) {
        assertThatThrownBy(() -> readLog(VECTORS.resolveSibling("v3/upgraded"), name))
                .isInstanceOf(ProofException.class)
                .hasMessageContaining("does not continue its producer's sequence");
    }

    @ParameterizedTest
    @CsvSource({
        "upgrade-below-quorum, 2 signers; expected 3",
        "upgrade-of-another-shard, invalid signature of member",
        "revocation-before-upgrade, a revocation precedes ledger version 2",
        "revocation-by-another-member, invalid signature of a revocation",
        "repeated-upgrade, wrong epoch or ledger version",
        "bundle-of-revoked-client, a bundle is of a revoked client"
    })
    void rejectsAnInvalidLogOfLedgerVersion2(String name, String expectedMessage) {
        assertThatThrownBy(() -> readLog(VECTORS.resolveSibling("v2/upgraded"), name))
                .isInstanceOf(ProofException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "custody-of-a-bare-quorum, too few holders",
        "custody-with-expiry-signatures, invalid signature",
        "expiry-below-quorum, 2 signers; expected 3",
        "repeated-expiry, has expired already",
        "claim-by-another-member, invalid signature of a custody claim",
        "certificate-revocation-before-upgrade, precedes ledger version 4",
        "certificate-revocation-by-another-member, invalid signature",
        "repeated-custody, does not follow",
        "addition-that-is-not-pending, is not the pending one",
        "addition-before-readiness, was never ready",
        "readiness-by-another-member, invalid signature of a readiness",
        "certificate-of-retired-member, member 4 is no voter",
        "extension-before-upgrade, a configuration extension precedes ledger version 4",
        "round-trips-after-version-3, only ledger version 3 has round trips"
    })
    void rejectsAnInvalidLogOfLedgerVersion4(String name, String expectedMessage) {
        assertThatThrownBy(() -> readLog(VECTORS.resolveSibling("v4/upgraded"), name))
                .isInstanceOf(ProofException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static ShardLog readLog(String name) throws IOException {
        return readLog(VECTORS, name);
    }

    private static ShardLog readLog(Path set, String name) throws IOException {
        return new ShardLog(Epoch.readGenesis(set.resolve("genesis.json")), 0, List.of(set.resolve("logs/" + name)));
    }

    private static int verifyReceipts(String name) throws IOException {
        ShardLog log = readLog("data-directory");
        List<String> lines = Files.readAllLines(VECTORS.resolve("receipts/" + name + ".jsonl"));
        for (String line : lines) {
            JsonNode receipt = JsonMapper.shared().readTree(line);
            new SignedCheckpoint(receipt.required("checkpoint").asString(), log).verifyReceipt(receipt);
        }
        return lines.size();
    }
}

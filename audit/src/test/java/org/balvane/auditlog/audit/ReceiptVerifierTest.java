package org.balvane.auditlog.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.ledger.TestChain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptVerifierTest {
    private final TestCluster cluster = new TestCluster(4, 2);
    private final TestChain chain = new TestChain(cluster, 0);

    @TempDir
    private Path directory;

    @Test
    void verifiesEachCheckpointOnceAndNamesTheFirstBadLineOfALargeFile() throws Exception {
        for (int i = 0; i < 5; i++) {
            chain.appendEntries(1000, 1);
        }
        Path file = writeReceipts(TestLogs.createReceipts(chain));
        AtomicInteger signatureCount = new AtomicInteger();
        ConfigurationChain counting =
                ConfigurationChain.fromGenesis(cluster.chain.getNewest(), (key, message, signature) -> {
                    signatureCount.incrementAndGet();
                    return Ed25519.VERIFIER.verify(key, message, signature);
                });

        assertThat(Files.size(file)).isGreaterThan(3L * LineChunks.CHUNK_BYTES);
        assertThat(verifyFile(counting, file)).isEqualTo(5000);
        assertThat(signatureCount).hasValue(5 * 3);

        Files.writeString(
                file,
                Files.readString(file)
                        .replace("\"index\":4321,", "\"index\":4320,")
                        .replace("\"index\":4999,", ""));
        assertThatThrownBy(() -> verifyFile(cluster.chain, file))
                .hasMessageStartingWith(file + ":4322: the inclusion proof");
    }

    @Test
    void acceptsBlankLinesCarriageReturnsAndNoFinalNewline() throws Exception {
        chain.appendEntries(3, 1);
        Path file = writeReceipts(TestLogs.createReceipts(chain));
        Files.writeString(file, Files.readString(file).replace("\n", "\r\n\r\n").strip());

        assertThat(verifyFile(cluster.chain, file)).isEqualTo(3);
    }

    /** More entries than the comparison's first table holds precede the conflict. */
    @Test
    void rejectsValidReceiptsOfTwoBranchesOfAFork() throws Exception {
        TestChain fork = new TestChain(cluster, 0);
        chain.appendEntries(1000, 1);
        fork.appendEntries(1000, 2);
        List<Receipt> receipts = TestLogs.createReceipts(chain);
        List<Receipt> forked = TestLogs.createReceipts(fork);
        Path first = writeReceipts(receipts.subList(0, 900));

        assertThatThrownBy(() -> verifyAfter(first, forked.get(7)))
                .hasMessageContainingAll("second.jsonl:1: the log of shard 0 has forked", "another entry at index 7");
        assertThatThrownBy(() -> verifyAfter(first, forked.get(950))).hasMessageContaining("another tree of size 1000");
        TestChain longer = new TestChain(cluster, 0);
        longer.appendEntries(1001, 1);
        assertThatThrownBy(
                        () -> verifyAfter(first, TestLogs.createReceipts(longer).getLast()))
                .hasMessageContaining("another block at height");
    }

    @Test
    void acceptsARepeatedReceiptAndTheSameIndexInAnotherShard() throws Exception {
        TestChain otherShard = new TestChain(cluster, 1);
        chain.appendEntries(2, 1);
        otherShard.appendEntries(2, 1);
        List<Receipt> receipts = TestLogs.createReceipts(chain);
        Path first = writeReceipts(receipts);

        assertThat(verifyAfter(first, receipts.getFirst())).isEqualTo(3);
        assertThat(verifyAfter(first, TestLogs.createReceipts(otherShard).getFirst()))
                .isEqualTo(3);
    }

    @Test
    void countsTheReceiptsThatOnlyTheKeysOfAnEndedEpochVouchFor() throws Exception {
        chain.appendEntries(2, 1);
        List<Receipt> receipts = new ArrayList<>(TestLogs.createReceipts(chain));
        TestLogs.rotateSigningKeys(cluster, List.of(chain));
        chain.appendEntries(1, 1);
        receipts.add(TestLogs.createReceipts(chain).getLast());

        try (ReceiptVerifier verifier = new ReceiptVerifier(chain.getState().getConfigurations())) {
            assertThat(verifier.verifyFile(writeReceipts(receipts), (_, _) -> {}))
                    .isEqualTo(3);
            assertThat(verifier.countReceiptsOfEndedEpochs()).isEqualTo(2);
        }
    }

    @Test
    void rejectsACheckpointBelowTheQuorum() throws Exception {
        chain.appendEntries(2, 1);
        List<Receipt> receipts = TestLogs.createReceipts(chain);
        Receipt valid = receipts.getLast();
        Checkpoint checkpoint = valid.certified().checkpoint();
        receipts.add(new Receipt(
                valid.index(),
                valid.leaf(),
                valid.proof(),
                new CertifiedCheckpoint(checkpoint, cluster.sign(checkpoint.getSignedMessage(), 2))));
        Path file = writeReceipts(receipts);

        assertThatThrownBy(() -> verifyFile(cluster.chain, file))
                .hasMessage(file + ":3: found 2 distinct signers; expected at least 3");
    }

    @Test
    void rejectsRetiredKeysBeyondTheirEpoch() throws Exception {
        TestChain forged = new TestChain(cluster, 0);
        forged.appendEntries(50, 1);
        chain.appendEntries(2, 1);
        TestLogs.rotateSigningKeys(cluster, List.of(chain));
        chain.appendEntries(2, 1);
        List<Receipt> receipts = TestLogs.createReceipts(chain);
        ConfigurationChain configurations = chain.getState().getConfigurations();
        assertThat(verifyFile(configurations, writeReceipts(receipts))).isEqualTo(4);

        receipts.add(TestLogs.createReceipts(forged).getLast());
        Path file = writeReceipts(receipts);

        assertThatThrownBy(() -> verifyFile(configurations, file))
                .hasMessageStartingWith(file + ":5: the keys of epoch 0 certify size 50");
    }

    private Path writeReceipts(List<Receipt> receipts) throws IOException {
        return TestLogs.writeReceipts(
                directory.resolve("receipts.jsonl"), receipts, chain.getState().getConfigurations());
    }

    private static long verifyFile(ConfigurationChain configurations, Path file) throws Exception {
        try (ReceiptVerifier verifier = new ReceiptVerifier(configurations)) {
            return verifier.verifyFile(file, (_, _) -> {});
        }
    }

    /** Verifies {@code first}, and then {@code receipt} in another file. */
    private long verifyAfter(Path first, Receipt receipt) throws Exception {
        Path second = TestLogs.writeReceipts(directory.resolve("second.jsonl"), List.of(receipt), cluster.chain);
        try (ReceiptVerifier verifier = new ReceiptVerifier(cluster.chain)) {
            return verifier.verifyFile(first, (_, _) -> {}) + verifier.verifyFile(second, (_, _) -> {});
        }
    }
}

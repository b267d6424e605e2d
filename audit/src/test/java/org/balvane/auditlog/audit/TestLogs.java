package org.balvane.auditlog.audit;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.ledger.InvalidBlockException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.ledger.TestReports;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.StoreListener;

/** Stores test chains with the production writer, and issues their receipts. */
public final class TestLogs {
    private TestLogs() {}

    public static LogStore openStore(Path directory, Origin origin, long segmentBytes) throws IOException {
        LogStore.initialize(directory, origin, 0);
        return reopenStore(directory, origin, segmentBytes);
    }

    public static LogStore reopenStore(Path directory, Origin origin, long segmentBytes) throws IOException {
        return LogStore.open(directory, origin, 0, segmentBytes, new StoreListener() {
            @Override
            public void onFailure(IOException failure) {
                throw new UncheckedIOException(failure);
            }

            @Override
            public void onDamage(String description) {
                throw new AssertionError(description);
            }
        });
    }

    /** Writes and commits one block, and waits until the block is on disk. */
    public static void storeBlock(LogStore store, Block block, Snapshot snapshot) {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        store.writeBlock(block, () -> durable.complete(true));
        durable.orTimeout(60, TimeUnit.SECONDS).join();
        store.commit(snapshot.certified(), () -> snapshot);
    }

    /** Writes the blocks up to {@code lastHeight} into a new data directory with the smallest segments. */
    public static Path writeLog(Path directory, TestChain chain, long lastHeight) throws IOException {
        try (LogStore store = openStore(directory, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
            for (long height = 1; height <= lastHeight; height++) {
                storeBlock(store, chain.getBlock(height), chain.createSnapshot(height));
            }
        }
        return directory;
    }

    public static Path writeLog(Path directory, TestChain chain) throws IOException {
        return writeLog(directory, chain, chain.getHeight());
    }

    /** Writes {@code chain} and one more certified block, whose bundle producer 0.0.0 did not sign. */
    public static Path writeLogWithForgedBundle(Path directory, TestCluster cluster, TestChain chain)
            throws IOException, InvalidBlockException {
        ProducerId producer = new ProducerId(0, 0, 0);
        LedgerState parent = chain.getState();
        Bundle forged = Bundle.sign(
                chain.getOrigin(),
                producer,
                parent.getProducerState(producer),
                chain.createEntries(2, 20),
                Ed25519.generate());
        Block block = chain.buildBlock(parent.getHeader().leadership(), List.of(), List.of(forged), Handover.NONE);
        return writeLogWithInvalidBlock(
                directory,
                chain,
                block,
                parent.apply(block, Validation.TRUSTED)
                        .toSnapshot(cluster.certify(block.header()).signatures()));
    }

    /** Writes {@code chain} and its certified child {@code block} into one segment, without validating the block. */
    public static Path writeLogWithInvalidBlock(Path directory, TestChain chain, Block block, Snapshot snapshot)
            throws IOException {
        try (LogStore store = openStore(directory, chain.getOrigin(), LogStore.DEFAULT_SEGMENT_BYTES)) {
            chain.getBlocks()
                    .forEach(valid -> storeBlock(
                            store, valid, chain.createSnapshot(valid.header().height())));
            storeBlock(store, block, snapshot);
        }
        return directory;
    }

    /** Returns a receipt for each entry, under the checkpoint of the entry's block. */
    public static List<Receipt> createReceipts(TestChain chain) {
        List<Leaf> leaves = chain.getBlocks().stream()
                .flatMap(block -> block.payload().bundles().stream())
                .flatMap(
                        bundle -> IntStream.range(0, bundle.getEntries().size()).mapToObj(bundle::getLeaf))
                .toList();
        MemoryTree tree = new MemoryTree(leaves.stream().map(Leaf::computeHash).toList());
        List<Receipt> receipts = new ArrayList<>();
        for (Block block : chain.getBlocks()) {
            long size = block.header().treeSize();
            CertifiedCheckpoint certified =
                    chain.certify(block.header().height()).toCertifiedCheckpoint();
            for (int index = receipts.size(); index < size; index++) {
                receipts.add(new Receipt(
                        index, leaves.get(index), MerkleProofs.buildInclusionProof(tree, index, size), certified));
            }
        }
        return receipts;
    }

    public static Path writeReceipts(Path file, List<Receipt> receipts, ConfigurationChain chain) throws IOException {
        ReceiptJson json = new ReceiptJson();
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
            for (Receipt receipt : receipts) {
                json.write(receipt, chain, output);
            }
        }
        return file;
    }

    /** Rotates every signing key in {@code chains}, which are the shards of {@code cluster}. */
    public static void rotateSigningKeys(TestCluster cluster, List<TestChain> chains) {
        List<Ed25519> keys = Stream.generate(Ed25519::generate)
                .limit(cluster.signingKeys.size())
                .toList();
        List<Member> members = new ArrayList<>();
        for (Member member :
                chains.getFirst().getState().getConfigurations().getNewest().members()) {
            members.add(new Member(
                    member.name(),
                    member.adminKey(),
                    keys.get(members.size()).getPublicKey(),
                    member.tlsAuthority(),
                    member.addresses()));
        }
        chains.forEach(chain -> chain.activateConfiguration(members, List.of()));
        Collections.copy(cluster.signingKeys, keys);
    }

    /** Has a quorum of four members report, which sets the log time to {@code timeMillis}. */
    public static void closeWindow(TestCluster cluster, TestChain chain, long timeMillis) {
        BlockHeader last = chain.getState().getHeader();
        Observation observation = new Observation(
                last.epoch(),
                last.summary().window(),
                timeMillis,
                MemberSet.ofAll(4),
                MemberSet.EMPTY,
                last.term(),
                false,
                false);
        chain.appendRecords(IntStream.range(0, 3)
                .mapToObj(member -> new TestReports(cluster, chain).sign(member, observation))
                .toList());
    }
}

package org.balvane.auditlog.audit;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.ledger.BlockBuilder;
import org.balvane.auditlog.ledger.Draft;
import org.balvane.auditlog.ledger.InvalidBlockException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.ledger.TestReports;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.LogStore;

/**
 * Writes the data directory, genesis.json and receipts for timing an audit: one shard of 45 members at peak
 * load, with 315 random entries of 1 KiB from 45 producers per block, and every member's report each 80 blocks.
 *
 * <p>Arguments: the output directory and the block count.
 */
public final class BenchmarkLog {
    public static final int MEMBER_COUNT = 45;
    public static final int SHARD_COUNT = 12;
    private static final int BUNDLE_ENTRY_COUNT = 7;
    private static final int WINDOW_BLOCK_COUNT = 80;
    private static final int MAX_RECEIPT_COUNT = 250_000;

    private final TestCluster cluster = new TestCluster(MEMBER_COUNT, SHARD_COUNT);
    private final TestChain signer = new TestChain(cluster, 0);
    private final List<Hash> leafHashes = new ArrayList<>();
    private final List<Leaf> leaves = new ArrayList<>();
    private final List<CertifiedCheckpoint> checkpoints = new ArrayList<>();
    private LedgerState state = signer.getState();

    private final BiFunction<Integer, Entry, Entry> convertEntry;

    /** {@code convertEntry} takes a member and a random entry, and returns the entry to store. */
    public BenchmarkLog(BiFunction<Integer, Entry, Entry> convertEntry) {
        this.convertEntry = convertEntry;
    }

    static void main(String[] arguments) throws Exception {
        new BenchmarkLog((_, entry) -> entry).write(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    }

    public ConfigurationChain getConfigurations() {
        return cluster.chain;
    }

    public void write(Path directory, int blockCount) throws Exception {
        try (LogStore store =
                TestLogs.openStore(directory.resolve("data"), signer.getOrigin(), LogStore.DEFAULT_SEGMENT_BYTES)) {
            storeBlock(store, signer.startTerm(0));
            storeBlock(
                    store,
                    signer.appendRecords(IntStream.range(0, MEMBER_COUNT)
                            .mapToObj(member -> signer.issueCertificate(new ClientId(member, 0)))
                            .toList()));
            for (int i = 0; i < blockCount; i++) {
                storeBlock(store, buildBlock(i % WINDOW_BLOCK_COUNT == 0));
            }
        }
        GenesisFile.write(directory.resolve("genesis.json"), cluster.chain);
        MemoryTree tree = new MemoryTree(leafHashes);
        List<Receipt> receipts = new ArrayList<>();
        for (CertifiedCheckpoint certified : checkpoints) {
            long size = certified.checkpoint().treeSize();
            for (int index = receipts.size(); index < size; index++) {
                receipts.add(new Receipt(
                        index, leaves.get(index), MerkleProofs.buildInclusionProof(tree, index, size), certified));
            }
        }
        TestLogs.writeReceipts(directory.resolve("receipts.jsonl"), receipts, cluster.chain);
    }

    private Block buildBlock(boolean withReports) {
        BlockHeader parent = state.getHeader();
        BlockBuilder builder = new BlockBuilder(state, parent.leadership());
        TestReports reports = new TestReports(cluster, signer);
        long window = parent.summary().window();
        for (int member = 0; withReports && member < MEMBER_COUNT; member++) {
            builder.tryAdd(reports.sign(
                    member,
                    new Observation(
                            0,
                            window,
                            TestReports.START_MILLIS + window * LedgerState.WINDOW_MILLIS,
                            MemberSet.ofAll(MEMBER_COUNT),
                            MemberSet.EMPTY,
                            parent.term(),
                            false,
                            false)));
        }
        for (int member = 0; member < MEMBER_COUNT; member++) {
            ProducerId producer = new ProducerId(member, 0, 0);
            builder.tryAdd(Bundle.sign(
                    signer.getOrigin(),
                    producer,
                    state.getProducerState(producer),
                    signer.createEntries(BUNDLE_ENTRY_COUNT, 1024).stream()
                            .map(entry -> convertEntry.apply(producer.member(), entry))
                            .toList(),
                    signer.getClientKey(producer.getClientId())));
        }
        Draft draft = builder.build(Handover.NONE);
        Bytes payload = draft.payload().encode();
        BlockHeader header = new BlockHeader(
                parent.origin(),
                parent.leadership(),
                parent.height() + 1,
                state.getId().hash(),
                new PayloadDescriptor(draft.payload().computeHash(), payload.length(), 0, Hash.ZERO),
                draft.summary(),
                draft.handover());
        return new Block(SignedHeader.sign(header, cluster.signingKeys.getFirst()), draft.payload(), payload);
    }

    private void storeBlock(LogStore store, Block block) throws InvalidBlockException {
        state = state.apply(block, Validation.TRUSTED);
        CertifiedHeader certified = cluster.certify(block.header());
        TestLogs.storeBlock(store, block, state.toSnapshot(certified.signatures()));
        if (block.header().treeSize() <= MAX_RECEIPT_COUNT) {
            checkpoints.add(certified.toCertifiedCheckpoint());
            for (Bundle bundle : block.payload().bundles()) {
                for (int i = 0; i < bundle.getEntries().size(); i++) {
                    leaves.add(Decoder.decode(bundle.getLeaf(i).encode(), Leaf::readFrom));
                    leafHashes.add(bundle.getLeafHash(i));
                }
            }
        }
    }
}

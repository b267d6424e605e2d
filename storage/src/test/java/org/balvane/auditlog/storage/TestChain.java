package org.balvane.auditlog.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VrfOutput;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleFrontier;

/** A hash chain with real hashes and placeholder signatures, which the storage module never checks. */
final class TestChain {
    static final Origin ORIGIN = new Origin(Hash.compute(Bytes.fromUtf8("genesis")), 3);
    static final int PRODUCER_COUNT = 5;
    private static final Signature SIGNATURE = new Signature(Bytes.wrap(new byte[Signature.LENGTH]));
    private static final Signer SIGNER = new Signer() {
        @Override
        public PublicKey getPublicKey() {
            return new PublicKey(Bytes.wrap(new byte[PublicKey.LENGTH]));
        }

        @Override
        public Signature sign(Bytes message) {
            return SIGNATURE;
        }

        @Override
        public VrfOutput evaluateVrf(Bytes input) {
            throw new UnsupportedOperationException("storage tests evaluate no VRF");
        }
    };

    final List<Leaf> leaves = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final List<MerkleFrontier> frontiers = new ArrayList<>(List.of(MerkleFrontier.EMPTY));
    private final Map<ProducerId, ProducerState> producers = new HashMap<>();
    private final Random random = new Random(1);
    private final int signerCount;

    TestChain(int signerCount) {
        this.signerCount = signerCount;
    }

    /** Returns a chain of small blocks, some empty, in which producers with higher numbers appear more rarely. */
    static TestChain createMixed(int blockCount) {
        TestChain chain = new TestChain(3);
        for (int height = 1; height <= blockCount; height++) {
            int[] entryCounts = new int[PRODUCER_COUNT];
            for (int producer = 0; producer < PRODUCER_COUNT; producer++) {
                boolean active = chain.random.nextInt(2 + producer * producer * producer) == 0;
                entryCounts[producer] = active ? 1 + chain.random.nextInt(12) : 0;
            }
            chain.addBlock(200, entryCounts);
        }
        return chain;
    }

    /** Adds a block with {@code entryCounts[p]} entries of producer p. */
    void addBlock(int entryLength, int... entryCounts) {
        List<Bundle> bundles = new ArrayList<>();
        MerkleFrontier frontier = frontiers.getLast();
        for (int member = 0; member < entryCounts.length; member++) {
            if (entryCounts[member] == 0) {
                continue;
            }
            List<Entry> entries = new ArrayList<>();
            for (int i = 0; i < entryCounts[member]; i++) {
                byte[] data = new byte[entryLength];
                random.nextBytes(data);
                entries.add(new Entry(getKey(random.nextInt(50)), Bytes.wrap(data)));
            }
            ProducerId producer = new ProducerId(member, 0, 0);
            Bundle bundle = Bundle.sign(
                    ORIGIN, producer, producers.getOrDefault(producer, ProducerState.INITIAL), entries, SIGNER);
            producers.put(producer, bundle.getEnd());
            IntStream.range(0, entries.size()).mapToObj(bundle::getLeaf).forEach(leaves::add);
            frontier = frontier.append(bundle.getLeafHashes());
            bundles.add(bundle);
        }
        frontiers.add(frontier);
        blocks.add(createBlock(blocks.size() + 1, 1, new Payload(List.of(), bundles), frontier));
    }

    static Bytes getKey(int number) {
        return Hash.compute(Bytes.fromUtf8("key " + number)).toBytes();
    }

    int getHeight() {
        return blocks.size();
    }

    Block getBlock(long height) {
        return blocks.get((int) height - 1);
    }

    /** Returns an empty sibling of the block at {@code height}. */
    Block createFork(long height) {
        return createBlock(height, 2, Payload.EMPTY, frontiers.get((int) height - 1));
    }

    CertifiedHeader certify(long height) {
        return new CertifiedHeader(
                getBlock(height).header(),
                new MemberSignatures(MemberSet.ofAll(signerCount), Collections.nCopies(signerCount, SIGNATURE)));
    }

    Snapshot getSnapshot(long height) {
        return new Snapshot(certify(height), frontiers.get((int) height), List.of(), Bytes.fromUtf8("state " + height));
    }

    MemoryTree buildTree() {
        return new MemoryTree(leaves.stream().map(Leaf::computeHash).toList());
    }

    private Block createBlock(long height, long term, Payload payload, MerkleFrontier frontier) {
        Bytes encoded = payload.encode();
        BlockHeader header = new BlockHeader(
                ORIGIN,
                new Leadership(0, term, 0, 7, 1),
                height,
                height == 1 ? Hash.ZERO : getBlock(height - 1).header().computeHash(),
                new PayloadDescriptor(payload.computeHash(), encoded.length(), 0, Hash.ZERO),
                new LedgerSummary(
                        frontier.size(),
                        frontier.computeRoot(),
                        Hash.ZERO,
                        height / 4 * 1000,
                        0,
                        MemberSet.ofAll(4),
                        MemberSet.EMPTY),
                Handover.NONE);
        return new Block(new SignedHeader(header, SIGNATURE), payload, encoded);
    }
}

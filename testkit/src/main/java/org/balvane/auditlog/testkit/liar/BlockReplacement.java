package org.balvane.auditlog.testkit.liar;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.Manifest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.jspecify.annotations.Nullable;

/** Replaces one block of each of this member's terms, and then hides the rest of that term, so as not to equivocate. */
abstract class BlockReplacement implements Behavior {
    final Liar liar;
    private @Nullable Bytes[] chunks = new Bytes[0];
    private @Nullable BlockHeader collectedHeader;
    private long replacedTerm = -1;

    BlockReplacement(Liar liar) {
        this.liar = liar;
    }

    /** Sends something in place of {@code block} and returns true, or returns false to let it pass. */
    abstract boolean tryReplace(Block block, Outlet outlet);

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        BlockHeader header = liar.findOwnHeader(message);
        if (header == null) {
            boolean revealsBlock = message instanceof HeaderReply || message instanceof PayloadReply;
            if (!revealsBlock || liar.getStatus().term() != replacedTerm) {
                outlet.send(recipients, message);
            }
        } else if (header.term() != replacedTerm && message instanceof Manifest) {
            outlet.send(recipients, message);
        } else if (header.term() != replacedTerm) {
            Block block = tryReassemble(message);
            if (block != null && tryReplace(block, outlet)) {
                replacedTerm = header.term();
            } else if (block != null) {
                outlet.send(liar.others, new Proposal(block.signedHeader(), block.encodedPayload()));
            }
        }
    }

    /** Signs {@code header} with another payload descriptor. */
    final SignedHeader signWithPayload(BlockHeader header, PayloadDescriptor payload) {
        return SignedHeader.sign(
                new BlockHeader(
                        header.origin(),
                        header.leadership(),
                        header.height(),
                        header.parentHash(),
                        payload,
                        header.summary(),
                        header.handover()),
                liar.getSigner());
    }

    /** Signs {@code header} for {@code payload} and these chunks, sends each recipient its own, and returns the new block's id. */
    final BlockId sendChunks(
            BlockHeader header,
            PayloadDescriptor payload,
            int dataChunkCount,
            List<Bytes> pieces,
            MemberSet recipients,
            Outlet outlet) {
        MemoryTree tree =
                new MemoryTree(pieces.stream().map(MerkleHashes::hashLeaf).toList());
        SignedHeader signed = signWithPayload(
                header,
                new PayloadDescriptor(
                        payload.hash(),
                        payload.length(),
                        dataChunkCount,
                        MerkleProofs.computeRoot(tree, pieces.size())));
        int[] followers = liar.others.toArray();
        for (int index = 0; index < followers.length; index++) {
            outlet.send(
                    recipients.intersect(MemberSet.of(followers[index])),
                    new Chunk(
                            signed,
                            index,
                            MerkleProofs.buildInclusionProof(tree, index, pieces.size()),
                            pieces.get(index)));
        }
        return signed.header().computeId();
    }

    /** Re-signs the bundles, which leaves the summary right: only the signature check can reject the block. */
    final Payload forgeBundles(Payload payload) {
        return new Payload(
                payload.records(),
                payload.bundles().stream()
                        .map(bundle -> Bundle.sign(
                                liar.origin,
                                bundle.getProducer(),
                                bundle.getStart(),
                                bundle.getEntries(),
                                liar.getSigner()))
                        .toList());
    }

    /** Returns the block when {@code message} completes it, unless an earlier behavior has corrupted it. */
    private @Nullable Block tryReassemble(Message message) {
        try {
            return reassemble(message);
        } catch (FormatException _) {
            return null;
        }
    }

    private @Nullable Block reassemble(Message message) {
        if (!(message instanceof Chunk chunk)) {
            return Block.parse(((Proposal) message).header(), ((Proposal) message).payload());
        }
        BlockHeader header = chunk.header().header();
        if (!header.equals(collectedHeader)) {
            collectedHeader = header;
            chunks = new Bytes[liar.others.size()];
        }
        chunks[chunk.index()] = chunk.data();
        PayloadDescriptor payload = header.payload();
        return Arrays.stream(chunks).filter(Objects::nonNull).count() == payload.dataChunkCount()
                ? Block.parse(chunk.header(), ReedSolomon.decode(chunks, payload.dataChunkCount(), payload.length()))
                : null;
    }
}

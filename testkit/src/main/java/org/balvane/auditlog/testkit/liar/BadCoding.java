package org.balvane.auditlog.testkit.liar;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.LaneChunk;
import org.balvane.auditlog.consensus.message.Manifest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.coding.ReedSolomon;

/** See {@link Lie#BAD_CODING}. */
final class BadCoding extends BlockReplacement {
    BadCoding(Liar liar) {
        super(liar);
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (message instanceof Chunk chunk && liar.findOwnHeader(chunk) == null) {
            outlet.send(
                    recipients, new Chunk(chunk.header(), chunk.index(), chunk.proof(), liar.corrupt(chunk.data())));
        } else if (message instanceof LaneChunk chunk && chunk.batch().lane() != liar.self) {
            outlet.send(
                    recipients,
                    new LaneChunk(
                            chunk.hop(),
                            chunk.batch(),
                            chunk.signature(),
                            chunk.index(),
                            chunk.proof(),
                            liar.corrupt(chunk.data())));
        } else if (message instanceof Manifest manifest) {
            super.send(
                    recipients,
                    new Manifest(
                            manifest.header(),
                            manifest.records(),
                            manifest.references().stream().skip(1).toList()),
                    outlet);
        } else {
            super.send(recipients, message, outlet);
        }
    }

    /** Corrupts some chunks before building their Merkle tree, so that the result depends on which ones a node decodes. */
    @Override
    boolean tryReplace(Block block, Outlet outlet) {
        if (block.header().isTermStart()) {
            return false;
        }
        int[] followers = liar.others.toArray();
        int dataChunkCount = liar.getGenesis().getFaultLimit() + 1;
        List<Bytes> chunks =
                new ArrayList<>(ReedSolomon.encode(block.encodedPayload(), dataChunkCount, followers.length));
        for (int count = 1 + liar.random.nextInt(followers.length); count > 0; count--) {
            int index = liar.random.nextInt(followers.length);
            chunks.set(index, liar.corrupt(chunks.get(index)));
        }
        sendChunks(block.header(), block.header().payload(), dataChunkCount, chunks, liar.others, outlet);
        return true;
    }
}

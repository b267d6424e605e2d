package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Signature;

/**
 * The sender holds the block on disk, and has cast a commit vote in {@code term} that counts for it. Unlike a
 * {@link CheckpointVote}, it does not show that the block is committed until a quorum has signed.
 *
 * @param committedHeight the height of the sender's log
 */
public record TentativeCheckpointVote(long term, long committedHeight, Checkpoint checkpoint, Signature signature)
        implements Message {

    static TentativeCheckpointVote readFrom(Decoder decoder) {
        return new TentativeCheckpointVote(
                decoder.readU64(), decoder.readU64(), Checkpoint.readFrom(decoder), Signature.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(term).writeI64(committedHeight).write(checkpoint).write(signature);
    }
}

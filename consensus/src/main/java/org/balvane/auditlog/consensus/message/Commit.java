package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** A commit vote without a checkpoint signature. */
public record Commit(BlockId block) implements CommitVote {

    static Commit readFrom(Decoder decoder) {
        return new Commit(BlockId.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(block);
    }
}

package org.balvane.auditlog.storage;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;

/**
 * The content of the vote file.
 *
 * @param intact false from the loss of synced data until the next vote state is written
 * @param syncedPosition the log was synced up to here, so an invalid record before it is damage and not a torn write
 */
record VoteSlot(Origin origin, int member, boolean intact, LogPosition syncedPosition, Bytes voteState)
        implements Encodable {
    static final int MAX_VOTE_STATE_BYTES = 128 * 1024;

    VoteSlot {
        FormatException.checkRange("vote state length", voteState.length(), 0, MAX_VOTE_STATE_BYTES);
    }

    static VoteSlot readFrom(Decoder decoder) {
        return new VoteSlot(
                Origin.readFrom(decoder),
                decoder.readU16(),
                decoder.readBoolean(),
                LogPosition.readFrom(decoder),
                decoder.readBytes("vote state", MAX_VOTE_STATE_BYTES));
    }

    VoteSlot withSyncedPosition(LogPosition position) {
        return new VoteSlot(origin, member, intact, position, voteState);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(origin)
                .writeU16(member)
                .writeBoolean(intact)
                .write(syncedPosition)
                .write(voteState);
    }
}

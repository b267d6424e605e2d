package org.balvane.auditlog.client.lookup;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;

/** Where an unfinished lookup continues, with the counts of {@link LookupVerdict} for the entries before {@code nextIndex}. */
public record LookupCursor(
        long nextIndex,
        long matchCount,
        long earlyMatchCount,
        long unopenedCount,
        MemberSet unopenedMembers,
        MemberSet unkeyedMembers)
        implements Encodable {
    private static final int VERSION = 2;

    public static final LookupCursor START = new LookupCursor(0, 0, 0, 0, MemberSet.EMPTY, MemberSet.EMPTY);

    public static LookupCursor readFrom(Decoder decoder) {
        FormatException.checkRange("lookup cursor version", decoder.readU8(), VERSION, VERSION);
        return new LookupCursor(
                decoder.readU64(),
                decoder.readU64(),
                decoder.readU64(),
                decoder.readU64(),
                MemberSet.readFrom(decoder),
                MemberSet.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(VERSION)
                .writeI64(nextIndex)
                .writeI64(matchCount)
                .writeI64(earlyMatchCount)
                .writeI64(unopenedCount)
                .write(unopenedMembers)
                .write(unkeyedMembers);
    }
}

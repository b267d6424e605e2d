package org.balvane.auditlog.gateway.source;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** What is stored about the content of one file. A file that is rewritten gets a new cursor. */
final class FileCursor implements Encodable {
    static final int MAX_HEAD_RECORD_COUNT = 8;

    /** A cursor outlives its content, so that a copy of the content, or a file that returns, is not saved again. */
    enum State {
        PRESENT,
        MISSING,
        REWRITTEN
    }

    final long id;
    final long inode;
    /** 0 if unknown. */
    long birthNanos;

    String name = "";
    /** The pattern that selected the file. The file is followed under other names only while this is the setting. */
    String pattern = "";

    /** Where the file was when it was closed outside the directory. Empty if it is deleted, or a gap entry says that it is lost. */
    String movedPath = "";

    State state = State.PRESENT;
    /** When the file was last read to its end or, in another state than PRESENT, entered that state or had a gap entry. */
    long timeMillis = System.currentTimeMillis();
    /** The largest size seen. */
    long size;
    /** The position after the last terminated record in the spool. */
    long offset;

    long line = 1;
    /** See {@link FileContent#computeSampleHash}; meaningless while {@code size} is 0. */
    Hash sampleHash = Hash.ZERO;
    /** The inode's change time when every record was last compared with its fingerprint. */
    long verifiedChangeNanos;
    /** The records up to this position were saved under another cursor, and are only fingerprinted. */
    long inheritedEnd;
    /** Of the record at {@code offset} if it was saved without its newline, else 0. */
    long unterminatedFingerprint;
    /** Of the first records, to find the files that may be copies of this one. */
    final List<Long> headFingerprints = new ArrayList<>();

    FileCursor(long inode) {
        this.id = ThreadLocalRandom.current().nextLong();
        this.inode = inode;
    }

    FileCursor(long id, Decoder decoder) {
        this.id = id;
        inode = decoder.readI64();
        birthNanos = decoder.readI64();
        name = decoder.readString("name", Integer.MAX_VALUE);
        pattern = decoder.readString("pattern", Integer.MAX_VALUE);
        movedPath = decoder.readString("moved path", Integer.MAX_VALUE);
        state = decoder.readEnum(State.class);
        timeMillis = decoder.readI64();
        size = decoder.readU64();
        offset = decoder.readU64();
        line = decoder.readU64();
        sampleHash = decoder.readHash();
        verifiedChangeNanos = decoder.readI64();
        inheritedEnd = decoder.readU64();
        unterminatedFingerprint = decoder.readI64();
        while (decoder.getRemainingLength() > 0) {
            headFingerprints.add(decoder.readI64());
        }
    }

    /** Returns whether no record of the file is known to be saved. */
    boolean isUnread() {
        return headFingerprints.isEmpty() && inheritedEnd == 0 && unterminatedFingerprint == 0;
    }

    /** Returns whether a record was saved under this cursor, and not only inherited. */
    boolean hasOwnRecords() {
        return inheritedEnd == 0 ? !isUnread() : offset > inheritedEnd;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(inode)
                .writeI64(birthNanos)
                .writeString(name)
                .writeString(pattern)
                .writeString(movedPath)
                .writeEnum(state)
                .writeI64(timeMillis);
        encoder.writeI64(size).writeI64(offset).writeI64(line).write(sampleHash);
        encoder.writeI64(verifiedChangeNanos).writeI64(inheritedEnd).writeI64(unterminatedFingerprint);
        headFingerprints.forEach(encoder::writeI64);
    }
}

package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** What is stored about the content of one file. A file that is rewritten gets a new cursor. */
final class FileCursor implements Encodable {
    /** A cursor outlives its content, so that a copy of the content, or a file that returns, is not saved again. */
    enum State {
        PRESENT,
        MISSING,
        REWRITTEN
    }

    /** Where the records of the file so far came from. See {@link RecordInheritance}. */
    enum Origin {
        UNDECIDED,
        /** All were inherited by their timestamps. They are saved after all if the file diverges from its original. */
        COPY,
        /** Each read has begun with a record that was saved before. */
        EXCERPT,
        OWN,
        /** An earlier release read them, and stored no {@code prefixHash}. */
        UNHASHED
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
    /** The inode's change time when the file was last compared with {@code prefixHash}. */
    long verifiedChangeNanos;
    /** The records up to this position were saved under another cursor, and are only indexed. */
    long inheritedEnd;
    /** Of the record at {@code offset} if it was saved without its newline, else 0. */
    long unterminatedFingerprint;
    /** See {@link FilePrefix}; it covers the records before {@code offset}. */
    long prefixHash;

    Origin origin = Origin.UNDECIDED;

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
        if (decoder.getRemainingLength() % Long.BYTES == 0) {
            // Up to 71dec37a, the fingerprints of the first records followed.
            origin = isUnread() ? Origin.UNDECIDED : Origin.UNHASHED;
        } else {
            prefixHash = decoder.readI64();
            origin = decoder.readEnum(Origin.class);
        }
    }

    /** Returns whether no record of the file is known to be saved. */
    boolean isUnread() {
        return getSavedEnd() == 0 && unterminatedFingerprint == 0;
    }

    boolean isInherited(InputRecord record) {
        return record.offset() + record.length() <= inheritedEnd;
    }

    long getSavedEnd() {
        return Math.max(offset, inheritedEnd);
    }

    FilePrefix getPrefix() {
        return new FilePrefix(offset, prefixHash);
    }

    boolean hasSameSamples(FileContent content) throws IOException {
        return size == 0 || content.computeSampleHash(offset, size).equals(sampleHash);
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
        encoder.writeI64(prefixHash).writeEnum(origin);
    }
}

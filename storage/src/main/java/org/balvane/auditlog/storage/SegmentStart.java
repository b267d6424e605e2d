package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/** The first record of a segment and of its index: the state before the first block, or null for genesis. */
public record SegmentStart(Origin origin, @Nullable Snapshot snapshot) implements Encodable {
    public static SegmentStart read(ReadableFile input) throws IOException {
        return DiskRecord.Frame.read(input, 0)
                .decodeBody(
                        input,
                        DiskRecord.Type.START,
                        decoder ->
                                new SegmentStart(Origin.readFrom(decoder), decoder.readNullable(Snapshot::readFrom)));
    }

    public static SegmentStart read(Path path) throws IOException {
        try (ReadableFile input = ReadableFile.open(path)) {
            return read(input);
        }
    }

    @Nullable
    CertifiedHeader getCheckpoint() {
        return snapshot == null ? null : snapshot.certified();
    }

    long getHeight() {
        return snapshot == null ? 0 : snapshot.header().height();
    }

    MerkleFrontier getFrontier() {
        return snapshot == null ? MerkleFrontier.EMPTY : snapshot.frontier();
    }

    public void checkOrigin(Path path, Origin expectedOrigin) throws FileSystemException {
        if (!origin.equals(expectedOrigin)) {
            throw new FileSystemException(
                    path.toString(), null, "the segment belongs to " + origin + "; expected " + expectedOrigin);
        }
    }

    DiskRecord toRecord() {
        return DiskRecord.of(DiskRecord.Type.START, this);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(origin).writeNullable(snapshot);
    }
}

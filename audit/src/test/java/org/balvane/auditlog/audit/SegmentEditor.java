package org.balvane.auditlog.audit;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.SignedHeader;

/** Edits the records of a segment file and repairs their checksums, so that only hashes and signatures can object. */
public final class SegmentEditor {
    private static final int FRAME_BYTES = 14;
    public static final int BLOCK_TYPE = 1;
    public static final int CHECKPOINT_TYPE = 2;
    public static final int SNAPSHOT_TYPE = 3;

    public record RawRecord(int type, Bytes body) {
        public RawRecord flipLastBit() {
            byte[] altered = body.toByteArray();
            altered[altered.length - 1] ^= 1;
            return new RawRecord(type, Bytes.wrap(altered));
        }
    }

    private SegmentEditor() {}

    /** Changes the entries of the only bundle of the block at {@code height}. */
    static void editEntries(Path file, long height, Consumer<List<Entry>> edit) throws IOException {
        editBlock(file, height, body -> {
            Decoder decoder = new Decoder(body);
            Encoder result = new Encoder()
                    .write(SignedHeader.readFrom(decoder))
                    .write(decoder.readBytes("prefixes", Integer.MAX_VALUE));
            Payload payload = Payload.readFrom(decoder);
            Bundle bundle = payload.bundles().getFirst();
            List<Entry> entries = new ArrayList<>(bundle.getEntries());
            edit.accept(entries);
            Bytes encoded = new Encoder()
                    .write(bundle.getProducer())
                    .write(bundle.getStart())
                    .writeList(entries)
                    .write(bundle.getSignature())
                    .toBytes();
            return result.write(new Payload(payload.records(), List.of(Decoder.decode(encoded, Bundle::readFrom))))
                    .toBytes();
        });
    }

    /** Replaces the record body of the block at {@code height}; an empty result removes the record. */
    static void editBlock(Path file, long height, UnaryOperator<Bytes> edit) throws IOException {
        editRecords(
                file,
                records -> records.replaceAll(record -> record.type() == BLOCK_TYPE
                                && BlockHeader.readFrom(new Decoder(record.body()))
                                                .height()
                                        == height
                        ? new RawRecord(BLOCK_TYPE, edit.apply(record.body()))
                        : record));
    }

    /** Returns the positions of the records of {@code type}. */
    public static int[] findRecords(List<RawRecord> records, int type) {
        return IntStream.range(0, records.size())
                .filter(index -> records.get(index).type() == type)
                .toArray();
    }

    public static void editRecords(Path file, Consumer<List<RawRecord>> edit) throws IOException {
        Bytes content = Bytes.wrap(Files.readAllBytes(file));
        List<RawRecord> records = new ArrayList<>();
        for (int offset = 0; offset < content.length(); ) {
            Bytes body =
                    content.slice(offset + FRAME_BYTES, content.asByteBuffer().getInt(offset + 2));
            records.add(new RawRecord(content.array()[offset + 1], body));
            offset += FRAME_BYTES + body.length();
        }
        edit.accept(records);
        Encoder output = new Encoder();
        for (RawRecord record : records) {
            Bytes body = record.body();
            if (body.length() > 0) {
                ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES)
                        .put((byte) 1)
                        .put((byte) record.type())
                        .putInt(body.length())
                        .putInt(computeChecksum(body));
                frame.putInt(computeChecksum(Bytes.wrap(frame.array(), 0, frame.position())));
                output.writeRaw(Bytes.wrap(frame.array())).writeRaw(body);
            }
        }
        Files.write(file, output.toBytes().toByteArray());
    }

    private static int computeChecksum(Bytes bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.asByteBuffer());
        return (int) checksum.getValue();
    }
}

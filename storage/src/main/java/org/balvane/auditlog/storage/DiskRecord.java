package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;

/** The unit of segment and index files: a checksummed frame, then a body, which is written from several parts. */
record DiskRecord(Type type, List<Bytes> bodyParts) {
    static final int FORMAT_VERSION = 1;
    static final int FRAME_BYTES = 14;
    private static final int MAX_BODY_BYTES = 64 * 1024 * 1024;

    /** The ordinal is stored, so constants may only be appended. */
    enum Type {
        START,
        BLOCK,
        CHECKPOINT,
        SNAPSHOT,
        INDEX,
        HEADERS
    }

    /** A frame whose own checksum is valid. */
    record Frame(Type type, long offset, int bodyLength, int bodyChecksum) {
        /** Throws {@link FormatException} if the frame is damaged or its record extends past the end of the file. */
        static Frame read(ReadableFile input, long offset) throws IOException {
            Bytes bytes = input.read(offset, FRAME_BYTES);
            ByteBuffer fields = bytes.asByteBuffer();
            if (!hasValidChecksum(bytes)) {
                throw new FormatException("the record at offset " + offset + " has a wrong frame checksum");
            }
            Decoder decoder = new Decoder(bytes);
            checkVersion(decoder.readU8());
            Frame frame = new Frame(
                    decoder.readEnum(Type.class),
                    offset,
                    FormatException.checkRange("record length", decoder.readU32(), 0, MAX_BODY_BYTES),
                    fields.getInt(6));
            if (frame.getEndOffset() > input.getSize()) {
                throw new FormatException("the record at offset " + offset + " extends past the end of the file");
            }
            return frame;
        }

        static boolean hasValidChecksum(Bytes frame) {
            return frame.asByteBuffer().getInt(10) == computeChecksum(List.of(frame.slice(0, 10)));
        }

        long getEndOffset() {
            return offset + FRAME_BYTES + bodyLength;
        }

        /** Reads at most {@code maxLength} bytes of the body, without checking them. */
        Bytes readBodyPrefix(ReadableFile input, int maxLength) throws IOException {
            return input.read(offset + FRAME_BYTES, Math.min(maxLength, bodyLength));
        }

        Bytes readBody(ReadableFile input) throws IOException {
            return checkBody(readBodyPrefix(input, bodyLength));
        }

        Bytes checkBody(Bytes body) {
            compareChecksum(computeChecksum(List.of(body)));
            return body;
        }

        /** Checks the body by reading it in parts into {@code buffer}, which may be shorter. */
        void scanBody(ReadableFile input, byte[] buffer) throws IOException {
            CRC32C checksum = new CRC32C();
            for (int start = 0; start < bodyLength; start += buffer.length) {
                int length = Math.min(buffer.length, bodyLength - start);
                input.read(offset + FRAME_BYTES + start, length, buffer);
                checksum.update(buffer, 0, length);
            }
            compareChecksum((int) checksum.getValue());
        }

        private void compareChecksum(int checksum) {
            if (checksum != bodyChecksum) {
                throw new FormatException("the " + type + " record at offset " + offset + " has a wrong checksum");
            }
        }

        <T> T decodeBody(ReadableFile input, Type expectedType, Function<Decoder, T> reader) throws IOException {
            return decodeBody(input, expectedType, byte[]::new, reader);
        }

        <T> T decodeBody(
                ReadableFile input, Type expectedType, IntFunction<byte[]> allocate, Function<Decoder, T> reader)
                throws IOException {
            if (type != expectedType) {
                throw new FormatException(
                        "the record at offset " + offset + " has type " + type + "; expected " + expectedType);
            }
            return Decoder.decode(
                    checkBody(input.read(offset + FRAME_BYTES, bodyLength, allocate.apply(bodyLength))), reader);
        }
    }

    static DiskRecord of(Type type, Encodable body) {
        return new DiskRecord(type, List.of(body.encode()));
    }

    /** Data of another version is refused and never treated as damage, which would discard it. */
    static void checkVersion(int version) throws FileSystemException {
        if (version != FORMAT_VERSION) {
            throw new FileSystemException(
                    null, null, "the storage format version is " + version + "; this program reads " + FORMAT_VERSION);
        }
    }

    static int computeChecksum(List<Bytes> parts) {
        CRC32C checksum = new CRC32C();
        for (Bytes part : parts) {
            checksum.update(part.array(), part.offset(), part.length());
        }
        return (int) checksum.getValue();
    }

    int getLength() {
        int length = FRAME_BYTES;
        for (Bytes part : bodyParts) {
            length += part.length();
        }
        return length;
    }

    Bytes encodeFrame() {
        Bytes fields = new Encoder(6)
                .writeU8(FORMAT_VERSION)
                .writeEnum(type)
                .writeU32(getLength() - FRAME_BYTES)
                .toBytes();
        ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES).put(fields.asByteBuffer());
        frame.putInt(computeChecksum(bodyParts));
        frame.putInt(computeChecksum(List.of(Bytes.wrap(frame.array(), 0, 10))));
        return Bytes.wrap(frame.array());
    }
}

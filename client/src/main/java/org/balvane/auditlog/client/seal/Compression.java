package org.balvane.auditlog.client.seal;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import org.balvane.auditlog.client.ObjectPool;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/** The plaintext of a sealed entry: its content, as a zstd frame if that is shorter. */
final class Compression {
    private static final int LEVEL = 1;
    /** Whether the rest is a frame, and the length of the content. */
    private static final int HEADER_LENGTH = 1 + Integer.BYTES;

    private static final int MAX_ENCODED_BYTES = 6 + Limits.MAX_KEY_BYTES + Limits.MAX_ENTRY_BYTES + Author.ID_LENGTH;
    /** Creating a context costs more than compressing a small entry. */
    private static final ObjectPool<ZstdCompressCtx> COMPRESSORS =
            new ObjectPool<>(() -> new ZstdCompressCtx().setLevel(LEVEL));

    private static final ObjectPool<ZstdDecompressCtx> DECOMPRESSORS = new ObjectPool<>(ZstdDecompressCtx::new);

    private Compression() {}

    static Bytes compress(Entry entry, Bytes authorId) {
        byte[] encoded = new Encoder(entry.getEncodedLength() + authorId.length())
                .write(entry)
                .writeRaw(authorId)
                .toBytes()
                .array();
        byte[] output = new byte[HEADER_LENGTH + (int) Zstd.compressBound(encoded.length)];
        int frameLength = COMPRESSORS.apply(context -> context.compressByteArray(
                output, HEADER_LENGTH, output.length - HEADER_LENGTH, encoded, 0, encoded.length));
        boolean isCompressed = frameLength < encoded.length;
        if (!isCompressed) {
            System.arraycopy(encoded, 0, output, HEADER_LENGTH, encoded.length);
        }
        ByteBuffer.wrap(output).put((byte) (isCompressed ? 1 : 0)).putInt(encoded.length);
        return Bytes.wrap(output, 0, HEADER_LENGTH + Math.min(frameLength, encoded.length));
    }

    static Bytes decompress(Bytes plaintext) {
        Decoder decoder = new Decoder(plaintext);
        boolean isCompressed = decoder.readBoolean();
        int length = FormatException.checkRange("content length", decoder.readU32(), 1, MAX_ENCODED_BYTES);
        Bytes body = decoder.readRaw(decoder.getRemainingLength());
        try {
            return isCompressed
                    ? Bytes.wrap(DECOMPRESSORS.apply(context -> context.decompress(body.toByteArray(), length)))
                    : body;
        } catch (ZstdException e) {
            throw new FormatException("the sealed content is not a zstd frame: " + e.getMessage(), e);
        }
    }
}

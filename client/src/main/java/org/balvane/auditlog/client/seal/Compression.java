package org.balvane.auditlog.client.seal;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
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
        Bytes frame = Bytes.wrap(COMPRESSORS.apply(context -> context.compress(encoded)));
        boolean isCompressed = frame.length() < encoded.length;
        Bytes body = isCompressed ? frame : Bytes.wrap(encoded);
        return new Encoder(5 + body.length())
                .writeBoolean(isCompressed)
                .writeU32(encoded.length)
                .writeRaw(body)
                .toBytes();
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

package org.balvane.auditlog.custody;

import java.io.IOException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LruCache;

/** Reads the content of coded ranges at offsets, through a cache of 16 decoded runs. Thread-safe. */
final class ContentReader {
    private static final int CACHED_RUN_COUNT = 16;

    private final Source source;
    private final LruCache<StripeRun, Bytes> runs = new LruCache<>(CACHED_RUN_COUNT);

    interface Source {
        /** Adds cells to {@code decoder} until it has enough, or no more are available. */
        void collectCells(StripeRun run, StripeDecoder decoder) throws IOException;
    }

    ContentReader(Source source) {
        this.source = source;
    }

    /** Throws {@link HistoryUnavailableException} if too few fragments are available. */
    Bytes read(Custody custody, int offset, int length) throws IOException {
        FormatException.checkRange("content offset", offset, 0, custody.contentLength() - length);
        Encoder content = new Encoder(length);
        while (content.getLength() < length) {
            int position = offset + content.getLength();
            StripeRun run = StripeRun.findAt(custody, position);
            Bytes decoded = runs.get(run, () -> {
                StripeDecoder decoder = new StripeDecoder(run);
                source.collectCells(run, decoder);
                return decoder.decode();
            });
            int start = position - run.getContentOffset();
            content.writeRaw(decoded.slice(start, Math.min(decoded.length() - start, length - content.getLength())));
        }
        return content.toBytes();
    }

    RangeStart readStart(Custody custody) throws IOException {
        int length = new Decoder(read(custody, 0, Integer.BYTES)).readU32();
        return Decoder.decode(read(custody, Integer.BYTES, length), RangeStart::readFrom);
    }
}

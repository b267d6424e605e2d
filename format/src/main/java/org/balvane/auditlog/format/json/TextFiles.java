package org.balvane.auditlog.format.json;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;

/** Reads settings, keys and other small documents that a user names. */
public final class TextFiles {
    public static final Bytes BYTE_ORDER_MARK = Bytes.fromUtf8("\ufeff");

    /** Far above any document. It stops a log or a receipts file, named by mistake, from filling the heap. */
    private static final int MAX_BYTES = 128 << 20;

    private TextFiles() {}

    /** Returns the content of {@code file} without a leading UTF-8 byte order mark. */
    public static Bytes read(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new FormatException(file + " is a directory; expected a file");
        }
        FormatException.checkRange("the size of " + file + " in bytes", Files.size(file), 0, MAX_BYTES);
        Bytes content = Bytes.wrap(Files.readAllBytes(file));
        int start = content.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length() : 0;
        return content.slice(start, content.length() - start);
    }
}

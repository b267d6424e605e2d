package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.util.List;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lines of a text log from being audit events. Its users can write whole lines, for example with a newline in the name of a
 * failed login, but they cannot write the start of the file. One instance serves one content of a file. Not thread-safe.
 */
final class TextLogGuard {
    private static final int START_BYTES = 4096;
    private static final Bytes TAB = Bytes.fromUtf8("\t");

    private @Nullable Boolean isTextLog;

    /** Returns the records to store for {@code line} of {@code content}. A tab before a line makes its event a mention for every reader. */
    List<Bytes> protectLine(FileContent content, Bytes line) throws IOException {
        if (!EntryClass.mayHoldEvent(line)
                || !isTextLog(content)
                || EventExtractor.extractEvents(line).events().isEmpty()) {
            return List.of(line);
        }
        int length = Math.min(line.length(), Limits.MAX_ENTRY_BYTES - TAB.length());
        Bytes indented = new Encoder(TAB.length() + length)
                .writeRaw(TAB)
                .writeRaw(line.slice(0, length))
                .toBytes();
        return length == line.length()
                ? List.of(indented)
                : List.of(indented, line.slice(length, line.length() - length));
    }

    private boolean isTextLog(FileContent content) throws IOException {
        if (isTextLog == null) {
            isTextLog = !EventExtractor.hasStructuredStart(readStart(content));
        }
        return isTextLog;
    }

    /** Skips the zero bytes that a truncation can leave. */
    private static Bytes readStart(FileContent content) throws IOException {
        long size = content.readSize();
        for (long offset = 0; offset < size; offset += START_BYTES) {
            Bytes block = content.readRange(offset, Math.min(size, offset + START_BYTES));
            for (int index = 0; index < block.length(); index++) {
                if (block.array()[block.offset() + index] != 0) {
                    return content.readRange(offset + index, Math.min(size, offset + index + START_BYTES));
                }
            }
        }
        return Bytes.EMPTY;
    }
}

package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The first entries that an {@code append} has submitted, as sealed for the log. A digest cannot tell whether an
 * unterminated line is the start of a submitted one. Each line of the file has an ordinal and base64; it is not synced.
 */
record InputSample(Path file) {
    private static final int MAX_BYTES = 64 * 1024;

    void appendEntries(List<EntryPrefetcher.Prefetched> entries) throws IOException {
        long remainingBytes = MAX_BYTES - (Files.exists(file) ? Files.size(file) : 0);
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < entries.size() && text.length() < remainingBytes; i++) {
            text.append(entries.get(i).ordinal() + " "
                    + entries.get(i).entry().data().toBase64() + "\n");
        }
        if (!text.isEmpty()) {
            Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
    }

    /** Returns null if the sample lacks that entry. A crash may have damaged it, so the caller checks its digest. */
    @Nullable
    Bytes findData(long ordinal) throws IOException {
        String prefix = ordinal + " ";
        return !Files.exists(file)
                ? null
                : Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
                        .filter(line -> line.startsWith(prefix))
                        .map(line -> Bytes.fromBase64(line.substring(prefix.length())))
                        .findFirst()
                        .orElse(null);
    }
}

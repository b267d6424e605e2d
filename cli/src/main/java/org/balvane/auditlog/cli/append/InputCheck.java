package org.balvane.auditlog.cli.append;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.cli.client.LineReader;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/** Rejects a file with an oversized or malformed record before any of it is appended. */
final class InputCheck {
    /** An oversized line covers at least one whole aligned block of this length. */
    private static final int BLOCK_BYTES = Limits.MAX_ENTRY_BYTES / 2;

    private InputCheck() {}

    static void checkRecords(Path file, RecordFormat format) throws IOException {
        boolean isFirstRecordSufficient = format == RecordFormat.LINES && hasNewlineInEachBlock(file);
        try (InputStream input = Files.newInputStream(file)) {
            LineReader lines = new LineReader(input, file.toString(), format);
            while (lines.readLine() != null && !isFirstRecordSufficient) {}
        } catch (FormatException e) {
            throw new FormatException(e.getMessage() + "; nothing was appended", e);
        }
    }

    /** Reads each block only up to its first newline, which is a small part of a file of short lines. */
    private static boolean hasNewlineInEachBlock(Path file) throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file), 4096)) {
            for (long blockCount = Files.size(file) / BLOCK_BYTES; blockCount > 0; blockCount--) {
                int remainingBytes = BLOCK_BYTES - 1;
                while (input.read() != '\n') {
                    if (remainingBytes-- == 0) {
                        return false;
                    }
                }
                input.skipNBytes(remainingBytes);
            }
        }
        return true;
    }
}

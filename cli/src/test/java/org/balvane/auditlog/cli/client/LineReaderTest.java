package org.balvane.auditlog.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LineReaderTest {
    private static final String LONGEST_LINE = "x".repeat(Limits.MAX_ENTRY_BYTES);

    /** Reads {@code text} from a stream that yields at most {@code readLength} bytes per call. */
    private static List<String> readLines(String text, int readLength) throws IOException {
        InputStream input = new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) {
                return super.read(buffer, offset, Math.min(length, readLength));
            }
        };
        LineReader reader = new LineReader(input, "input");
        List<String> lines = new ArrayList<>();
        for (Bytes line = reader.readLine(); line != null; line = reader.readLine()) {
            lines.add(line.toUtf8());
        }
        return lines;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, Integer.MAX_VALUE})
    void onlyLineEndsAndTheLeadingMarkAreRemoved(int readLength) throws IOException {
        assertThat(readLines("\uFEFFa\r\n\r\n\n b\rc \n\uFEFFd\nlast", readLength))
                .containsExactly("a", " b\rc ", "\uFEFFd", "last");
        assertThat(readLines("", readLength)).isEmpty();
        assertThat(readLines("\uFEFF", readLength)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, Limits.MAX_ENTRY_BYTES})
    void carriageReturnLineEndsAreRefused(int lineCount) {
        assertThatThrownBy(() -> readLines("record\r".repeat(lineCount), 4096))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("no line feed; expected LF or CRLF");
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, Integer.MAX_VALUE})
    void linesAtTheLimitAreAccepted(int readLength) throws IOException {
        assertThat(readLines("\uFEFF" + (LONGEST_LINE + "\r\n").repeat(4) + LONGEST_LINE, readLength))
                .isEqualTo(Collections.nCopies(5, LONGEST_LINE));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 4 * Limits.MAX_ENTRY_BYTES})
    void oversizedLineIsNamed(int excessLength) {
        assertThatThrownBy(() -> readLines("a\n\n" + LONGEST_LINE + "x".repeat(excessLength) + "\nb", 4096))
                .isInstanceOf(FormatException.class)
                .hasMessageContainingAll("line 3", "262144");
    }

    @ParameterizedTest
    @ValueSource(chars = {',', ';', '\t'})
    void quotedCsvFieldSpansLinesAfterAnySeparator(char separator) throws IOException {
        String record = "a,\"b\nc\",d".replace(',', separator);
        InputStream input = new ByteArrayInputStream((record + "\n").getBytes(StandardCharsets.UTF_8));

        assertThat(new LineReader(input, "input", RecordFormat.CSV).readLine()).isEqualTo(Bytes.fromUtf8(record));
    }
}

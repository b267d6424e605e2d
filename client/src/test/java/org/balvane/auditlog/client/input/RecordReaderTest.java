package org.balvane.auditlog.client.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Samples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordReaderTest {
    @Test
    void removesOnlyTerminatorsEmptyLinesAndTheLeadingByteOrderMark() throws IOException {
        List<InputRecord> records = readAll("\ufeffa\r\n\r\n\n b\rc \n\ufeffd", RecordFormat.LINES, 1);

        assertThat(records)
                .extracting(record -> record.requireData().toUtf8())
                .containsExactly("a", " b\rc ", "\ufeffd");
        assertThat(records).extracting(InputRecord::line).containsExactly(1L, 4L, 5L);
        assertThat(records).extracting(InputRecord::offset).containsExactly(3L, 9L, 15L);
    }

    @Property(tries = 30)
    void keepsMultiLineCsvRecordsWhateverTheReadSize(@ForAll @IntRange(min = 1, max = 20) int readSize)
            throws IOException {
        List<InputRecord> records = readAll("\ufeff\"a\r\n\"\"b\"\"\n\n\",1\r\nx\"y,2\n", RecordFormat.CSV, readSize);

        assertThat(records)
                .extracting(record -> record.requireData().toUtf8())
                .containsExactly("\"a\r\n\"\"b\"\"\n\n\",1", "x\"y,2");
        assertThat(records.getLast().line()).isEqualTo(5);
    }

    @Test
    void splitsTheCsvlogSampleIntoItsRecords() throws IOException {
        String text = Files.readString(Samples.requirePath("pgaudit/pg15.csvlog.csv"));

        List<InputRecord> records = readAll(text, RecordFormat.CSV, 4096);

        assertThat(records).hasSize(22);
        assertThat(records.stream()
                        .map(record -> record.requireData().toUtf8() + "\n")
                        .collect(Collectors.joining()))
                .isEqualTo(text);
    }

    @Test
    void continuesAfterATruncatedCsvRecord() throws IOException {
        List<InputRecord> records = readAll("1,\"cut\n2,\"b\"\n3,\"c\"\n4,\"open", RecordFormat.CSV, 4096);

        assertThatThrownBy(records.get(0)::requireData).hasMessageStartingWith("line 1: a closing CSV quote");
        assertThat(records.get(1).requireData().toUtf8()).isEqualTo("3,\"c\"");
        assertThatThrownBy(records.get(2)::requireData).hasMessage("line 4: a quoted CSV field has no closing quote");
    }

    @Test
    void rejectsCsvWhoseLinesEndInCarriageReturnsAlone() throws IOException {
        assertThatThrownBy(readAll("1,a\r2,b\r", RecordFormat.CSV, 4096).getFirst()::requireData)
                .hasMessageContaining("line 1: a carriage return");
    }

    @ParameterizedTest
    @ValueSource(ints = {262145, 524287, 524288, 3000000})
    void reportsAnOversizeRecordAndContinues(int length) throws IOException {
        String largest = "y".repeat(Limits.MAX_ENTRY_BYTES);

        List<InputRecord> records = readAll("x".repeat(length) + "\r\n" + largest + "\r\n", RecordFormat.LINES, 70000);

        assertThatThrownBy(records.getFirst()::requireData)
                .hasMessageContaining("line 1: the record has " + length + " bytes")
                .hasMessageContaining("262144");
        assertThat(records.getLast().requireData().toUtf8()).isEqualTo(largest);
        assertThat(records.getLast().offset()).isEqualTo(length + 2);
    }

    @ParameterizedTest
    @CsvSource({
        "fffe61000a00, UTF-16",
        "feff0061000a, UTF-16",
        "1f8b080a00, gzip",
        "504b03040a00, ZIP",
        "502a4d18040a, zstd",
        "fd377a585a000a, xz",
        "425a68393141592653590a, bzip2",
        "04224d180a, LZ4",
        "0000feff0000000a, UTF-32",
        "180432040a00, UTF-16"
    })
    void splitsNeitherUtf16NorAnArchive(String hex, String expectedName) throws IOException {
        byte[] content = HexFormat.of().parseHex(hex);

        for (RecordFormat format : List.of(RecordFormat.LINES, RecordFormat.CSV)) {
            InputRecord first = new RecordReader(new ByteArrayInputStream(content), format).readNext();
            assertThatThrownBy(first::requireData).hasMessageContainingAll("line 1", expectedName);
        }
        InputRecord whole = new RecordReader(new ByteArrayInputStream(content), RecordFormat.WHOLE).readNext();
        assertThat(whole.requireData().toByteArray()).isEqualTo(content);
    }

    private static List<InputRecord> readAll(String text, RecordFormat format, int readSize) throws IOException {
        InputStream input = new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)) {
            @Override
            public synchronized int read(byte[] array, int offset, int length) {
                return super.read(array, offset, Math.min(length, readSize));
            }
        };
        RecordReader reader = new RecordReader(input, format);
        List<InputRecord> records = new ArrayList<>();
        for (InputRecord record = reader.readNext(); record != null; record = reader.readNext()) {
            records.add(record);
        }
        return records;
    }
}

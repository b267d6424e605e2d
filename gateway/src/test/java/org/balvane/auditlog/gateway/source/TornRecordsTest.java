package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is split where its records start, and nowhere else. */
final class TornRecordsTest {
    @TempDir
    private Path directory;

    @Test
    void separatesACsvRecordWithNewlinesFromOneTornAtAnyByte() throws IOException {
        String record =
                "2027-01-09 10:00:00.123 UTC,\"ann\",\"db\",12,\"[local]\",6a.c,1,\"a \"\"b\nc\n\nd\"\",e\n\",,\"psql\",0";
        for (int length = 1; length <= record.length(); length++) {
            String torn = record.substring(0, length);

            assertThat(splitFile(torn + record + "\n" + record + "\n", LogFormat.CSVLOG))
                    .containsExactly(torn, record, record);
        }
    }

    @Test
    void separatesAJsonRecordFromOneTornAtAnyByte() throws IOException {
        String record = "{\"time\":1,\"text\":\"a\\\"}\\\\\",\"list\":[{\"time\":2},true],\"user\":\"Müller\"}";
        for (int length = 1; length <= record.length(); length++) {
            String torn = record.substring(0, length);

            assertThat(splitFile(torn + record + "\n", LogFormat.JSONLOG)).containsExactly(torn, record);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"user\":\"Müller\",\"event\":{\"timestamp\":\"1\"}}",
                "{\"denied\":{\"timestamp\":\"1\"}",
                "INFO {\"timestamp\":\"1\"}"
            })
    void keepsANestedObjectInItsMalformedRecord(String record) throws IOException {
        assertThat(splitFile(record + "\n", LogFormat.JSONLOG)).containsExactly(record);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
    void refusesAWideEncodingButNoHole(String encoding) throws IOException {
        SourceDirectory source = new SourceDirectory(
                directory.resolve("gateway.toml"), new FileSource("test", ".", "*.log", LogFormat.LINES));
        Files.writeString(directory.resolve("hole.log"), "\0".repeat(100) + "text\n" + "\0".repeat(100));
        assertThat(source.checkFiles()).isOne();

        Files.writeString(directory.resolve("wide.log"), "first\r\nsecond\r\n", Charset.forName(encoding));

        assertThatThrownBy(source::checkFiles).hasMessageContainingAll("wide.log", "UTF-16 or UTF-32");
    }

    private List<String> splitFile(String text, LogFormat format) throws IOException {
        Path file = Files.writeString(directory.resolve("a.log"), text, StandardCharsets.ISO_8859_1);
        List<String> parts = new ArrayList<>();
        try (FileContent content =
                new FileContent(Objects.requireNonNull(SourceDirectory.findListing(file, false, 0)), format)) {
            RecordReader reader = content.openRecords(0, 1, text.length());
            for (InputRecord record; (record = reader.readTerminated()) != null; ) {
                boolean isMalformed = format == LogFormat.JSONLOG || record.problem() != null;
                for (Bytes part :
                        TornRecords.splitAtRecordStarts(Objects.requireNonNull(record.data()), format, isMalformed)) {
                    parts.add(new String(part.toByteArray(), StandardCharsets.ISO_8859_1));
                }
            }
        }
        return parts;
    }
}

package org.balvane.auditlog.cli.append;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.format.Limits;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class InputCheckTest {
    @ParameterizedTest
    @CsvSource({"2, ''", "131071, b", "131072, ''", "131073, ''", "131073, b", "393217, b"})
    void findsAnOversizedLineAtAnyOffset(int offset, String lastLine, @TempDir Path directory) throws IOException {
        String head = "a" + "\n".repeat(offset - 1) + "x".repeat(Limits.MAX_ENTRY_BYTES);
        String tail = lastLine.isEmpty() ? "" : "\n" + lastLine;
        Path valid = Files.writeString(directory.resolve("valid"), head + tail);
        Path oversized = Files.writeString(directory.resolve("oversized"), head + "x" + tail);

        assertThatCode(() -> InputCheck.checkRecords(valid, RecordFormat.LINES)).doesNotThrowAnyException();
        assertThatThrownBy(() -> InputCheck.checkRecords(oversized, RecordFormat.LINES))
                .hasMessageContainingAll("line " + offset + ":", "nothing was appended");
    }
}

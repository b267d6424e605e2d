package org.balvane.auditlog.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.balvane.auditlog.format.FormatException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class ScheduleTest {
    static final Path SCHEDULE_DIRECTORY = Path.of(System.getProperty("auditlog.root"), "testkit", "schedules");

    static Stream<Path> listSchedules() throws IOException {
        try (Stream<Path> files = Files.list(SCHEDULE_DIRECTORY)) {
            return files.toList().stream();
        }
    }

    @ParameterizedTest
    @MethodSource("listSchedules")
    void everyScheduleParses(Path file) throws IOException {
        assertThat(Schedule.read(file, 7, null).steps).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            explode all | unknown step
            kill | the line ends early
            kill 7 | member is 7
            kill nobody | nobody
            kill all now | unexpected word 'now'
            kill followers:many | count is 'many'
            wait 5 | expected a duration
            await 5s happy all | unknown condition
            expect-no-election | requires an earlier 'mark'
            tcp-flow 0 | the line ends early
            lie leader fib | unknown lie
            """)
    void mistakeIsReportedWithItsLine(String line, String message, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("schedule.txt"), "members 7\n" + line);
        assertThatThrownBy(() -> Schedule.read(file, null, null))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("line 2")
                .hasMessageContaining(message);
    }
}

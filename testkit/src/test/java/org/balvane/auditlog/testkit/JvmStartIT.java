package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever the JVM prints or refuses, standard output holds only results, and the exit code is not that of a failed verification. */
final class JvmStartIT {
    @ParameterizedTest
    @CsvSource({
        "verify, JAVA_TOOL_OPTIONS, -XX:+UseG1GC, 0",
        "status, JAVA_TOOL_OPTIONS, -XX:+UseG1GC, 0",
        // The JVM warns that no tag set matches.
        "status, AUDITLOG_JAVA_OPTIONS, -Xlog:gc+jni+os:stderr, 0",
        "verify, JAVA_TOOL_OPTIONS, -Xmx16m, 2",
        "status, AUDITLOG_JAVA_OPTIONS, -XX:+NoSuchOption, 2"
    })
    void keepsTheJvmOutOfTheResult(String command, String variable, String options, int exitCode, @TempDir Path root)
            throws Exception {
        Path output = root.resolve("output");
        ProcessBuilder builder = Auditlog.createProcess(command, "--help")
                .redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put(variable, options);

        assertThat(builder.start().waitFor()).isEqualTo(exitCode);
        assertThat(Files.readString(output))
                .isEqualTo(exitCode == 0 ? Auditlog.runSuccessfully(command, "--help") : "");
    }
}

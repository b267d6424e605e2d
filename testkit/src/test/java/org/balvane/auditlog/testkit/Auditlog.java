package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs bin/auditlog as a user would, from outside the checkout. */
public final class Auditlog {
    private static final int TIMEOUT_MINUTES = 5;

    public record Result(int exitCode, String output, String errors) {
        /** Asserts the exit code, and that no stack trace was printed. */
        public Result expectExitCode(int expected) {
            assertThat(exitCode)
                    .as("exit code; output:%n%s%n%s", output, errors)
                    .isEqualTo(expected);
            assertThat(errors).doesNotContain("\tat ");
            return this;
        }
    }

    private Auditlog() {}

    /** Passes each of {@code arguments} as its {@code toString()}. */
    public static ProcessBuilder createProcess(Object... arguments) {
        return createProcessOf("auditlog", arguments);
    }

    private static ProcessBuilder createProcessOf(String programName, Object[] arguments) {
        Path program = Path.of(System.getProperty("auditlog.root"), "bin", programName);
        List<String> command = Stream.concat(Stream.of(program), Stream.of(arguments))
                .map(String::valueOf)
                .toList();
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(new File(System.getProperty("java.io.tmpdir")))
                .redirectInput(new File("/dev/null"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }

    public static Result run(Object... arguments) throws IOException, InterruptedException {
        return runProgram("auditlog", arguments);
    }

    public static Result runTestkit(Object... arguments) throws IOException, InterruptedException {
        return runProgram("testkit", arguments);
    }

    private static Result runProgram(String programName, Object[] arguments) throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile("auditlog-output", null);
        Path errorFile = Files.createTempFile("auditlog-errors", null);
        Process process = createProcessOf(programName, arguments)
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES))
                    .as("%s %s exits within %d minutes", programName, List.of(arguments), TIMEOUT_MINUTES)
                    .isTrue();
            return new Result(process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
        } finally {
            process.destroy();
            Files.delete(outputFile);
            Files.delete(errorFile);
        }
    }

    /** Runs a command that must succeed, and returns its standard output. */
    public static String runSuccessfully(Object... arguments) throws IOException, InterruptedException {
        return run(arguments).expectExitCode(0).output();
    }
}

package org.balvane.auditlog.testkit.faults.system;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs external programs, without a shell. An argument that is a list stands for its elements. */
public final class Programs {
    private Programs() {}

    /** Returns the directory of this checkout. */
    public static Path getRoot() {
        return Path.of(System.getProperty("auditlog.root"));
    }

    public static Path getAuditlog() {
        return getRoot().resolve("bin/auditlog");
    }

    public static List<String> createCommand(Object... arguments) {
        return Arrays.stream(arguments)
                .flatMap(argument -> argument instanceof List<?> list ? list.stream() : Stream.of(argument))
                .map(String::valueOf)
                .toList();
    }

    /** Starts a program whose output is appended to {@code logFile}. */
    public static Process startProgram(Path logFile, Object... arguments) throws IOException {
        return new ProcessBuilder(createCommand(arguments))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
    }

    public static String runAuditlog(Object... arguments) throws IOException {
        return runProgram(getAuditlog(), createCommand(arguments));
    }

    /** Returns the output of the program once it exits, and throws unless the exit code is 0. */
    public static String runProgram(Object... arguments) throws IOException {
        List<String> command = createCommand(arguments);
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        try {
            if (process.waitFor() != 0) {
                throw new IOException(String.join(" ", command) + " failed: " + output.strip());
            }
            return output;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for " + command.getFirst());
        }
    }
}

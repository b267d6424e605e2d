package org.balvane.auditlog.testkit.faults.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Starts other programs. */
final class Programs {
    static final Path ROOT = Path.of(System.getProperty("auditlog.root"));
    static final Path AUDITLOG = ROOT.resolve("bin/auditlog");

    private Programs() {}

    static String runAuditlog(Object... arguments) throws IOException, InterruptedException {
        return runProgram(List.of(AUDITLOG.toString()), arguments);
    }

    /** Returns the output, and throws unless the exit code is 0. */
    static String runProgram(List<String> prefix, Object... arguments) throws IOException, InterruptedException {
        ProcessBuilder builder = createBuilder(prefix, arguments);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(builder.command() + " exited with " + process.exitValue() + ": " + output);
        }
        return output;
    }

    /** Starts a program whose output is appended to {@code logFile}. */
    static Process startProgram(Path logFile, List<String> prefix, Object... arguments) throws IOException {
        return createBuilder(prefix, arguments)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
    }

    static List<String> extendCommand(List<String> prefix, Object... arguments) {
        return Stream.concat(prefix.stream(), Arrays.stream(arguments).map(String::valueOf))
                .toList();
    }

    /** Returns {@code prefix}, followed by java with the options that every process of the release in {@code root} has. */
    static List<String> getJavaCommand(List<String> prefix, Path root) {
        return extendCommand(
                prefix,
                Path.of(System.getProperty("java.home"), "bin/java"),
                "@" + root.resolve("conf/common.jvm.options"));
    }

    private static ProcessBuilder createBuilder(List<String> prefix, Object... arguments) {
        return new ProcessBuilder(extendCommand(prefix, arguments)).redirectErrorStream(true);
    }
}

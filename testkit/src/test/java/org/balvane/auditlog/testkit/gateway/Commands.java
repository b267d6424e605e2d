package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs outside programs. */
final class Commands {
    private Commands() {}

    /** Returns the standard output and error of {@code command}, which must exit with code 0. */
    static String runSuccessfully(Path directory, String... command) throws IOException, InterruptedException {
        Path outputFile = Files.createTempFile("auditlog-command", null);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        int exitCode = builder.start().waitFor();
        String output = Files.readString(outputFile);
        Files.delete(outputFile);
        assertThat(exitCode).as("%s printed:%n%s", List.of(command), output).isZero();
        return output;
    }
}

package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs a program in {@code format/src/test/go}. The test is skipped without Debian's golang-golang-x-mod-dev. */
public final class GoProgram {
    private static final Path GOPATH = Path.of("/usr/share/gocode");

    private GoProgram() {}

    /** Returns the verdicts that the program prints, one a line. */
    public static List<Boolean> collectVerdicts(String sourceName, Path... arguments)
            throws IOException, InterruptedException {
        ExternalPrograms.requireCondition(
                ExternalPrograms.isOnPath("go") && Files.isDirectory(GOPATH.resolve("src/golang.org/x/mod")),
                "install golang-go and golang-golang-x-mod-dev");
        Path source = Path.of(System.getProperty("auditlog.root"), "format/src/test/go", sourceName);
        ProcessBuilder builder = new ProcessBuilder("go", "run", source.toString()).redirectErrorStream(true);
        for (Path argument : arguments) {
            builder.command().add(argument.toString());
        }
        builder.environment().put("GO111MODULE", "off");
        builder.environment().put("GOPATH", GOPATH.toString());
        builder.environment()
                .put("GOCACHE", Path.of("target/go-cache").toAbsolutePath().toString());
        Process process = builder.start();
        String output = Bytes.wrap(process.getInputStream().readAllBytes()).toUtf8();
        assertThat(process.waitFor()).as(output).isZero();
        return output.lines().map(Boolean::parseBoolean).toList();
    }
}

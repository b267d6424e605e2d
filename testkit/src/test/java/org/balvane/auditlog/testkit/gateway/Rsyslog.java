package org.balvane.auditlog.testkit.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.ExternalPrograms;

/** A real rsyslogd that forwards the lines of a file to a gateway, with the settings of docs/sources.md. */
final class Rsyslog implements AutoCloseable {
    private static final Path PROGRAM = Path.of("/usr/sbin/rsyslogd");

    private final Path directory;
    private final Process process;

    Rsyslog(Path directory, GatewayProcess gateway, Path credentials) throws IOException {
        this.directory = directory;
        try (Stream<Path> libraries = Files.list(Path.of("/usr/lib"))) {
            ExternalPrograms.requireCondition(
                    Files.isExecutable(PROGRAM)
                            && libraries.anyMatch(library -> Files.exists(library.resolve("rsyslog/omrelp.so"))),
                    "rsyslogd with RELP is missing (Debian: apt install rsyslog rsyslog-relp)");
        }
        Files.writeString(
                directory.resolve("rsyslog.conf"),
                Documentation.readCodeBlock("sources.md", "omrelp")
                                .replace("/var/spool/rsyslog", directory.toString())
                                .replace(
                                        "/etc/rsyslog.d/authority.crt",
                                        gateway.getFile("authority.crt").toString())
                                .replace("/etc/rsyslog.d/sender.pem", credentials.toString())
                                .replace(
                                        "target=\"gateway.example.org\" port=\"6514\"",
                                        "target=\"127.0.0.1\" port=\""
                                                + gateway.readSettings()
                                                        .syslog()
                                                        .port() + "\"")
                                .replace("gateway.example.org", "localhost")
                        + "module(load=\"imfile\")\ninput(type=\"imfile\" file=\"" + directory.resolve("input")
                        + "\" tag=\"ehr\")\n");
        process = new ProcessBuilder(
                        PROGRAM.toString(),
                        "-n",
                        "-iNONE",
                        "-f",
                        directory.resolve("rsyslog.conf").toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("rsyslog.log").toFile()))
                .start();
    }

    void sendMessages(List<String> messages) throws IOException {
        Files.writeString(
                directory.resolve("input"),
                String.join("\n", messages) + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }

    @Override
    public void close() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }
}

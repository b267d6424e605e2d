package org.balvane.auditlog.testkit.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.format.ExternalPrograms;

/** A real rsyslogd that forwards the lines of a file to a gateway. */
final class Rsyslog implements AutoCloseable {
    private static final Path PROGRAM = Path.of("/usr/sbin/rsyslogd");

    private final Path directory;
    private final Process process;

    /** Uses the recipe that a release ships. */
    static Rsyslog startRelp(Path directory, GatewayProcess gateway, Path credentials) throws IOException {
        ExternalPrograms.requireCondition(Files.isExecutable(Path.of("/usr/bin/python3")), "needs /usr/bin/python3");
        return new Rsyslog(
                directory,
                gateway,
                credentials,
                "omprog.so",
                Files.readString(Path.of(System.getProperty("auditlog.root"), "deploy/rsyslog/auditlog.conf")));
    }

    /** Uses rsyslog's own RELP action with ids, as earlier releases documented it. */
    static Rsyslog startBuiltinRelp(Path directory, GatewayProcess gateway, Path credentials) throws IOException {
        return new Rsyslog(directory, gateway, credentials, "omrelp.so", """
                global(workDirectory="/var/spool/rsyslog")
                module(load="omrelp" tls.tlslib="openssl")
                set $.id = $uuid;
                template(name="auditlog" type="string" string="id=%$.id% <%PRI%>1 %msg%")
                action(type="omrelp" target="gateway.example.org" port="6514" template="auditlog" tls="on"
                       tls.caCert="/etc/rsyslog.d/authority.crt" tls.myCert="/etc/rsyslog.d/sender.pem"
                       tls.myPrivKey="/etc/rsyslog.d/sender.pem" tls.authMode="name"
                       tls.permittedPeer="gateway.example.org" queue.type="LinkedList" action.resumeRetryCount="-1")
                """);
    }

    /** Sends RFC 5425, without acknowledgements. */
    static Rsyslog startPlain(Path directory, GatewayProcess gateway, Path credentials) throws IOException {
        return new Rsyslog(directory, gateway, credentials, "lmnsd_ossl.so", """
                global(workDirectory="/var/spool/rsyslog" DefaultNetstreamDriverCAFile="/etc/rsyslog.d/authority.crt"
                       DefaultNetstreamDriverCertFile="/etc/rsyslog.d/sender.pem"
                       DefaultNetstreamDriverKeyFile="/etc/rsyslog.d/sender.pem")
                action(type="omfwd" target="gateway.example.org" port="6514" protocol="tcp" TCP_Framing="octet-counted"
                       template="RSYSLOG_SyslogProtocol23Format" StreamDriver="ossl" StreamDriverMode="1"
                       StreamDriverAuthMode="x509/name" StreamDriverPermittedPeers="gateway.example.org"
                       queue.type="LinkedList" action.resumeRetryCount="-1" action.resumeInterval="1")
                """);
    }

    private Rsyslog(Path directory, GatewayProcess gateway, Path credentials, String module, String settings)
            throws IOException {
        this.directory = Files.createDirectories(directory);
        try (Stream<Path> libraries = Files.list(Path.of("/usr/lib"))) {
            ExternalPrograms.requireCondition(
                    Files.isExecutable(PROGRAM)
                            && libraries.anyMatch(library -> Files.exists(library.resolve("rsyslog/" + module))),
                    "rsyslogd with " + module + " is missing (Debian: apt install rsyslog-relp rsyslog-openssl)");
        }
        Files.writeString(
                directory.resolve("rsyslog.conf"),
                settings.replace(
                                        "6514",
                                        String.valueOf(
                                                gateway.readSettings().syslog().port()))
                                .replace("/var/spool/rsyslog", directory.toString())
                                .replace(
                                        "/etc/rsyslog.d/authority.crt",
                                        gateway.getFile("authority.crt").toString())
                                .replace("/etc/rsyslog.d/sender.pem", credentials.toString())
                                .replace("target=\"gateway.example.org\"", "target=\"127.0.0.1\"")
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

    /** Returns whether the documented settings have written {@code message} to their spool. */
    boolean hasSpooled(String message) throws IOException {
        for (Path segment : listSegments()) {
            try {
                if (Files.readString(segment).contains(message)) {
                    return true;
                }
            } catch (NoSuchFileException _) {
                // It was acknowledged since the listing.
            }
        }
        return false;
    }

    /** Returns the time in the syslog header of the spooled {@code message}, which is when rsyslog read it. */
    Instant readSpooledTime(String message) throws IOException {
        for (Path segment : listSegments()) {
            for (String line : Files.readAllLines(segment)) {
                if (line.contains(message)) {
                    return OffsetDateTime.parse(line.split(" ", -1)[2]).toInstant();
                }
            }
        }
        throw new AssertionError("the spool lacks " + message);
    }

    List<Path> listSegments() throws IOException {
        Path spool = directory.resolve("auditlog");
        if (Files.notExists(spool)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(spool)) {
            return files.filter(file -> file.toString().endsWith(".segment")).toList();
        }
    }

    /** Signals every process, as the logrotate hook of a systemd unit does. */
    void sendHangup() throws IOException, InterruptedException {
        String ids = Stream.concat(Stream.of(process.toHandle()), process.descendants())
                .map(handle -> String.valueOf(handle.pid()))
                .collect(Collectors.joining(" "));
        Commands.runSuccessfully(directory, "sh", "-c", "kill -HUP " + ids);
    }

    void terminate() throws InterruptedException {
        process.destroy();
        process.waitFor();
    }

    @Override
    public void close() throws InterruptedException {
        List<ProcessHandle> children = process.descendants().toList();
        process.destroyForcibly().waitFor();
        for (ProcessHandle child : children) {
            child.destroyForcibly();
            // An orphan stays a zombie if PID 1 does not reap it.
            var _ = child.onExit()
                    .completeOnTimeout(child, 10, TimeUnit.SECONDS)
                    .join();
        }
    }
}

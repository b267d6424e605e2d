package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.balvane.auditlog.testkit.gateway.GatewaySourcesIT.connectSyslog;
import static org.balvane.auditlog.testkit.gateway.GatewaySourcesIT.expectRefusal;
import static org.balvane.auditlog.testkit.gateway.GatewaySourcesIT.frame;
import static org.balvane.auditlog.testkit.gateway.GatewaySourcesIT.openRelp;
import static org.balvane.auditlog.testkit.gateway.GatewaySourcesIT.sendRelp;
import static org.balvane.auditlog.testkit.gateway.GatewaySourcesIT.startTls;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The periods and causes of the syslog listener's gap entries, and its handshakes. */
class SyslogGapsIT {
    private static final String PROBLEM_GAUGE = "source_lasting_problems{source=\"syslog\"}";
    private static final byte[] TLS_RECORD_HEADER = {0x16, 3, 1, 0x3f, 0};

    @TempDir
    static Path root;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void coversAPlainConnectionFromItsStartUntilItsSenderReconnects() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0).start();
                SSLSocket socket = connectSyslog(gateway, issueSender(gateway, 1, 1))) {
            long connectedMillis = System.currentTimeMillis();
            socket.getOutputStream().write(frame("<13>first"));
            gateway.expectEntries("CN=client-1,O=gateway", List.of("<13>first"));
            gateway.kill();
            gateway.start();

            assertThatThrownBy(() -> socket.getOutputStream().write(frame("<13>second")))
                    .isInstanceOf(IOException.class);
            waitUntilCovered(gateway, "not_watching", connectedMillis);
            long idleMillis = System.currentTimeMillis();
            sendMessage(gateway, 1);
            waitUntilCovered(gateway, "not_watching", idleMillis);
        }
    }

    /** Only a privileged process can make its socket vanish without a reset, so this reads the kernel's timer. */
    @Test
    void probesAnIdlePlainConnectionWithinAMinute() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0).start();
                SSLSocket socket = connectSyslog(gateway, issueSender(gateway, 40, 1))) {
            socket.getOutputStream().write(frame("<13>idle"));
            gateway.expectEntries("CN=client-40,O=gateway", List.of("<13>idle"));
            // The columns are both addresses, the state, the queues, and the timer's type (2) and remaining 1/100 s.
            Pattern row = Pattern.compile(
                    ":%04X \\w+:%04X 01 \\S+ 02:(\\w+)".formatted(socket.getPort(), socket.getLocalPort()));
            Matcher timer = row.matcher("");
            GatewayProcess.waitUntil(
                    "the keepalive timer",
                    () -> timer.reset(Files.readString(Path.of("/proc/net/tcp"))
                                    + Files.readString(Path.of("/proc/net/tcp6")))
                            .find());

            assertThat(Long.parseLong(timer.group(1), 16)).isLessThanOrEqualTo(6000);
            socket.shutdownOutput();
            assertThat(socket.getInputStream().read()).isNegative();
        }
    }

    @Test
    void coversARelpSessionOnlyIfAnotherProcessReplacesIt() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1).start()) {
            Path credentials = issueSender(gateway, 2, 1);
            long connectedMillis;
            try (SSLSocket socket = openRelp(gateway, credentials)) {
                connectedMillis = System.currentTimeMillis();
                sendRelp(socket, "syslog", "process= id=1 <13>a", "process=A id=2 <13>b");
            }
            try (SSLSocket socket = openRelp(gateway, credentials)) {
                sendRelp(socket, "syslog", "process=A id=2 <13>b");
                gateway.kill();
            }
            try (SSLSocket socket = openRelp(gateway.start(), credentials)) {
                sendRelp(socket, "syslog", "process=A id=3 <13>c");
                gateway.kill();
            }
            gateway.start().expectEntries("CN=client-2,O=gateway", List.of("<13>a", "<13>b", "<13>c"));
            assertThat(gateway.readGapCauses("syslog")).doesNotContain("connection_broken");

            try (SSLSocket socket = openRelp(gateway, credentials)) {
                sendRelp(socket, "syslog", "process=B id=1 <13>a");
            }

            waitUntilCovered(gateway, "connection_broken", connectedMillis);
            assertThat(gateway.readOwnEntries("CN=client-2,O=gateway")).hasSize(3);
        }
    }

    @Test
    void appendsOneGapEntryForARepeatedLossReport() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3).start()) {
            for (String report : List.of("1000 first", "1000 first", "1000 second")) {
                try (SSLSocket socket = openRelp(gateway, issueSender(gateway, 41, 1))) {
                    sendRelp(socket, "crash", report);
                    sendRelp(socket, "close", "");
                }
            }

            assertThat(gateway.readOwnEntries("auditlog:gap"))
                    .filteredOn(gap -> gap.contains("\"from_millis\":1000,"))
                    .hasSize(2);
        }
    }

    @Test
    void refusesPlainSyslogByDefaultWithAGapEntryAndTakesRelp() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1)) {
            String settings = Files.readString(gateway.getSettingsFile());
            Files.writeString(gateway.getSettingsFile(), settings.replace("allow_plain = true", ""));
            gateway.start();
            Files.writeString(gateway.getSettingsFile(), settings);
            try (SSLSocket socket = connectSyslog(gateway, issueSender(gateway, 42, 1))) {
                long connectedMillis = System.currentTimeMillis();
                socket.getOutputStream().write(frame("<13>plain"));

                waitUntilCovered(gateway, "sender_refused", connectedMillis);
                GatewayProcess.waitUntil("the problem", () -> gateway.readMetric(PROBLEM_GAUGE) == 1);
                assertThat(gateway.runCheck().expectExitCode(2).output()).contains("syslog.allow_plain");
            }

            try (SSLSocket socket = openRelp(gateway, issueSender(gateway, 42, 1))) {
                sendRelp(socket, "syslog", "process=A id=1 <13>acknowledged");
                sendRelp(socket, "close", "");
            }
            assertThat(gateway.readOwnEntries("CN=client-42,O=gateway")).containsExactly("<13>acknowledged");
        }
    }

    @Test
    void endsASilentRelpSessionAndCoversItIfAnotherProcessReplacesIt() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0).start();
                SSLSocket silent = openRelp(gateway, issueSender(gateway, 8, 1))) {
            long connectedMillis = System.currentTimeMillis();
            sendRelp(silent, "syslog", "process=A id=1 <13>a");
            silent.setSoTimeout(120_000);

            assertThat(silent.getInputStream().read()).isNegative();
            try (SSLSocket socket = openRelp(gateway, issueSender(gateway, 8, 1))) {
                sendRelp(socket, "syslog", "process=B id=2 <13>b");
            }

            waitUntilCovered(gateway, "connection_broken", connectedMillis);
        }
    }

    @Test
    void keepsARefusalThroughAnotherSendersSuccessAndItsPeriodThroughARestart() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2).start()) {
            Path untrusted = root.resolve("untrusted.pem");
            CertificateAuthority.create("gateway").issueClient(3).write(untrusted);
            expectRefusal(gateway, untrusted);
            GatewayProcess.waitUntil("the problem", () -> gateway.readMetric(PROBLEM_GAUGE) == 1);
            long untrustedMillis = System.currentTimeMillis();
            sendMessage(gateway, 3);
            gateway.expectEntries("CN=client-3,O=gateway", List.of("<13>message"));
            expectRefusal(gateway, issueSender(gateway, 4, -1));
            GatewayProcess.waitUntil(
                    "the refusal", () -> gateway.readLog().contains("invalid certificate of CN=client-4"));
            GatewayProcess.waitUntil("both problems", () -> gateway.readMetric(PROBLEM_GAUGE) == 2);
            waitUntilCovered(gateway, "sender_refused", untrustedMillis);

            long expiredMillis = System.currentTimeMillis();
            expectRefusal(gateway, issueSender(gateway, 4, -1));
            gateway.terminate();

            waitUntilCovered(gateway.start(), "sender_refused", expiredMillis);
        }
    }

    @Test
    void aHostOutsideTheSenderNetworksCausesAGapEntryOnlyWithACertifiedSubject() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1)) {
            String settings = Files.readString(gateway.getSettingsFile());
            Files.writeString(
                    gateway.getSettingsFile(),
                    settings.replace("allow_plain = true", "sender_networks = ['192.0.2.0/24', '2001:db8::1']"));
            gateway.start();
            Files.writeString(gateway.getSettingsFile(), settings);
            Path untrusted = root.resolve("scanner.pem");
            CertificateAuthority.create("gateway").issueClient(50).write(untrusted);
            expectRefusal(gateway, untrusted);
            GatewayProcess.waitUntil("the problem", () -> gateway.readMetric(PROBLEM_GAUGE) == 1);
            expectRefusal(gateway, issueSender(gateway, 51, -1));

            GatewayProcess.waitUntil("the gap entry", () -> gateway.readLog().contains("a connection of CN=client-51"));
            assertThat(gateway.readLog()).doesNotContain("a connection of a sender");
        }
    }

    @Test
    void coversWhatASenderWritesAfterAHandshakeThatOnlyItHasCompleted() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3).start()) {
            long sentMillis;
            try (Socket transport =
                    new HelloOnlySocket(gateway.readSettings().syslog().port())) {
                startTls(gateway, issueSender(gateway, 5, 1), transport, "TLSv1.3")
                        .getOutputStream()
                        .write(frame("<13>lost"));
                sentMillis = System.currentTimeMillis();
            }

            waitUntilCovered(gateway, "connection_broken", sentMillis);
        }
    }

    @Test
    void servesASenderAndEndsSlowHandshakesThatHoldEverySlot() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3).start()) {
            for (int i = 0; i < 2048; i++) {
                sockets.add(new Socket(
                        InetAddress.getLoopbackAddress(),
                        gateway.readSettings().syslog().port()));
                sockets.getLast().getOutputStream().write(TLS_RECORD_HEADER);
            }
            sendMessage(gateway, 6);

            assertThatThrownBy(() -> GatewayProcess.waitUntil("the handshake's deadline", () -> {
                        sockets.getLast().getOutputStream().write(1);
                        return false;
                    }))
                    .isInstanceOf(IOException.class);
            gateway.expectEntries("CN=client-6,O=gateway", List.of("<13>message"));
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void neverPresentsAnExpiredCertificate() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0)) {
            Path file = gateway.getFile("gateway.pem");
            byte[] original = Files.readAllBytes(file);
            CertificateAuthority.read(gateway.getFile("authority.pem"))
                    .withValidity(Duration.ofDays(-1))
                    .issueServer(List.of("localhost"))
                    .write(file);
            try {
                gateway.start();

                assertThatThrownBy(() -> connectSyslog(gateway, gateway.getFile("sender.pem")))
                        .isInstanceOf(IOException.class)
                        .hasMessageNotContaining("PKIX");
                GatewayProcess.waitUntil("the problem", () -> gateway.readMetric(PROBLEM_GAUGE) == 1);
            } finally {
                Files.write(file, original);
            }
            GatewayProcess.waitUntil("no problem", () -> gateway.readMetric(PROBLEM_GAUGE) == 0);

            // rsyslog rejects a certificate in this way.
            try (Socket transport = new Socket(
                    InetAddress.getLoopbackAddress(),
                    gateway.readSettings().syslog().port())) {
                startTls(gateway, issueSender(gateway, 7, 1), transport, "TLSv1.2");
            }
            GatewayProcess.waitUntil("the aborting sender", () -> gateway.readMetric(PROBLEM_GAUGE) == 1);
        }
    }

    static void waitUntilCovered(GatewayProcess gateway, String cause, long timeMillis) throws Exception {
        GatewayProcess.waitUntil(
                "a " + cause + " gap entry that covers " + timeMillis,
                () -> gateway.readOwnEntries("auditlog:gap").stream()
                        .map(GatewayProcess.JSON::readTree)
                        .anyMatch(gap -> gap.get("cause").asString().equals(cause)
                                && gap.get("from_millis").asLong() <= timeMillis
                                && gap.get("to_millis").asLong() >= timeMillis));
    }

    private static void sendMessage(GatewayProcess gateway, int clientNumber) throws IOException {
        try (SSLSocket socket = connectSyslog(gateway, issueSender(gateway, clientNumber, 1))) {
            socket.getOutputStream().write(frame("<13>message"));
        }
    }

    @Test
    void revokedSenderLosesItsConnectionAndIsRefusedWhileOthersStay() throws Exception {
        Path revoked = Files.writeString(root.resolve("revoked.pem"), "# None yet\n");
        try (GatewayProcess gateway =
                new GatewayProcess(cluster, 3, "tls.revoked_sender_file = '" + revoked + "'").start()) {
            Path stolen = issueSender(gateway, 50, 1);
            try (SSLSocket open = openRelp(gateway, stolen);
                    SSLSocket other = openRelp(gateway, issueSender(gateway, 51, 1))) {
                sendRelp(open, "syslog", "process=A id=1 <13>before");

                byte[] serverCertificate = Files.readAllBytes(gateway.getFile("gateway.pem"));
                Files.writeString(gateway.getFile("gateway.pem"), "an unfinished renewal");
                Files.write(revoked, Files.readAllBytes(stolen));

                assertThat(catchThrowable(
                                () -> assertThat(open.getInputStream().read()).isNegative()))
                        .satisfiesAnyOf(
                                error -> assertThat(error).isNull(),
                                error -> assertThat(error).isInstanceOfAny(SSLException.class, SocketException.class));
                assertThatThrownBy(() -> openRelp(gateway, stolen))
                        .isInstanceOfAny(IOException.class, AssertionError.class);
                sendRelp(other, "syslog", "process=B id=1 <13>other");
                Files.write(gateway.getFile("gateway.pem"), serverCertificate);
            }
            gateway.expectEntries("CN=client-50,O=gateway", List.of("<13>before"));
            gateway.expectEntries("CN=client-51,O=gateway", List.of("<13>other"));
            GatewayProcess.waitUntil(
                    "the refusal is in the log",
                    () -> gateway.readGapCauses("syslog").contains("sender_refused"));
        }
    }

    private static Path issueSender(GatewayProcess gateway, int clientNumber, int validityDays) throws IOException {
        Path file = root.resolve("sender-" + clientNumber + ".pem");
        CertificateAuthority.read(gateway.getFile("authority.pem"))
                .withValidity(Duration.ofDays(validityDays))
                .issueClient(clientNumber)
                .write(file);
        return file;
    }

    /** Drops everything after its first write, which is the ClientHello. */
    private static final class HelloOnlySocket extends Socket {
        private boolean hasWritten;

        HelloOnlySocket(int port) throws IOException {
            super(InetAddress.getLoopbackAddress(), port);
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] array, int offset, int length) throws IOException {
                    if (!hasWritten) {
                        hasWritten = true;
                        out.write(array, offset, length);
                    }
                }
            };
        }
    }
}

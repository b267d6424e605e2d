package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Samples;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewaySourcesIT {
    private static final String SENDER = "CN=client-0,O=gateway";

    @TempDir
    static Path root;

    private static LocalCluster cluster;

    @TempDir
    Path logs;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void followsFilesThroughRenamesTruncationAndRestarts() throws Exception {
        Path current = logs.resolve("a.log");
        try (GatewayProcess gateway = startFollowing(0, "lines")) {
            appendText(current, "one\nsame\nsame\nha");
            gateway.expectEntries("lines", List.of("one", "same", "same"));
            appendText(current, "lf\n");
            gateway.expectEntries("lines", List.of("one", "same", "same", "half"));

            gateway.kill();
            Files.move(current, logs.resolve("a.log.1"));
            appendText(logs.resolve("a.log.1"), "late\n");
            Files.setLastModifiedTime(logs.resolve("a.log.1"), FileTime.fromMillis(0));
            appendText(current, "one\n");
            gateway.start().expectEntries("lines", List.of("one", "same", "same", "half", "late", "one"));

            Files.writeString(current, "rewritten in place\n");
            gateway.expectEntries("lines", List.of("one", "same", "same", "half", "late", "one", "rewritten in place"));

            try (OutputStream writer = Files.newOutputStream(current, StandardOpenOption.APPEND)) {
                Files.delete(current);
                writer.write("deleted\n".getBytes(StandardCharsets.UTF_8));
            }
            gateway.expectEntries(
                    "lines", List.of("one", "same", "same", "half", "late", "one", "rewritten in place", "deleted"));
        }
    }

    @Test
    void takesWindowsCsvAndReportsBadRecordsWithoutLosingThem() throws Exception {
        String sample = Files.readString(Samples.requirePath("pgaudit/pg15.csvlog.csv"));
        String oversize = "\"" + "MRN-1\n".repeat(100_000) + "\"";
        appendText(
                logs.resolve("a.log"),
                "\ufeff" + sample + "\r\n\r\n1,\"MRN-1\"x\r\n" + oversize + "\r\n2,\"no\r\nnewline\"");
        try (GatewayProcess gateway = startFollowing(1, "csvlog", "newline_timeout_seconds = 1")) {
            GatewayProcess.waitUntil(
                    "25 entries", () -> gateway.readOwnEntries("csvlog").size() >= 25);

            List<String> entries = gateway.readOwnEntries("csvlog");
            assertThat(String.join("\n", entries.subList(0, 22)) + "\n").isEqualTo(sample);
            assertThat(entries.get(22)).isEqualTo("1,\"MRN-1\"x");
            String sha256 = Hash.compute(Bytes.fromUtf8(oversize)).toString();
            assertThat(entries.get(23)).contains("record_too_large", sha256);
            assertThat(gateway.getFile("gateway-data/rejected/" + sha256))
                    .content()
                    .isEqualTo(oversize);
            assertThat(entries.subList(24, entries.size())).containsExactly("2,\"no\r\nnewline\"");
            assertThat(gateway.readGapCauses("csvlog")).containsExactly("record_too_large");
            assertThat(gateway.readLog())
                    .contains("line 31: a closing CSV quote", "line 32: the record has 600002 bytes")
                    .doesNotContain("MRN-1");
            assertThat(gateway.readMetric("source_problems_total{source=\"csvlog\"}"))
                    .isEqualTo(2);
        }
    }

    @Test
    void boundsItsSpoolDuringAnOutageAndDeliversItOnceAfterAKill() throws Exception {
        Random random = new Random(1);
        List<String> lines = Stream.generate(() -> new BigInteger(8000, random).toString(36))
                .limit(10_000)
                .toList();
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        try (GatewayProcess gateway = startFollowing(2, "lines", "spool_bytes = 8388608")) {
            cluster.kill(half);
            try {
                Files.write(logs.resolve("a.log"), lines);
                GatewayProcess.waitUntil(
                        "a stall", () -> gateway.get("", "/ready").statusCode() == 503);
                assertThat(gateway.readMetric("spool_bytes{spool=\"sources\"}")).isBetween(4e6, 8388608.0);
                gateway.kill();
                gateway.start();
            } finally {
                cluster.start(half);
                cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            }
            GatewayProcess.waitUntil("the first receipts", () -> gateway.readMetric("receipts_total") > 0);
            gateway.kill();

            gateway.start().expectEntries("lines", lines);
            assertThat(gateway.get("reader", "/v1/shards/0/receipts?limit=10000")
                            .body()
                            .lines())
                    .hasSize(lines.size());
        }
    }

    @Test
    void takesSyslogFromCertifiedSendersOnlyAndLoadsARenewedCertificate() throws Exception {
        String atna = "<85>1 2027-01-08T00:00:00Z ehr app 1 IHE+RFC-3881 - \ufeff<AuditMessage>\n" + "é".repeat(20_000)
                + "</AuditMessage>";
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3).start()) {
            Path stranger = logs.resolve("stranger.pem");
            CertificateAuthority.create("gateway").issueClient(0).write(stranger);
            expectRefusal(gateway, stranger);

            try (SSLSocket socket = connectSyslog(gateway, gateway.getFile("sender.pem"))) {
                socket.getOutputStream().write(frame(atna));
                socket.getOutputStream().write("<13>same\n<13>same\n".getBytes(StandardCharsets.UTF_8));
                Credentials renewed = CertificateAuthority.read(gateway.getFile("authority.pem"))
                        .issueServer(List.of("localhost"));
                renewed.write(gateway.getFile("gateway.pem"));
                GatewayProcess.waitUntil("the renewed certificate", () -> {
                    try (SSLSocket later = connectSyslog(gateway, gateway.getFile("sender.pem"))) {
                        return later.getSession().getPeerCertificates()[0].equals(renewed.certificate());
                    }
                });
                socket.getOutputStream().write(frame("<13>after the renewal"));
                socket.getOutputStream().write("garbage".getBytes(StandardCharsets.UTF_8));
                gateway.expectEntries(SENDER, List.of(atna, "<13>same", "<13>same", "<13>after the renewal"));
            }
            assertThat(gateway.readLog()).contains("message 5: invalid framing");
        }
    }

    /** Closing a socket with unread bytes, such as a TLS session ticket, resets it and discards its unsent data. */
    @ParameterizedTest
    @CsvSource({"TLSv1.2, 2", "TLSv1.3, 3"})
    void losesNothingFromASyslogSenderThatNeverReads(String protocol, int clientNumber) throws Exception {
        List<String> messages = IntStream.range(0, 5000)
                .mapToObj(number -> "<13>" + number + "x".repeat(1000))
                .toList();
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3, "files = []").start()) {
            Path credentials = issueSender(gateway, clientNumber);
            // Unlike SSLSocket.close and like OpenSSL's clients, this sender closes without reading first.
            try (Socket socket = new Socket(
                    InetAddress.ofLiteral("127.0.0.1"),
                    gateway.readSettings().syslog().port())) {
                OutputStream output =
                        startTls(gateway, credentials, socket, protocol).getOutputStream();
                for (String message : messages) {
                    output.write(frame(message));
                }
                assertThat(socket.getInputStream().available()).isZero();
            }
            gateway.expectEntries("CN=client-" + clientNumber + ",O=gateway", messages);
        }
    }

    @Test
    void savesEachMessageOfRsyslogOnceThroughRestartsAndKills() throws Exception {
        List<String> messages = FollowedSource.createRecords("relp", 15_000);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0, "files = []").start();
                Rsyslog rsyslog = Rsyslog.startRelp(logs, gateway, issueSender(gateway, 4))) {
            for (int phase = 0; phase < 3; phase++) {
                rsyslog.sendMessages(messages.subList(phase * 5000, phase * 5000 + 3000));
                GatewayProcess.waitUntil(
                        "messages", () -> gateway.readMetric("source_records_total{source=\"syslog\"}") > 0);
                if (phase == 0) {
                    gateway.terminate();
                } else {
                    gateway.kill();
                }
                rsyslog.sendMessages(messages.subList(phase * 5000 + 3000, (phase + 1) * 5000));
                gateway.start();
            }
            Callable<List<String>> saved = () -> gateway.readOwnEntries("CN=client-4,O=gateway").stream()
                    .filter(entry -> entry.contains("relp record "))
                    .map(entry -> entry.substring(entry.indexOf("relp record ")).strip())
                    .toList();
            GatewayProcess.waitUntil("the last message", () -> saved.call().contains(messages.getLast()));

            assertThat(saved.call()).isEqualTo(messages);
            assertThat(gateway.readGapCauses("syslog")).containsExactly("not_watching", "not_watching", "not_watching");
        }
    }

    @Test
    void savesAMessageOnceThatARelpSenderRepeats() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2, "files = []").start()) {
            Path credentials = issueSender(gateway, 5);
            try (SSLSocket socket = openRelp(gateway, credentials)) {
                sendRelp(socket, "syslog", "process=A id=1 <13>same", "process=A id=2 <13>same");
                gateway.kill();
            }
            try (SSLSocket abandoned = openRelp(gateway.start(), credentials);
                    SSLSocket socket = openRelp(gateway, credentials)) {
                sendRelp(
                        socket,
                        "syslog",
                        "process=A id=2 <13>same",
                        "process=A id=2 <13>reused id",
                        "process=A id=3 <13>third",
                        "process=A id=1 <13>same");
                sendRelp(abandoned, "syslog", "process=A id=3 <13>third");
                sendRelp(socket, "syslog", "<13>no id");
                sendRelp(socket, "close", "");
            }
            // The same sender without a process id would count as the replacement of the abandoned session.
            try (SSLSocket socket = openRelp(gateway, issueSender(gateway, 13))) {
                sendRelp(socket, "syslog", "<13>no id", "<13>no id");
                socket.getOutputStream().write("9 syslog 3 too long\n".getBytes(StandardCharsets.UTF_8));
                assertThat(socket.getInputStream().read()).isNegative();
            }

            gateway.expectEntries(
                    "CN=client-5,O=gateway",
                    List.of("<13>same", "<13>same", "<13>reused id", "<13>third", "<13>no id"));
            gateway.expectEntries("CN=client-13,O=gateway", List.of("<13>no id", "<13>no id"));
            GatewayProcess.waitUntil(
                    "the gap entry", () -> gateway.readGapCauses("syslog").contains("connection_broken"));
            assertThat(gateway.readGapCauses("syslog")).containsOnlyOnce("connection_broken");

            repeatMessagesWithoutAProcessId(gateway);
        }
    }

    /** The earlier recipe sends ids alone, so each of its broken sessions has a gap entry. */
    private void repeatMessagesWithoutAProcessId(GatewayProcess gateway) throws Exception {
        Path credentials = issueSender(gateway, 14);
        try (SSLSocket socket = openRelp(gateway, credentials)) {
            sendRelp(socket, "syslog", "id=1 <13>same", "id=2 <13>same");
            gateway.kill();
        }
        try (SSLSocket abandoned = openRelp(gateway.start(), credentials);
                SSLSocket socket = openRelp(gateway, credentials)) {
            sendRelp(socket, "syslog", "id=2 <13>same", "id=2 <13>reused id", "id=3 <13>third", "id=1 <13>same");
            sendRelp(abandoned, "syslog", "id=3 <13>third");
            sendRelp(socket, "syslog", "<13>no id");
            sendRelp(socket, "close", "");
        }
        // One more for the abandoned session, one for its replacement, and one for the invalid frame.
        expectBrokenConnectionCount(gateway, 2);
        long sentMillis;
        try (SSLSocket socket = openRelp(gateway, credentials)) {
            sendRelp(socket, "syslog", "<13>no id");
            expectBrokenConnectionCount(gateway, 3);
            sentMillis = System.currentTimeMillis();
            socket.getOutputStream().write("9 syslog 3 too long\n".getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().read()).isNegative();
        }

        gateway.expectEntries(
                "CN=client-14,O=gateway",
                List.of("<13>same", "<13>same", "<13>reused id", "<13>third", "<13>no id", "<13>no id"));
        SyslogGapsIT.waitUntilCovered(gateway, "connection_broken", sentMillis);
        expectBrokenConnectionCount(gateway, 4);
    }

    private static void expectBrokenConnectionCount(GatewayProcess gateway, int expectedCount) throws Exception {
        Callable<Integer> readCount = () -> Collections.frequency(gateway.readGapCauses("syslog"), "connection_broken");
        GatewayProcess.waitUntil(expectedCount + " gap entries", () -> readCount.call() >= expectedCount);
        assertThat(readCount.call()).isEqualTo(expectedCount);
    }

    @Test
    void savesAnOversizeRelpMessageOnceAndKeepsTheSealedPrefixReadable() throws Exception {
        String oversize = "<13>" + "x".repeat(600_000);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2, "files = []", "plaintext = true").start();
                SSLSocket socket = openRelp(gateway, issueSender(gateway, 11))) {
            sendRelp(socket, "syslog", "process=A id=1 " + oversize, "process=A id=1 " + oversize);
            socket.getOutputStream()
                    .write("2 syslog 22 process=A id=2 ¥SEAL a\n3 close 0\n".getBytes(StandardCharsets.ISO_8859_1));
            assertThat(socket.getInputStream()).hasContent("2 rsp 6 200 OK\n3 rsp 6 200 OK\n");

            List<String> entries = gateway.readOwnEntries("CN=client-11,O=gateway");
            assertThat(entries).hasSize(3).endsWith("SEAL a");
            assertThat(gateway.readOversizeRecord(entries.getFirst())).isEqualTo(oversize);

            gateway.kill();
            try (GatewayProcess rebuilt =
                            new GatewayProcess(cluster, 2, "data_directory = 'rebuilt'", "stream = 2000").start();
                    SSLSocket repeating = openRelp(rebuilt, issueSender(rebuilt, 11))) {
                sendRelp(repeating, "syslog", "process=A id=1 " + oversize);
                assertThat(rebuilt.readOversizeRecord(entries.getFirst())).isEqualTo(oversize);
            }
        } finally {
            new GatewayProcess(cluster, 2, "plaintext = false", "data_directory = 'gateway-data'", "stream = 1024")
                    .close();
        }
    }

    @Test
    void describesOnlyAWholeOversizeMessageAlsoIfItCannotKeepACopy() throws Exception {
        String oversize = "<13>" + "y".repeat(600_000);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3, "files = []").start()) {
            Path credentials = issueSender(gateway, 12);
            try (SSLSocket socket = connectSyslog(gateway, credentials)) {
                socket.getOutputStream().write(frame(oversize), 0, 550_000);
            }
            GatewayProcess.waitUntil(
                    "the error", () -> gateway.readMetric("source_problems_total{source=\"syslog\"}") > 0);
            Path rejected = gateway.getFile("gateway-data/rejected");
            Files.move(rejected, gateway.getFile("moved"));
            Files.createFile(rejected);
            try (SSLSocket socket = openRelp(gateway, credentials)) {
                sendRelp(socket, "syslog", oversize);
            } finally {
                Files.delete(rejected);
            }

            assertThat(gateway.readOwnEntries("CN=client-12,O=gateway"))
                    .singleElement()
                    .asString()
                    .contains(
                            "\"length\" : 600004",
                            "\"kept\" : false",
                            Hash.compute(Bytes.fromUtf8(oversize)).toString());
        }
    }

    @Test
    void acknowledgesARelpMessageOnlyAfterItsReceipt() throws Exception {
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3, "files = []").start();
                SSLSocket socket = openRelp(gateway, issueSender(gateway, 10))) {
            cluster.kill(half);
            try {
                socket.getOutputStream()
                        .write("2 syslog 10 id=1 <13>a\n3 syslog 5 <13>b\n4 close 0\n"
                                .getBytes(StandardCharsets.UTF_8));
                socket.setSoTimeout(1000);
                assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
            } finally {
                cluster.start(half);
                cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            }
            socket.setSoTimeout(120_000);

            assertThat(socket.getInputStream()).hasContent("2 rsp 6 200 OK\n3 rsp 6 200 OK\n4 rsp 6 200 OK\n");
            assertThat(gateway.readOwnEntries("CN=client-10,O=gateway")).containsExactly("<13>a", "<13>b");
        }
    }

    @Test
    void reportsARelpSessionWithoutAProcessIdThatBreaksBeforeAnAcknowledgement(@TempDir Path directory)
            throws Exception {
        try (LocalCluster ownCluster = LocalCluster.startNew(directory.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(ownCluster, 0, "files = []").start()) {
            List<NodeId> half = ownCluster.selectNodes(node -> node.member() < 2);
            long sentMillis;
            try (SSLSocket socket = openRelp(gateway, gateway.getFile("sender.pem"))) {
                ownCluster.kill(half);
                sentMillis = System.currentTimeMillis();
                socket.getOutputStream().write("2 syslog 10 id=1 <13>a\n".getBytes(StandardCharsets.UTF_8));
            }
            ownCluster.start(half);
            ownCluster.waitUntilReady(ownCluster.getNodes(), Duration.ofMinutes(2));

            SyslogGapsIT.waitUntilCovered(gateway, "connection_broken", sentMillis);
        }
    }

    @Test
    void keepsEveryLineOfPlainSyslogAndReportsACutMessage() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1, "files = []").start()) {
            int gapCount = countBrokenConnections(gateway);
            try (SSLSocket socket = connectSyslog(gateway, issueSender(gateway, 6))) {
                socket.getOutputStream()
                        .write("<13>first line\n2 more lines\nfollow\n5 <13>a<13>cut".getBytes(StandardCharsets.UTF_8));
            }

            gateway.expectEntries(
                    "CN=client-6,O=gateway", List.of("<13>first line", "2 more lines", "follow", "<13>a", "<13>cut"));
            GatewayProcess.waitUntil("the gap entry", () -> countBrokenConnections(gateway) == gapCount + 1);
        }
    }

    @Test
    void reportsAPlainConnectionThatEndsWithoutCloseNotify() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1, "files = []").start()) {
            Path credentials = issueSender(gateway, 8);
            try (SSLSocket socket = connectSyslog(gateway, credentials)) {
                socket.getOutputStream().write(frame("<13>closed by the sender"));
            }
            gateway.expectEntries("CN=client-8,O=gateway", List.of("<13>closed by the sender"));
            assertThat(gateway.readMetric("source_problems_total{source=\"syslog\"}"))
                    .isZero();
            int gapCount = countBrokenConnections(gateway);

            try (Socket transport = new Socket(
                    InetAddress.getLoopbackAddress(),
                    gateway.readSettings().syslog().port())) {
                startTls(gateway, credentials, transport, "TLSv1.3")
                        .getOutputStream()
                        .write(frame("<13>closed by a proxy"));
            }

            GatewayProcess.waitUntil("the gap entry", () -> countBrokenConnections(gateway) == gapCount + 1);
        }
    }

    @Test
    void reportsAMessageThatRsyslogTruncates() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3, "files = []").start();
                Rsyslog rsyslog = Rsyslog.startRelp(logs, gateway, issueSender(gateway, 9))) {
            rsyslog.sendMessages(List.of("x".repeat(2 << 20)));

            GatewayProcess.waitUntil(
                    "the gap entry", () -> gateway.readGapCauses("syslog").contains("record_too_large"));
        }
    }

    @Test
    void reportsASenderWithAnExpiredCertificateUntilItIsRenewed() throws Exception {
        String gauge = "source_lasting_problems{source=\"syslog\"}";
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1, "files = []").start()) {
            Path expired = logs.resolve("expired.pem");
            CertificateAuthority.read(gateway.getFile("authority.pem"))
                    .withValidity(Duration.ofDays(-1))
                    .issueClient(7)
                    .write(expired);
            new Socket(
                            InetAddress.getLoopbackAddress(),
                            gateway.readSettings().syslog().port())
                    .close();
            expectRefusal(gateway, expired);

            GatewayProcess.waitUntil(
                    "the gap entry", () -> gateway.readGapCauses("syslog").contains("sender_refused"));
            assertThat(gateway.readMetric(gauge)).isEqualTo(1);
            assertThat(gateway.runCheck().expectExitCode(2).output()).contains("CN=client-7,O=gateway");

            connectSyslog(gateway, issueSender(gateway, 7)).close();
            GatewayProcess.waitUntil("no problem", () -> gateway.readMetric(gauge) == 0);
        }
    }

    @Test
    void offersTheMandatoryCipherSuiteAlsoAfterARenewal() throws Exception {
        String suite = "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256";
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1, "files = []").start()) {
            Path file = gateway.getFile("gateway.pem");
            Credentials initial = Credentials.read(file);
            for (Credentials credentials : List.of(
                    initial,
                    CertificateAuthority.read(gateway.getFile("authority.pem")).renew(initial))) {
                credentials.write(file);
                GatewayProcess.waitUntil("the certificate", () -> {
                    try (SSLSocket socket = startTls(
                            gateway,
                            gateway.getFile("sender.pem"),
                            new Socket(
                                    InetAddress.getLoopbackAddress(),
                                    gateway.readSettings().syslog().port()),
                            "TLSv1.2",
                            suite)) {
                        assertThat(socket.getSession().getCipherSuite()).isEqualTo(suite);
                        return socket.getSession().getPeerCertificates()[0].equals(credentials.certificate());
                    }
                });
            }
        }
    }

    private static int countBrokenConnections(GatewayProcess gateway) throws Exception {
        return Collections.frequency(gateway.readGapCauses("syslog"), "connection_broken");
    }

    private Path issueSender(GatewayProcess gateway, int clientNumber) throws IOException {
        Path file = logs.resolve("sender-" + clientNumber + ".pem");
        CertificateAuthority.read(gateway.getFile("authority.pem"))
                .issueClient(clientNumber)
                .write(file);
        return file;
    }

    static void expectRefusal(GatewayProcess gateway, Path credentials) {
        assertThatThrownBy(() -> {
                    try (SSLSocket socket = connectSyslog(gateway, credentials)) {
                        socket.getOutputStream().write(frame("<13>refused"));
                        socket.getInputStream().read();
                    }
                })
                .isInstanceOf(IOException.class);
    }

    static SSLSocket openRelp(GatewayProcess gateway, Path credentials) throws IOException {
        SSLSocket socket = connectSyslog(gateway, credentials);
        sendRelp(socket, "open", "relp_version=0\ncommands=syslog");
        return socket;
    }

    /** Sends one frame for each of {@code payloads}, and expects it to be acknowledged. */
    static void sendRelp(SSLSocket socket, String command, String... payloads) throws IOException {
        for (String payload : payloads) {
            socket.getOutputStream()
                    .write(("1 " + command + " " + (payload.length() + " " + payload).strip() + "\n")
                            .getBytes(StandardCharsets.UTF_8));
            byte[] response = new byte[1024];
            int length = Math.max(0, socket.getInputStream().read(response));
            assertThat(new String(response, 0, length, StandardCharsets.UTF_8)).matches("(?s)1 rsp \\d+ 200 OK.*\n");
        }
    }

    private GatewayProcess startFollowing(int member, String format, String... settings) throws Exception {
        String source = "files = [" + GatewayProcess.formatFileSource(logs, "a.log*", format) + "]\n";
        return new GatewayProcess(cluster, member, source + String.join("\n", settings)).start();
    }

    private static void appendText(Path file, String text) throws IOException {
        Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    static byte[] frame(String message) {
        return (Bytes.fromUtf8(message).length() + " " + message).getBytes(StandardCharsets.UTF_8);
    }

    static SSLSocket connectSyslog(GatewayProcess gateway, Path credentials) throws IOException {
        return startTls(
                gateway,
                credentials,
                new Socket(
                        InetAddress.ofLiteral("127.0.0.1"),
                        gateway.readSettings().syslog().port()),
                "TLSv1.3");
    }

    static SSLSocket startTls(
            GatewayProcess gateway, Path credentials, Socket connection, String protocol, String... suites)
            throws IOException {
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(credentials.toFile(), credentials.toFile())
                .trustManager(gateway.getFile("authority.crt").toFile())
                .build();
        SSLSocket socket = (SSLSocket)
                context.context().getSocketFactory().createSocket(connection, "127.0.0.1", connection.getPort(), true);
        socket.setEnabledProtocols(new String[] {protocol});
        if (suites.length > 0) {
            socket.setEnabledCipherSuites(suites);
        }
        socket.startHandshake();
        return socket;
    }
}

package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real PostgreSQL and real rsyslog feed a real cluster, while the gateway and a leader are killed. */
class HospitalIT {
    private static final String SENDER = "CN=client-0,O=gateway";
    private static final String IDENTIFIER = "MRN-74210";
    private static final int PHASE_COUNT = 3;
    private static final int PHASE_LENGTH = 400;

    @TempDir
    Path root;

    @Test
    void savesEveryDatabaseRecordOnceAndRevealsNoPatient() throws Exception {
        try (Postgres postgres = new Postgres();
                LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(
                                cluster,
                                0,
                                "files = ["
                                        + GatewayProcess.formatFileSource(
                                                postgres.getLogDirectory(), "*.json", "jsonlog")
                                        + ", "
                                        + GatewayProcess.formatFileSource(postgres.getLogDirectory(), "*.csv", "csvlog")
                                        + "]")
                        .start();
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Path plainCredentials = root.resolve("plain.pem");
            CertificateAuthority.read(gateway.getFile("authority.pem"))
                    .issueClient(1)
                    .write(plainCredentials);
            try (Rsyslog relp = Rsyslog.startRelp(root, gateway, gateway.getFile("sender.pem"));
                    Rsyslog plain = Rsyslog.startPlain(root.resolve("plain"), gateway, plainCredentials)) {
                postgres.execute("create table patient(mrn text, note text);");
                for (int phase = 0; phase < PHASE_COUNT; phase++) {
                    int first = phase * PHASE_LENGTH;
                    double receiptCount = gateway.readMetric("receipts_total");
                    // Plain syslog has no acknowledgements, so its messages start after the gateway's kill.
                    List<Rsyslog> senders = phase == 0 ? List.of(relp) : List.of(relp, plain);
                    Future<?> load = executor.submit(() -> generateEvents(postgres, senders, first));
                    waitUntil("receipts flow", () -> gateway.readMetric("receipts_total") > receiptCount + 100);
                    if (phase == 0) {
                        gateway.kill();
                        gateway.start();
                    } else if (phase == 1) {
                        int leader = cluster.getProbe(new NodeId(0, 0))
                                .readHealth()
                                .orElseThrow()
                                .leader();
                        cluster.kill(List.of(new NodeId(leader, 0)));
                        load.get();
                        cluster.start(List.of(new NodeId(leader, 0)));
                    }
                    load.get();
                }
                postgres.stop();
                assertDatabaseRecords(gateway, postgres.getLogDirectory(), "*.json", "jsonlog");
                assertDatabaseRecords(gateway, postgres.getLogDirectory(), "*.csv", "csvlog");
                assertSyslogMessages(gateway, SENDER, 0);
                assertSyslogMessages(gateway, "CN=client-1,O=gateway", PHASE_LENGTH);
            }
            assertPrivacy(cluster, gateway);
        }
    }

    private static Void generateEvents(Postgres postgres, List<Rsyslog> senders, int first)
            throws IOException, InterruptedException {
        for (int start = first; start < first + PHASE_LENGTH; start += 20) {
            StringBuilder sql = new StringBuilder();
            List<String> messages = new ArrayList<>();
            for (int number = start; number < start + 20; number++) {
                sql.append("insert into patient\n  values ('%s%04d', 'says \"Grüße\", and\r\n\nmore');\n"
                        .formatted(IDENTIFIER, number));
                messages.add(formatMessage(number));
            }
            for (Rsyslog sender : senders) {
                sender.sendMessages(messages);
            }
            postgres.execute(sql + "select count(*) from patient;".repeat(2));
            Thread.sleep(100);
        }
        return null;
    }

    private static String formatMessage(int number) {
        return "<AuditMessage><ParticipantObjectID>%s%04d</ParticipantObjectID></AuditMessage>"
                .formatted(IDENTIFIER, number);
    }

    /** The entries, each followed by a newline, must be the log files: nothing is missing, repeated, reordered or changed. */
    private static void assertDatabaseRecords(GatewayProcess gateway, Path directory, String pattern, String key)
            throws Exception {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> matches = Files.newDirectoryStream(directory, pattern)) {
            matches.forEach(files::add);
        }
        StringBuilder expected = new StringBuilder();
        for (Path file : files.stream().sorted().toList()) {
            expected.append(Files.readString(file));
        }
        waitUntil(
                "every record of " + pattern,
                () -> String.join("\n", gateway.readOwnEntries(key)).length() >= expected.length() - 1);

        List<String> entries = gateway.readOwnEntries(key);
        assertThat(files).hasSizeGreaterThan(2);
        assertThat(String.join("\n", entries) + "\n").isEqualTo(expected.toString());
        assertThat(entries)
                .filteredOn(entry -> entry.contains(IDENTIFIER))
                .hasSize(PHASE_COUNT * PHASE_LENGTH)
                .allMatch(entry -> entry.contains("AUDIT: SESSION") && entry.contains("more'"));
        System.out.println(key + ": " + entries.size() + " records in " + files.size() + " files");
    }

    private static void assertSyslogMessages(GatewayProcess gateway, String sender, int first) throws Exception {
        List<String> expected = IntStream.range(first, PHASE_COUNT * PHASE_LENGTH)
                .mapToObj(HospitalIT::formatMessage)
                .toList();
        waitUntil(
                "the last syslog message",
                () -> gateway.readOwnEntries(sender).stream().anyMatch(entry -> entry.contains(expected.getLast())));

        List<String> messages = gateway.readOwnEntries(sender).stream()
                // The recipe also ships rsyslog's own messages, whose APP-NAME starts with rsyslogd.
                .filter(entry -> !entry.matches("(?s)<\\d+>1 \\S+ \\S+ rsyslogd.*"))
                .map(entry -> entry.substring(entry.indexOf("<AuditMessage>")).strip())
                .toList();
        assertThat(messages).isEqualTo(expected);
    }

    private void assertPrivacy(LocalCluster cluster, GatewayProcess gateway) throws Exception {
        assertThat(gateway.post(
                                "/v1/entries",
                                "read " + IDENTIFIER,
                                "Routing-Key",
                                IDENTIFIER,
                                "Idempotency-Key",
                                IDENTIFIER)
                        .statusCode())
                .isEqualTo(201);
        cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
        for (NodeId node : cluster.getNodes()) {
            assertThat(cluster.getProbe(node).readMetrics())
                    .contains("auditlog_tree_size")
                    .doesNotContain(IDENTIFIER);
        }
        assertThat(gateway.get("monitor", "/metrics").body()).doesNotContain(IDENTIFIER);
        List<JsonNode> foreignView = Auditlog.runSuccessfully(
                        "read", "--client", cluster.getDirectory().getMember(1).getClientFile(), "--shard", 0)
                .lines()
                .map(GatewayProcess.JSON::readTree)
                .toList();
        assertThat(foreignView)
                .hasSizeGreaterThan(2 * PHASE_COUNT * PHASE_LENGTH)
                .allSatisfy(entry -> {
                    boolean isGapEntry =
                            GatewayProcess.decodeField(entry, "key").equals("auditlog:gap");
                    assertThat(entry.get("seal").asString().equals("closed")).isEqualTo(!isGapEntry);
                    assertThat(GatewayProcess.decodeField(entry, "key") + GatewayProcess.decodeField(entry, "entry"))
                            .doesNotContain(IDENTIFIER);
                });

        gateway.terminate();
        cluster.stop(cluster.getNodes());
        try (Stream<Path> paths = Files.walk(cluster.getDirectory().path())) {
            List<Path> files = paths.filter(Files::isRegularFile).toList();
            assertThat(files).anyMatch(file -> file.toString().endsWith(".segment"));
            for (Path file : files) {
                assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(IDENTIFIER))
                        .as("%s holds the identifier", file)
                        .isFalse();
            }
        }
    }
}

package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.AppendStage;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.faults.system.Shim;
import org.balvane.auditlog.transport.tls.Credentials;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of an operator's runbooks, on a real cluster. */
class OperationsIT {
    private static final Path ROOT = Path.of(System.getProperty("auditlog.root"));

    @TempDir
    static Path root;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void checkNamesAWrongKeyShardClusterAndDisk() throws Exception {
        MemberDirectory member = getMember(0);
        Path other = root.resolve("other");
        Auditlog.runSuccessfully("cluster", "generate", "--directory", other);
        Path file = member.getNodeDirectory(0).resolve("wrong.toml");
        String settings = Files.readString(member.getNodeSettingsFile(0));

        assertThat(Auditlog.run("check", "--node", member.getNodeSettingsFile(0))
                        .output())
                .containsPattern("ok +signing key")
                .containsPattern("ok +certificate")
                .containsPattern("ok +data")
                .contains("BBR");

        Files.writeString(file, Toml.override(settings, """
                signing_key_directory = '../../../1/signing-keys'
                tls_file = '../1/node.pem'
                data_directory = '../1/data'
                """));
        assertThat(Auditlog.run("check", "--node", file).expectExitCode(2).output())
                .containsPattern("FAILED +signing key .*lacks the signing key of member 0")
                .containsPattern("FAILED +certificate .*belongs to .*expected")
                .containsPattern("FAILED +data .*belongs to member 0, shard 1; expected member 0, shard 0");

        Files.writeString(
                file,
                Toml.override(
                        settings,
                        "tls_file = '%1$s/node.pem'\ndata_directory = '%1$s/data'"
                                .formatted(other.resolve("members/0/shards/0"))));
        assertThat(Auditlog.run("check", "--node", file).expectExitCode(2).output())
                .containsPattern("FAILED +certificate .*another cluster")
                .containsPattern("FAILED +data .*another cluster");

        Files.writeString(file, Toml.override(settings, "data_directory = '/dev/shm/auditlog-missing'"));
        assertThat(Auditlog.run("check", "--node", file).expectExitCode(2).output())
                .containsPattern("warning +data .*lost disk")
                .containsPattern("FAILED +disk .*tmpfs");
    }

    @Test
    void commandsLoadNoLibraryFromTheTemporaryDirectory() throws Exception {
        ProcessBuilder append = Auditlog.createProcess(
                        "append",
                        "--client",
                        getMember(0).getClientFile(),
                        "--key",
                        "k",
                        "--receipts",
                        root.resolve("receipts.jsonl"),
                        Files.writeString(root.resolve("input"), "a"))
                .redirectErrorStream(true);
        append.environment().put("AUDITLOG_JAVA_OPTIONS", "-Djava.io.tmpdir=/proc");

        assertThat(append.start().getInputStream())
                .asString(StandardCharsets.UTF_8)
                .contains("saved 1 entries")
                .doesNotContain("without epoll");
    }

    @Test
    void clientNumberIsIssuedOnce() throws Exception {
        // An earlier release issued client 0 without a record.
        ClusterGenerator.deleteTree(getMember(0).path().resolve("issued-clients"));
        issueClient(5, "first").expectExitCode(0);

        assertThat(issueClient(5, "second").expectExitCode(2).errors()).contains("already issued", "first/client.toml");
        assertThat(issueClient(0, "second").expectExitCode(2).errors()).contains("already issued", "0/client.toml");
        assertThat(root.resolve("second/client.toml")).doesNotExist();
    }

    private static Auditlog.Result issueClient(int number, String directoryName) throws Exception {
        return Auditlog.run(
                "member",
                "client",
                "--directory",
                getMember(0).path(),
                "--genesis",
                cluster.getDirectory().getGenesisFile(),
                "--number",
                number,
                "--output",
                root.resolve(directoryName, "client.toml"));
    }

    @Test
    void checkNamesAWrongClock() throws Exception {
        ExternalPrograms.requireProgram("cc", "gcc");
        Object[] arguments = {
            "check", "--gateway", getMember(0).getGatewayDirectory().resolve("gateway.toml")
        };
        GatewayProcess.waitUntil(
                "a log time", () -> Auditlog.run(arguments).output().contains("within 30 s"));
        Shim shim = new Shim(root.resolve("shim"), 1);
        shim.setClockOffset(MemberSet.of(0), Duration.ofHours(1));
        ProcessBuilder check = Auditlog.createProcess(arguments).redirectErrorStream(true);
        check.command(Stream.concat(shim.getCommandPrefix(0).stream(), check.command().stream())
                .toList());

        assertThat(Bytes.wrap(check.start().getInputStream().readAllBytes()).toUtf8())
                .containsPattern("FAILED +clock .*36\\d\\d s ahead")
                .contains("sealed for [member-0.recipient]");
    }

    @Test
    void checkDoesNotTrustTheReportOfAKilledGateway() throws Exception {
        Object[] arguments = {
            "check", "--gateway", getMember(1).getGatewayDirectory().resolve("gateway.toml")
        };
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1).start()) {
            GatewayProcess.waitUntil(
                    "a report", () -> Auditlog.run(arguments).output().contains("the running gateway reports"));

            gateway.kill();

            assertThat(Auditlog.run(arguments).output()).contains("the gateway is not running");
        }
    }

    @Test
    void renewsCertificatesWithoutARestart() throws Exception {
        MemberDirectory member = getMember(1);
        NodeId node = new NodeId(1, 0);
        Path clientCertificate = member.path().resolve("client.pem");
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1).start()) {
            Auditlog.run("renew", "--authority", getMember(2).getAuthorityFile(), clientCertificate)
                    .expectExitCode(2);
            Optional<Long> pid = cluster.findPid(node);

            Auditlog.runSuccessfully(
                    "renew",
                    "--authority",
                    member.getAuthorityFile(),
                    "--days",
                    40,
                    member.getNodeTlsFile(0),
                    clientCertificate);
            Auditlog.runSuccessfully(
                    "renew",
                    "--authority",
                    gateway.getFile("authority.pem"),
                    "--days",
                    40,
                    gateway.getFile("gateway.pem"));

            long limit = Instant.now().plus(Duration.ofDays(41)).getEpochSecond();
            GatewayProcess.waitUntil(
                    "all three are loaded",
                    () -> gateway.readMetric("tls_expiry_timestamp_seconds") < limit
                            && gateway.readMetric("client_tls_expiry_timestamp_seconds") < limit
                            && cluster.getProbe(node).readMetricValues().get("auditlog_tls_expiry_timestamp_seconds")
                                    < limit);
            assertThat(cluster.findPid(node)).isEqualTo(pid);
            assertThat(gateway.post("/v1/entries", "renewed", "Routing-Key", "renewal")
                            .statusCode())
                    .isEqualTo(201);
            assertThat(gateway.readOwnEntries("renewal")).containsExactly("renewed");
            assertThat(Credentials.read(gateway.getFile("gateway.pem"))
                            .certificate()
                            .getSubjectAlternativeNames())
                    .hasSize(2);
        }
    }

    @Test
    void servesHttpsFromAnInitializedDirectory() throws Exception {
        ExternalPrograms.requireProgram("curl", "curl");
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3)) {
            GatewaySettings generated = gateway.readSettings();
            ClusterGenerator.deleteTree(getMember(3).getGatewayDirectory());
            Auditlog.runSuccessfully(
                    "gateway",
                    "init",
                    "--client",
                    getMember(3).getClientFile(),
                    "--directory",
                    getMember(3).getGatewayDirectory(),
                    "--host",
                    "gateway.example",
                    "--http-port",
                    generated.http().port(),
                    "--syslog-port",
                    0);
            String settings = Files.readString(gateway.getSettingsFile());
            Files.writeString(gateway.getSettingsFile(), Toml.override(settings, "http.use_tls = false"));
            assertThat(Auditlog.run("gateway", "--config", gateway.getSettingsFile())
                            .expectExitCode(2)
                            .errors())
                    .contains("loopback");
            Files.writeString(gateway.getSettingsFile(), Toml.override(settings, "http.host = '127.0.0.1'"));
            gateway.start();

            String receipt = runProgram(
                    "curl",
                    "-sS",
                    "--fail-with-body",
                    "--noproxy",
                    "*",
                    "--cacert",
                    gateway.getFile("authority.crt").toString(),
                    "--user",
                    "shipper:" + gateway.readToken("shipper"),
                    "--data",
                    "over TLS",
                    "https://localhost:" + generated.http().port() + "/v1/entries");

            Auditlog.runSuccessfully(
                    "verify",
                    "receipts",
                    "--genesis",
                    cluster.getDirectory().getGenesisFile(),
                    Files.writeString(root.resolve("https.jsonl"), receipt));
        }
    }

    @Test
    void alertRulesPassTheirTestsAndNameRealMetricsAndRunbooks() throws Exception {
        ExternalPrograms.requireProgram("promtool", "prometheus");
        runProgram(
                "promtool",
                "test",
                "rules",
                ROOT.resolve("deploy/prometheus/alerts-test.yml").toString());
        String rules = Files.readString(ROOT.resolve("deploy/prometheus/alerts.yml"));
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2).start()) {
            gateway.post("/v1/entries", "x");
            String metrics = gateway.get("monitor", "/metrics").body()
                    + cluster.getProbe(new NodeId(2, 0)).readMetrics();

            // A metric with labels is absent until its first event.
            assertThat(findAll(
                            rules + Files.readString(ROOT.resolve("deploy/grafana/auditlog.json")), "(auditlog_\\w+)"))
                    .filteredOn(name -> !metrics.contains("\n" + name))
                    .isSubsetOf(
                            "auditlog_warnings_total",
                            "auditlog_refusals_total",
                            "auditlog_term_changes_total",
                            "auditlog_gateway_source_last_gap_timestamp_seconds");
        }
        assertThat(
                        findAll(
                                        Files.readString(ROOT.resolve("docs/runbooks.md"))
                                                .toLowerCase(Locale.ROOT),
                                        "## (.+)")
                                .stream()
                                .map(heading -> heading.replace(' ', '-')))
                .containsAll(findAll(rules, "runbook: ([a-z-]+)"));
    }

    @Test
    void statusNamesANodeThatIsPausedMostOfTheTimeAndMetricsShowTheStages() throws Exception {
        Path client = getMember(0).getClientFile();
        List<NodeId> paused = List.of(new NodeId(3, 0));
        ExecutorService pauser = Executors.newSingleThreadExecutor();
        AtomicBoolean isPausing = new AtomicBoolean(true);
        Future<?> pauses = pauser.submit(() -> {
            while (isPausing.get()) {
                cluster.pause(paused);
                Thread.sleep(700);
                cluster.resume(paused);
                Thread.sleep(100);
            }
            return null;
        });
        try (pauser) {
            try {
                GatewayProcess.waitUntil(
                        "status names member 3",
                        () -> Pattern.compile("SLOW: (the leader, )?member 3 ")
                                .matcher(Auditlog.run("status", "--client", client)
                                        .output())
                                .find());
            } finally {
                isPausing.set(false);
            }
            pauses.get();
        }
        Path input = Files.writeString(root.resolve("stages.txt"), "x\n");
        Auditlog.runSuccessfully(
                "append", "--client", client, "--key", "k", "--receipts", root.resolve("stages.jsonl"), input);

        StringBuilder metrics = new StringBuilder();
        for (NodeId node : cluster.getNodes()) {
            metrics.append(cluster.getProbe(node).readMetrics());
        }
        for (AppendStage stage : AppendStage.values()) {
            assertThat(metrics)
                    .containsPattern("auditlog_stage_seconds_count\\{stage=\""
                            + stage.name().toLowerCase(Locale.ROOT) + "\"} [1-9]");
        }
        assertThat(metrics).containsPattern("auditlog_vote_delay_seconds_count\\{member=\"3\"} [1-9]");
    }

    private static MemberDirectory getMember(int member) {
        return cluster.getDirectory().getMember(member);
    }

    private static List<String> findAll(String text, String regex) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static String runProgram(String... command) throws IOException, InterruptedException {
        return Commands.runSuccessfully(root, command);
    }
}

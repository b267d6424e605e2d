package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code auditlog bench} on a cluster of four processes. */
final class BenchIT {
    /** Long enough for two generators to start and connect on two cores. */
    private static final int START_DELAY_SECONDS = 15;

    @TempDir
    private static Path directory;

    private static Path clusterPath;
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        clusterPath = directory.resolve("cluster");
        cluster = LocalCluster.startNew(clusterPath, 4, 1, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void traceIsReplayedAndCheckedAgainstTheLog() throws Exception {
        Path payloads = Files.writeString(directory.resolve("payloads"), "login\nlogout\n");
        Path trace = Files.writeString(directory.resolve("trace.csv"), """
                offset_us,member,client,key,payload_index
                0,0,7,patient-1,0
                1000,3,7,patient-2,1
                500000,3,8,patient-1,1
                """);

        JsonNode report = parse(runBench("--trace", trace, "--payloads", payloads, "--json"));

        assertThat(report.get("receipt_count").asInt()).isEqualTo(3);
        assertThat(report.at("/members/3/receipt_count").asInt()).isEqualTo(2);
        assertThat(report.get("log_check").asString()).isEqualTo("passed");
        assertThat(Auditlog.runSuccessfully(
                        "read", "--client", cluster.getDirectory().getMember(1).getClientFile(), "--shard", 0))
                .contains(Bytes.fromUtf8("2 logout").toBase64());
    }

    @Test
    void resultsAndHistoriesOfTwoGeneratorsMerge() throws Exception {
        long startSeconds = Instant.now().getEpochSecond() + START_DELAY_SECONDS;
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<String> first = executor.submit(() -> runGenerator("0", startSeconds));
            runGenerator("1-3", startSeconds);
            first.get();
        }
        Path history = directory.resolve("history");

        JsonNode report = parse(Auditlog.runSuccessfully(
                "bench",
                "merge",
                "--json",
                "--directory",
                clusterPath,
                "--merged-history",
                history,
                "--history",
                directory.resolve("0.history"),
                "--history",
                directory.resolve("1-3.history"),
                directory.resolve("0.result"),
                directory.resolve("1-3.result")));

        assertThat(report.get("receipt_count").asInt()).isBetween(199, 201);
        assertThat(report.at("/flood/receipt_count").asInt()).isEqualTo(60);
        assertThat(report.get("error_count").asInt()).isZero();
        assertThat(report.get("log_check").asString()).isEqualTo("passed");
        assertThat(Auditlog.runTestkit("check", "--genesis", clusterPath.resolve("genesis.json"), history)
                        .expectExitCode(0)
                        .output())
                .containsPattern("P1 +held +390 ");
    }

    @Test
    void invalidLoadIsRejected() throws Exception {
        assertThat(Auditlog.run("bench", "--directory", clusterPath, "--rate", -1, "--duration", 1)
                        .expectExitCode(2)
                        .errors())
                .contains("--rate is -1");
    }

    @Test
    void lateGeneratorJoinsDuringTheWarmup() throws Exception {
        long startSeconds = System.currentTimeMillis() / 1000 - 60;

        JsonNode report =
                parse(runBench("--rate", 50, "--start-at", startSeconds, "--warmup", 72, "--duration", 1, "--json"));

        assertThat(report.get("receipt_count").asLong())
                .isPositive()
                .isEqualTo(report.get("offered_count").asLong());
        assertThat(Auditlog.run(
                                "bench",
                                "--directory",
                                clusterPath,
                                "--rate",
                                50,
                                "--duration",
                                1,
                                "--start-at",
                                startSeconds)
                        .expectExitCode(2)
                        .errors())
                .contains("in the past");
    }

    private static String runGenerator(String members, long startSeconds) throws Exception {
        return runBench(
                "--rate",
                100,
                "--warmup",
                1,
                "--duration",
                2,
                "--flood-rate",
                30,
                "--flood-member",
                2,
                "--members",
                members,
                "--start-at",
                startSeconds,
                "--result",
                directory.resolve(members + ".result"),
                "--history",
                directory.resolve(members + ".history"));
    }

    private static String runBench(Object... options) throws Exception {
        return Auditlog.runSuccessfully(
                Stream.concat(Stream.of("bench", "--directory", clusterPath), Stream.of(options))
                        .toArray());
    }

    private static JsonNode parse(String json) {
        return JsonMapper.shared().readTree(json);
    }
}

package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** {@code auditlog bench --gateway}. */
final class GatewayBenchIT {
    @TempDir
    private static Path root;

    private static LocalCluster cluster;
    private static final List<GatewayProcess> gateways = new ArrayList<>();

    @BeforeAll
    static void startGateways() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        while (gateways.size() < 4) {
            gateways.add(new GatewayProcess(cluster, gateways.size()));
            gateways.getLast().start();
        }
    }

    @AfterAll
    static void stopGateways() throws Exception {
        for (GatewayProcess gateway : gateways) {
            gateway.close();
        }
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"direct", "spooled"})
    void everyOfferedEntryIsSavedOnceByTheSelectedPath(String mode) throws Exception {
        GatewayProcess gateway = gateways.getFirst();
        int earlierCount = gateway.readAllEntries().size();

        JsonNode report =
                GatewayProcess.JSON.readTree(runBench(mode).expectExitCode(0).output());

        int offeredCount = report.get("offered_count").asInt();
        assertThat(offeredCount).isPositive();
        assertThat(report.get("receipt_count").asInt()).isEqualTo(offeredCount);
        assertThat(report.get("error_count").asInt()).isZero();
        assertThat(report.get("log_check").asString()).isEqualTo("passed");
        // Only an entry with an Idempotency-Key goes through the spool, whose stream is 1024.
        assertThat(gateway.readAllEntries().stream().skip(earlierCount))
                .hasSize(offeredCount)
                .allMatch(entry -> entry.get("producer").asString().endsWith(".1024") == mode.equals("spooled"));
    }

    @Test
    void failsIfAGatewayIsNotRunning() throws Exception {
        gateways.getLast().kill();
        try {
            assertThat(runBench("direct").expectExitCode(3).errors())
                    .contains("cannot connect to the gateway of member 3");
        } finally {
            gateways.getLast().start();
        }
    }

    private static Auditlog.Result runBench(String mode) throws IOException, InterruptedException {
        return Auditlog.run(
                "bench",
                "--directory",
                root.resolve("cluster"),
                "--gateway",
                mode,
                "--rate",
                100,
                "--warmup",
                0,
                "--duration",
                2,
                "--json");
    }
}

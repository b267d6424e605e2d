package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A caller that has only genesis and an append token verifies its own records, in an epoch after genesis. */
final class DisclosedAppendIT {
    private static final Path PYTHON_DIRECTORY = Path.of(System.getProperty("auditlog.root"), "python");

    @TempDir
    private static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;
    private static Path genesisFile;

    @BeforeAll
    static void startGateway() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
        genesisFile = Files.copy(cluster.getDirectory().getGenesisFile(), root.resolve("genesis.json"));
        gateway = new GatewayProcess(
                        cluster,
                        0,
                        "http.timeout_seconds = 60",
                        "callers = [{name = 'shipper', token_file = 'shipper.token', permissions = ['append'],"
                                + " fhir_base = 'https://ehr.example.org/fhir'}]")
                .start();
        // The running gateway's reading client has not seen this epoch.
        GatewayEpochIT.activateNextEpoch(cluster, root, "--revoke=3:9");
    }

    @AfterAll
    static void stopGateway() throws IOException, InterruptedException {
        try (LocalCluster _ = cluster) {
            gateway.close();
        }
    }

    @Test
    void pythonPackagePassesItsLiveTests() throws Exception {
        runPython("-m", "unittest", "tests.live_gateway");
    }

    @Test
    void documentedExampleRuns() throws Exception {
        Files.copy(gateway.getFile("shipper.token"), root.resolve("shipper.token"));
        String program = Documentation.readCodeBlock("python.md", "append_record")
                .replace("7008", Integer.toString(gateway.readSettings().http().port()));

        assertThat(runPython("-c", program)).isEqualTo("nurse-4 read the chart\n");
        assertThat(Auditlog.runSuccessfully(
                        "verify", "content", "--genesis", genesisFile, root.resolve("disclosure.json")))
                .isEqualTo("nurse-4 read the chart");
    }

    @Test
    void onlyARetryAfterARestartNeedsAnIdentity() throws Exception {
        Path sealing = ClientConfig.read(cluster.getDirectory().getMember(1).getClientFile())
                .getSealingDirectory()
                .path();
        Path identity;
        try (Stream<Path> files = Files.list(sealing)) {
            identity = files.filter(file -> file.toString().endsWith(".identity"))
                    .findFirst()
                    .orElseThrow();
        }
        Path backup = Files.move(identity, root.resolve("backup"));
        try (GatewayProcess other = new GatewayProcess(cluster, 1, "http.timeout_seconds = 60").start()) {
            HttpResponse<String> first = other.post("/v1/entries?disclose=true", "a", "Idempotency-Key", "a");
            assertThat(first.statusCode()).as(first.body()).isEqualTo(201);
            other.post("/v1/entries", "undisclosed", "Idempotency-Key", "undisclosed");
            other.kill();

            assertThat(other.start()
                            .post("/v1/entries?disclose=true", "a", "Idempotency-Key", "a")
                            .body())
                    .isEqualTo(first.body());
            HttpResponse<String> refused =
                    other.post("/v1/entries?disclose=true", "undisclosed", "Idempotency-Key", "undisclosed");
            assertThat(refused.statusCode()).isEqualTo(403);
            assertThat(refused.body()).contains("the entries are saved", "identity");

            Files.move(backup, identity);
            assertThat(other.post("/v1/entries?disclose=true", "undisclosed", "Idempotency-Key", "undisclosed")
                            .statusCode())
                    .isEqualTo(201);
            assertThat(other.post("/v1/entries?disclose=true", "a", "Idempotency-Key", "a")
                            .body())
                    .isEqualTo(first.body());
            assertThat(other.post("/v1/entries?disclose=true", "b", "Idempotency-Key", "a")
                            .statusCode())
                    .isEqualTo(422);
        }
    }

    private static String runPython(String... arguments) throws Exception {
        ExternalPrograms.requireCondition(
                ExternalPrograms.isOnPath("python3")
                        && new ProcessBuilder("python3", "-c", "import cryptography, zstandard; int().to_bytes(1)")
                                        .start()
                                        .waitFor()
                                == 0,
                "the Python package needs Python 3.11 (pip install cryptography zstandard)");
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of("python3", "-B"), Stream.of(arguments))
                        .toList())
                .directory(root.toFile())
                .redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of(
                        "PYTHONPATH", PYTHON_DIRECTORY.toString(),
                        "GATEWAY_PORT",
                                Integer.toString(gateway.readSettings().http().port()),
                        "GATEWAY_TOKEN", gateway.readToken("shipper"),
                        "GENESIS_FILE", genesisFile.toString()));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}

package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.RecoveryRunbook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A search by agent in a log that is long enough for the gateway's index. */
final class AgentIndexIT {
    private static final String INDEXED = "searched by their agents";
    private static final String COMMAND_KEY_FIELD =
            "\"key\":\"" + Bytes.fromUtf8("Patient/c").toBase64();

    @TempDir
    private Path root;

    @Test
    void answersAsAScanDoesAlsoAfterNewEntriesAndAKill() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60").start()) {
            appendEvents(gateway, 0, 4500);
            assertThat(gateway.post("/v1/entries", FhirSearchIT.ATNA_MESSAGE).statusCode())
                    .isEqualTo(201);
            expectEvents(gateway, "agent=Practitioner/7", 9, "provably complete");
            expectEvents(gateway, "agent=7,Practitioner/8&date=2026-03-08", 1, "provably complete");
            expectEvents(gateway, "agent.identifier=nurse4", 1, "provably complete");
            expectEvents(gateway, "agent=https://a/fhir/Practitioner/7", 0, "another person");
            for (String event : List.of(
                    FhirSearchIT.createEvent("a", 1, "https://a/Practitioner/twin", List.of("Patient/a")),
                    FhirSearchIT.createEvent("b", 9, "https://b/Practitioner/twin", List.of("Patient/b")),
                    FhirSearchIT.createEvent("c", 20, "Practitioner/late", List.of("Patient/c"))
                            .replace("\"recorded\"", "\"occurredDateTime\":\"2026-03-01T10:00:00Z\",\"recorded\""))) {
                assertThat(gateway.post("/v1/entries", event).statusCode()).isEqualTo(201);
            }
            expectEvents(gateway, "agent=Practitioner/twin&date=2026-03-09", 0, "another person");
            expectEvents(gateway, "agent=Practitioner/late&date=2026-03-01", 1, "provably complete");
            expectEvents(gateway, "agent=Practitioner/late&date=2026-03-20", 1, "provably complete");
            expectEvents(gateway, "agent=Practitioner/late&date=2026-03-10", 0, "provably complete");
            String wrapped = FhirSearchIT.createEvent("w", 1, "Practitioner/wrapped", List.of("Patient/wrapped"));
            assertThat(gateway.post("/v1/entries", "{\"message\":" + wrapped + "}")
                            .statusCode())
                    .isEqualTo(201);
            expectEvents(gateway, "agent=Practitioner/wrapped", 0, "incomplete: records that are no well-formed");
            assertThat(fetchResources(gateway, "patient=wrapped"))
                    .singleElement()
                    .asString()
                    .contains("incomplete: records were saved without patient keys");

            gateway.kill();
            appendEvents(gateway.start(), 4500, 5000);
            assertThat(gateway.post("/v1/entries", "{\"resourceType\":\"AuditEvent\",\"agent\":[")
                            .statusCode())
                    .isEqualTo(201);
            expectEvents(gateway, "agent=Practitioner/7", 10, "no well-formed audit events");
        }
    }

    @Test
    void namesThePrunedEntriesThatItCouldNotIndex() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60").start()) {
            appendEvents(gateway, 0, 10);
            Pruning.pruneAllNodes(cluster, root, 10);
            appendEvents(gateway, 10, 4500);

            expectEvents(gateway, "agent=Practitioner/7", 8, "was not searched (10 entries");
        }
    }

    @Test
    void indexAndExportCoverThePositionsThatADisasterRecoveryReuses() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60").start()) {
            MemberDirectory member = cluster.getDirectory().getMember(0);
            Path archive = root.resolve("archive");
            Object[] export = {"export", "--client", member.getClientFile(), "--cursor", root.resolve("cursor")};
            appendEvents(gateway, 0, 4500);
            Auditlog.runSuccessfully(
                    "archive",
                    "--genesis",
                    cluster.getDirectory().getGenesisFile(),
                    "--archive",
                    archive,
                    member.getDataDirectory(0));
            appendByCommand(member, "lost", 10);
            expectEvents(gateway, "agent=Practitioner/lost", 10, "provably complete");
            // A lost receipt makes the gateway exit after the recovery.
            appendEvents(gateway, 4500, 4501);
            Auditlog.runSuccessfully(export);

            RecoveryRunbook runbook = new RecoveryRunbook(cluster, root);
            runbook.loseDisks(0, 1, 2, 3);
            runbook.runOnNode(2, "import", archive).expectExitCode(0);
            runbook.restartShard(2);
            appendByCommand(member, "new", 30);
            GatewayProcess.waitUntil(
                    "the gateway exits", () -> gateway.readLog().contains("start it again"));
            gateway.kill();
            gateway.start();
            GatewayProcess.waitUntil(
                    "the gap entry is saved",
                    () -> gateway.readGapCauses("gateway").contains("store_lost"));

            assertThat(Auditlog.runSuccessfully(export).lines().filter(line -> line.contains(COMMAND_KEY_FIELD)))
                    .hasSize(30);
            assertThat(Auditlog.runSuccessfully(export)).doesNotContain(COMMAND_KEY_FIELD);
            expectEvents(gateway, "agent=Practitioner/new", 30, "incomplete");
            expectEvents(gateway, "agent=Practitioner/lost", 0, "incomplete");
        }
    }

    private void appendByCommand(MemberDirectory member, String agentId, int count) throws Exception {
        Path input = Files.write(
                root.resolve(agentId + ".txt"),
                IntStream.range(0, count)
                        .mapToObj(number -> FhirSearchIT.createEvent(
                                agentId + number, 1, "Practitioner/" + agentId, List.of("Patient/c")))
                        .toList());
        Auditlog.runSuccessfully(
                "append",
                "--client",
                member.getClientFile(),
                "--key=Patient/c",
                "--receipts",
                root.resolve(agentId + ".jsonl"),
                input);
    }

    /** {@code _lastUpdated} makes the gateway scan. */
    private static void expectEvents(GatewayProcess gateway, String query, int expectedCount, String expectedVerdict)
            throws Exception {
        List<JsonNode> indexed = fetchResources(gateway, query);
        List<JsonNode> scanned = fetchResources(gateway, query + "&_lastUpdated=ge1970");

        assertThat(indexed).hasSize(expectedCount + 1).hasSameSizeAs(scanned);
        assertThat(indexed.subList(0, expectedCount)).isEqualTo(scanned.subList(0, expectedCount));
        assertThat(indexed.getLast().toString()).contains(expectedVerdict, INDEXED);
        assertThat(scanned.getLast().toString()).contains(expectedVerdict).doesNotContain(INDEXED);
    }

    private static List<JsonNode> fetchResources(GatewayProcess gateway, String query) throws Exception {
        HttpResponse<String> response = gateway.get("reader", "/fhir/AuditEvent?" + query);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return GatewayProcess.JSON
                .readTree(response.body())
                .get("entry")
                .valueStream()
                .map(entry -> entry.get("resource"))
                .toList();
    }

    private static void appendEvents(GatewayProcess gateway, int firstNumber, int endNumber) throws Exception {
        String events = IntStream.range(firstNumber, endNumber)
                .mapToObj(number -> FhirSearchIT.createEvent(
                        "e" + number, 1 + number % 27, "Practitioner/" + number % 500, List.of("Patient/" + number)))
                .collect(Collectors.joining("\n"));
        assertThat(gateway.post("/v1/batches", events, "Content-Type", "application/x-ndjson")
                        .statusCode())
                .isEqualTo(200);
    }
}

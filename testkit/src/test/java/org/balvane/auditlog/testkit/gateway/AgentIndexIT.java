package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A search by agent in a log that is long enough for the gateway's index. */
final class AgentIndexIT {
    private static final String INDEXED = "searched by their agents";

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

package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Omission;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lookup through the index returns the matches and the omissions of a scan, whatever the reader's own node does. */
final class IndexedLookupIT {
    private static final int BATCH_COUNT = 4;
    private static final int BATCH_RECORD_COUNT = 5000;
    private static final String PATIENT = "{\"what\":{\"reference\":\"Patient/%s\"}}";
    private static final String IDENTIFIER = "{\"what\":{\"type\":\"Patient\",\"identifier\":%s}}";

    @TempDir
    private static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;
    private static AuditLogClient client;
    private static Instant middleTime;

    private record Result(List<String> matches, LookupVerdict verdict) {
        long countIndexed() {
            return verdict.shards().stream()
                    .mapToLong(LookupVerdict.ShardRange::indexedCount)
                    .sum();
        }

        List<String> listOmissions() {
            return verdict.omissions().stream()
                    .map(omission -> omission.kind() + " " + omission.member() + " " + omission.source())
                    .distinct()
                    .toList();
        }
    }

    @BeforeAll
    static void writeLog() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
        gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 120").start();
        client = AuditLogClient.open(cluster.getDirectory().getMember(0).getClientFile());
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            int first = batch * BATCH_RECORD_COUNT;
            postRecords(
                    BATCH_RECORD_COUNT,
                    number -> createEvent("e" + (first + number), PATIENT.formatted(number % 1000)));
            // The last of these lies in the tail that has no run.
            postWorklist("list-" + batch, 100 + batch);
            if (batch == 0) {
                postWorklist("list-0", 100);
                appendUnusualRecords();
            } else if (batch == 1) {
                middleTime = Instant.now();
            }
        }
        waitUntilIndexed();
    }

    @AfterAll
    static void stopProcesses() throws IOException, InterruptedException {
        try (LocalCluster _ = cluster;
                AuditLogClient _ = client) {
            gateway.close();
        }
    }

    @Test
    void findsTheEventsOfAPatientUnderAnyKeyAndTagSecret() throws Exception {
        Result result = assertEqualsScan(createQuery("Patient/17"));

        assertThat(result.matches()).hasSize(20 + 4);
        assertThat(assertEqualsScan(createQuery("Patient/plain-17")).matches()).containsExactly("in plaintext");
        assertThat(assertEqualsScan(createQuery("urn:mrn|88")).matches()).containsExactly("sealed", "in plaintext");
        assertThat(result.verdict().isComplete()).isTrue();
        assertThat(result.countIndexed()).isGreaterThan(16_000);
    }

    @Test
    void followsTheReferencesToEventsWithManyPatients() throws Exception {
        for (int patient = 0; patient < 4; patient++) {
            Result result = assertEqualsScan(createQuery("Patient/listed-" + patient));

            assertThat(result.matches()).hasSize(5);
            assertThat(result.verdict().isComplete()).isTrue();
            assertThat(result.countIndexed()).isGreaterThan(16_000);
        }
        assertThat(assertEqualsScan(LookupQuery.forKeys(
                                        Bytes.fromUtf8("Patient/listed-0"), Bytes.fromUtf8("Patient/listed-1"))
                                .withMembers("0")
                                .withExcludedSources("*"))
                        .matches())
                .hasSize(5);
    }

    @Test
    void namesTheSourcesAndTheMembersThatAScanNames() throws Exception {
        LookupQuery query = LookupQuery.forKeys(Bytes.fromUtf8("Patient/17"));

        Result result = assertEqualsScan(query);

        assertThat(result.verdict().omissions())
                .extracting(Omission::kind, Omission::source, Omission::count)
                .containsExactlyInAnyOrder(
                        tuple(Omission.Kind.UNOPENED, null, 300L),
                        tuple(Omission.Kind.UNKEYED, "shipper", 200L),
                        tuple(Omission.Kind.UNKEYED, "mrn-5", 3L));
        assertThat(assertEqualsScan(query.withMembers("0", "2").withExcludedSources("shipper", "mrn-5"))
                        .verdict()
                        .isComplete())
                .isTrue();
    }

    @Test
    void anIdentifierWithoutItsSystemIsAmbiguous() throws Exception {
        Result result = assertEqualsScan(createQuery("urn:mrn|77"));

        assertThat(result.matches()).hasSize(1);
        assertThat(result.verdict().omissions()).extracting(Omission::kind).containsExactly(Omission.Kind.AMBIGUOUS);
        assertThat(result.countIndexed()).isPositive();
    }

    @Test
    void anotherKindOfKeyIsSoughtInEventsAndInTheRecordsOfSources() throws Exception {
        LookupQuery stated = LookupQuery.forKeys(Bytes.fromUtf8("mrn-5")).withMembers("0");

        assertThat(assertEqualsScan(stated).matches()).hasSize(3);
        assertThat(assertEqualsScan(stated).verdict().omissions())
                .extracting(Omission::source)
                .containsExactly("shipper");
        assertThat(assertEqualsScan(LookupQuery.forKeys(Bytes.fromUtf8("Practitioner/4"))
                                .withMembers("0"))
                        .verdict()
                        .omissions())
                .extracting(Omission::kind)
                .containsExactly(Omission.Kind.UNKEYED, Omission.Kind.NOT_INDEXED);
    }

    @Test
    @ExpectedFailure(message = "NOT_INDEXED")
    void reportsAPatientInTheFreeTextOfAnotherPatientsEvent() throws Exception {
        assertEqualsScan(LookupQuery.forKeys(Bytes.fromUtf8("Patient/relative"))
                .withMembers("0")
                .withExcludedSources("shipper", "mrn-5"));
    }

    @Test
    void aSavePeriodSelectsTheSameEntries() throws Exception {
        assertThat(assertEqualsScan(createQuery("Patient/17").withSavePeriod(new Period(middleTime, null)))
                        .matches())
                .isNotEmpty();
        assertThat(assertEqualsScan(createQuery("Patient/17").withSavePeriod(new Period(null, middleTime)))
                        .matches())
                .isNotEmpty();
    }

    @Test
    void theCommandStatesWhatItDidNotRead() throws Exception {
        List<Object> arguments = new ArrayList<>(List.of(
                "lookup",
                "--client",
                cluster.getDirectory().getMember(0).getClientFile(),
                "--key=Patient/18",
                "--member=0",
                "--exclude-source=*"));
        Auditlog.Result indexed = Auditlog.run(arguments.toArray());
        arguments.add("--scan");
        Auditlog.Result scanned = Auditlog.run(arguments.toArray());

        assertThat(LookupOutput.parse(indexed).expectOmissions().matches())
                .isEqualTo(LookupOutput.parse(scanned).expectOmissions().matches());
        assertThat(indexed.errors()).contains("searched by their keys and not their text");
        assertThat(scanned.errors()).doesNotContain("searched by");
    }

    @Test
    void aStoppedAForgedAndALostIndexHideNothing() throws Exception {
        LookupQuery query = createQuery("Patient/17");
        List<String> expected = findMatches(query).matches();
        List<NodeId> ownNodes = cluster.selectNodes(node -> node.member() == 0);

        cluster.stop(ownNodes);
        assertScannedMatches(query, expected, 0);

        // Each file is consistent in itself, but is of the other shard.
        Files.move(getIndexDirectory(0), root.resolve("swapped"));
        Files.move(getIndexDirectory(1), getIndexDirectory(0));
        Files.move(root.resolve("swapped"), getIndexDirectory(1));
        startNodes(ownNodes);
        // The node of the longer shard builds the few runs that the other lacked.
        assertScannedMatches(query, expected, 4096);

        cluster.stop(ownNodes);
        for (int shard = 0; shard < 2; shard++) {
            ClusterGenerator.deleteTree(cluster.getDirectory().getMember(0).getDataDirectory(shard));
        }
        startNodes(ownNodes);
        waitUntilIndexed();
        assertThat(findMatches(query).matches()).isEqualTo(expected);
    }

    @Test
    void aScanReturnsToTheIndexOnceItsNodeIsBack() throws Exception {
        List<NodeId> ownNodes = cluster.selectNodes(node -> node.member() == 0);
        cluster.stop(ownNodes);

        // The only match lies in the first part that is scanned.
        LookupVerdict verdict = client.findMatches(
                createQuery("urn:mrn|77"), _ -> assertThatNoException().isThrownBy(() -> startNodes(ownNodes)));

        assertThat(verdict.matchCount()).isOne();
        assertThat(verdict.shards()).anyMatch(range -> range.indexedCount() > 0);
    }

    /** Adds four matches of Patient/17, of which two lie under its tag, and records that are omissions. */
    private static void appendUnusualRecords() throws Exception {
        postRecords(1, _ -> createEvent("two", PATIENT.formatted(5000) + "," + PATIENT.formatted(17)));
        postRecords(1, _ -> createEvent("system", IDENTIFIER.formatted("{\"system\":\"urn:mrn\",\"value\":\"77\"}")));
        postRecords(1, _ -> createEvent("bare", IDENTIFIER.formatted("{\"value\":\"77\"}")));
        postRecords(1, _ -> createEvent("text", PATIENT.formatted(5001) + ",{\"description\":\"Patient/relative\"}"));
        postRecords(200, number -> "{\"statement\":\"select mrn-" + number + "\"}");
        appendEntries(client, 3, number -> createEntry("mrn-5", "note " + number));
        appendEntries(client, 1, _ -> createEntry("Patient/17", "a note"));
        appendEntries(client, 1, _ -> createEntry("Patient/99", createEvent("misfiled", PATIENT.formatted(17))));

        SealingDirectory own = client.getConfig().getSealingDirectory();
        Path otherSecret = Files.createDirectory(root.resolve("other-secret"));
        for (String name : own.listRecipients()) {
            Files.copy(own.path().resolve(name), otherSecret.resolve(name));
        }
        Files.copy(
                cluster.getDirectory().getMember(3).getSealingDirectory().path().resolve("tag.secret"),
                otherSecret.resolve("tag.secret"));
        Sealer sealer = new SealingDirectory(otherSecret, own.author()).createSealer(2);
        appendEntries(client, 1, _ -> sealer.seal(createEntry("Patient/17", "under another tag")));

        try (AuditLogClient sealing =
                        AuditLogClient.open(cluster.getDirectory().getMember(1).getClientFile());
                AuditLogClient plaintext = AuditLogClient.open(
                        ClientConfig.read(cluster.getDirectory().getMember(2).getClientFile()),
                        ClientOptions.DEFAULT.withPlaintext(true))) {
            appendEntries(client, 1, _ -> createEntry("urn:mrn|88", "sealed"));
            appendEntries(plaintext, 1, _ -> createEntry("urn:mrn|88", "in plaintext"));
            appendEntries(sealing, 300, number -> createEntry("Patient/" + number, "of another member"));
            appendEntries(plaintext, 300, number -> createEntry("Patient/plain-" + number, "in plaintext"));
        }
    }

    /** Posts an event whose copies are references. An event without an id is a new record each time. */
    private static void postWorklist(String name, int firstPatient) throws Exception {
        String entities = Stream.concat(
                        Stream.of(String.valueOf(firstPatient)),
                        IntStream.range(0, 60).mapToObj(number -> "listed-" + number))
                .map(PATIENT::formatted)
                .collect(Collectors.joining(","));
        postRecords(1, _ -> createEvent(name, entities).replace("\"id\":", "\"language\":"));
    }

    private static LookupQuery createQuery(String key) {
        return LookupQuery.forKeys(Bytes.fromUtf8(key)).withMembers("0", "2").withExcludedSources("*");
    }

    private static Result assertEqualsScan(LookupQuery query) throws Exception {
        Result result = findMatches(query);
        Result scanned = findMatches(query.withScan());
        assertThat(scanned.countIndexed()).isZero();
        assertThat(result.matches()).isEqualTo(scanned.matches());
        assertThat(result.listOmissions()).containsExactlyInAnyOrderElementsOf(scanned.listOmissions());
        return result;
    }

    private static void assertScannedMatches(LookupQuery query, List<String> expected, long maxIndexedCount)
            throws Exception {
        Result result = findMatches(query);
        assertThat(result.matches()).isEqualTo(expected);
        assertThat(result.verdict().isComplete()).isTrue();
        assertThat(result.countIndexed()).isLessThanOrEqualTo(maxIndexedCount);
    }

    private static Result findMatches(LookupQuery query) throws Exception {
        List<String> matches = new ArrayList<>();
        LookupVerdict verdict = client.findMatches(
                query, match -> matches.add(match.view().data().toUtf8()));
        return new Result(matches, verdict);
    }

    private static void waitUntilIndexed() throws Exception {
        GatewayProcess.waitUntil(
                "both shards are indexed",
                () -> findMatches(createQuery("Patient/17")).verdict().shards().stream()
                        .allMatch(shard -> shard.size() - shard.indexedCount() < 1024));
    }

    private static void startNodes(List<NodeId> nodes) throws Exception {
        cluster.start(nodes);
        assertThat(cluster.waitUntilReady(nodes, Duration.ofMinutes(3))).isEmpty();
    }

    private static Path getIndexDirectory(int shard) {
        return cluster.getDirectory().getMember(0).getDataDirectory(shard).resolve("lookup");
    }

    private static void postRecords(int recordCount, IntFunction<String> createRecord) throws Exception {
        String body = IntStream.range(0, recordCount).mapToObj(createRecord).collect(Collectors.joining("\n"));
        assertThat(gateway.post("/v1/batches", body, "Content-Type", "application/x-ndjson")
                        .statusCode())
                .isEqualTo(200);
    }

    private static void appendEntries(AuditLogClient writer, int entryCount, IntFunction<Entry> createEntry)
            throws Exception {
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int number = 0; number < entryCount; number++) {
            results.add(writer.append(createEntry.apply(number)));
        }
        results.forEach(CompletableFuture::join);
    }

    private static String createEvent(String id, String entities) {
        return ("{\"resourceType\":\"AuditEvent\",\"id\":\"%s\",\"recorded\":\"2027-01-01T10:00:00Z\",\"agent\":[{\"who\":"
                        + "{\"reference\":\"Practitioner/4\"}}],\"entity\":[%s]}")
                .formatted(id, entities);
    }

    private static Entry createEntry(String key, String text) {
        return new Entry(Bytes.fromUtf8(key), Bytes.fromUtf8(text));
    }
}

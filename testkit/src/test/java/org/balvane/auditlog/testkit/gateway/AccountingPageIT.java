package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.archive.OfflineTestBase;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

final class AccountingPageIT {
    private static final String HOSTILE_NAME = "=1+1<script>{{id}}</script>";
    private static final List<String> EVENTS = List.of(
            FhirSearchIT.createEvent("a", 1, "Practitioner/4", List.of("Patient/17", "Observation/9"))
                    .replace("\"requestor\"", "\"name\":\"" + HOSTILE_NAME + "\",\"requestor\""),
            FhirSearchIT.createEvent(
                    "b", 2, "Practitioner/5", List.of("Patient/17", "Patient/neighbor", "Observation/private")),
            FhirSearchIT.createEvent("c", 3, "Practitioner/4", List.of("Patient/18", "Observation/own"))
                    .replace("\"Patient/18\"", "\"Patient/18\",\"identifier\":{\"value\":\"0042\"}"));

    @TempDir
    private static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;

    @BeforeAll
    static void appendEvents() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
        gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60").start();
        for (String event : EVENTS) {
            assertThat(gateway.post("/fhir/AuditEvent", event).statusCode()).isEqualTo(201);
        }
    }

    @AfterAll
    static void stopGateway() throws IOException, InterruptedException {
        try (LocalCluster _ = cluster) {
            gateway.close();
        }
    }

    @Test
    void aPatientsAccountingShowsTextAsTextAndNoOtherPatient() throws Exception {
        Document page =
                Jsoup.parse(submitForm("patient=Patient%2F17&agent=&first_day=&last_day=&zone=America%2FChicago")
                        .body());
        String csv =
                gateway.get("reader", "/" + page.select("#csv").attr("href")).body();

        assertThat(page.select("#verdict").text()).startsWith("Complete.");
        assertThat(page.select("tbody tr")).hasSize(2);
        assertThat(page.select("tbody tr:eq(0) td").eachText())
                .startsWith(
                        "2026-03-01 04:00:00 -06:00",
                        HOSTILE_NAME + " (Practitioner/4)",
                        "Read; rest",
                        "Patient/17",
                        "Observation/9");
        assertThat(page.select("script")).isEmpty();
        assertThat(csv.lines()).hasSize(4).last().asString().startsWith("\"Verdict\",\"complete\"");
        assertThat(csv).contains("\"'" + HOSTILE_NAME, "04:00:00 -06:00");
        assertThat(List.of(page.text(), csv)).allMatch(text -> text.contains("1 other patient"));
        assertThat(page.html() + csv).doesNotContain("neighbor", "private");
    }

    @Test
    void aPatientsProofHoldsASharedEventOnlyOnRequest() throws Exception {
        Document page = searchPage("patient", "Patient/17");

        assertThat(page.select("#shared").text()).contains("leaves out 1 of the 2 events");
        assertThat(verifyProof(page, "#proof")).containsExactly(EVENTS.get(0));
        assertThat(verifyProof(page, "#shared-proof")).containsExactly(EVENTS.get(0), EVENTS.get(1));
    }

    private static List<String> verifyProof(Document page, String link) throws Exception {
        Path file = Files.writeString(root.resolve("patient.jsonl"), downloadFile(page, link));
        return Auditlog.runSuccessfully(
                        "verify", "content", "--genesis", cluster.getDirectory().getGenesisFile(), file)
                .lines()
                .toList();
    }

    private static String downloadFile(Document page, String link) throws Exception {
        return gateway.get("reader", "/" + page.select(link).attr("href")).body();
    }

    @ParameterizedTest
    @CsvSource({
        "patient, Patient/l7, Patient/l7",
        "patient, 'Patient/17,Patient/none', Patient/none",
        "agent, Practioner/4, Practioner/4",
        "agent, Practitioner/, Practitioner/",
        "agent, Miller, Miller",
        "agent, 'Practitioner/none, Practitioner/4', Practitioner/none",
        "agent, 'CN=Nobody,O=Mercy', 'CN=Nobody,O=Mercy'"
    })
    void anIdWithoutEventsIsAWarning(String field, String value, String unmatchedId) throws Exception {
        Document page = searchPage(field, value);
        String warning = "No event in this search has the id " + unmatchedId + ". ";

        assertThat(page.select(".complete")).isEmpty();
        assertThat(page.select(".warning").text()).contains(warning);
        assertThat(downloadFile(page, "#csv").lines())
                .last()
                .asString()
                .startsWith("\"Verdict\",\"warning\"")
                .contains(warning);
    }

    @Test
    void aRecordNumberBesideAnIdIsNoOtherPatient() throws Exception {
        Document page = Jsoup.parse(submitForm("patient=%7C0042").body());

        assertThat(page.select("tbody td").eachText()).contains("Patient/18; 0042", "Observation/own");
    }

    @Test
    void theVerdictCanLeaveOutASourceWithoutPatientKeys() throws Exception {
        try (GatewayProcess other = new GatewayProcess(cluster, 2, "http.timeout_seconds = 60").start()) {
            assertThat(other.post("/v1/entries", EVENTS.getFirst()).statusCode())
                    .isEqualTo(201);
            assertThat(other.post("/v1/entries", "a door opened").statusCode()).isEqualTo(201);
            assertThat(other.post("/v1/entries", "a chart was read", "Routing-Key", "MRN4711")
                            .statusCode())
                    .isEqualTo(201);

            assertThat(Jsoup.parse(submitForm(other, "patient=Patient%2F17").body())
                            .select("#verdict")
                            .text())
                    .startsWith("Incomplete")
                    .contains("shipper")
                    .doesNotContain("MRN4711");
            assertThat(Jsoup.parse(submitForm(other, "patient=Patient%2F17&exclude_source=shipper,MRN4711")
                                    .body())
                            .select("#verdict")
                            .text())
                    .startsWith("Complete")
                    .contains("shipper");
        }
    }

    @Test
    void aPeriodThatEndsWithADateKeepsItsExactStart() throws Exception {
        appendRecord(FhirSearchIT.createEvent("period", 9, "Practitioner/period", List.of("Patient/period"))
                .replace(
                        "\"recorded\"",
                        "\"period\":{\"start\":\"2026-03-08T15:30:00Z\",\"end\":\"2026-03-08\"},\"recorded\""));

        assertThat(Jsoup.parse(submitForm("patient=Patient%2Fperiod&zone=UTC").body())
                        .select("tbody td:eq(0)")
                        .text())
                .isEqualTo("2026-03-08 15:30:00 +00:00");
    }

    @Test
    void theFormCanLeaveOutEntriesThatWereSavedEarlier() throws Exception {
        Document page = Jsoup.parse(submitForm("patient=Patient%2F17&zone=UTC&saved_since=2020-01-02")
                .body());

        assertThat(page.select("input[name=saved_since]").val()).isEqualTo("2020-01-02");
        assertThat(page.select("#verdict").text()).contains("saved since 2020-01-02T00:00:00Z");
    }

    @Test
    void theDaysAreThoseOfTheChosenZone() throws Exception {
        Document page = Jsoup.parse(
                submitForm("agent=Practitioner%2F4&first_day=2026-03-02&last_day=2026-03-02&zone=Pacific%2FKiritimati")
                        .body());

        assertThat(page.select("tbody td:eq(0)").eachText()).containsExactly("2026-03-02 00:00:00 +14:00");
    }

    @Test
    void oneFileProvesEveryEventOffline() throws Exception {
        Document page = Jsoup.parse(submitForm("agent=Practitioner%2F4").body());
        String proof =
                gateway.get("reader", "/" + page.select("#proof").attr("href")).body();
        Path file = Files.writeString(root.resolve("proof.jsonl"), proof);
        Path genesis = cluster.getDirectory().getGenesisFile();

        assertThat(Auditlog.runSuccessfully("verify", "receipts", "--genesis", genesis, file))
                .contains("2 receipts");
        assertThat(Auditlog.runSuccessfully("verify", "content", "--genesis", genesis, file)
                        .lines())
                .containsExactly(EVENTS.get(0), EVENTS.get(2));
        Files.writeString(file, proof.replaceFirst("(?s)(.*)member-0\"", "$1member-1\""));
        assertThat(Auditlog.run("verify", "content", "--genesis", genesis, file)
                        .expectExitCode(1)
                        .output())
                .isEmpty();
    }

    @Test
    void theGoVerifierChecksEveryFieldOfTheProof() throws Exception {
        ExternalPrograms.requireProgram("zstd", "zstd");
        String compressible = FhirSearchIT.createEvent("z".repeat(2000), 4, "Practitioner/go", List.of("Patient/go"));
        appendRecord(compressible);
        String proof = gateway.get(
                        "reader",
                        "/"
                                + searchPage("agent", "Practitioner/go")
                                        .select("#proof")
                                        .attr("href"))
                .body();
        ObjectNode disclosure = (ObjectNode) JsonMapper.shared().readTree(proof);

        assertThat(verifyWithGo(proof + proof).lines()).containsExactly(compressible, compressible);
        assertThat(verifyWithGo("\ufeff" + disclosure.toPrettyString())).isEqualTo(compressible + "\n");
        assertThat(verifyWithGo(disclosure
                        .deepCopy()
                        .remove(List.of("time", "member_name", "key", "entry", "headers"))
                        .toString()))
                .isEqualTo(compressible + "\n");
        for (String field : List.of("time", "member_name", "key", "entry", "headers", "stored_entry", "entry_key")) {
            StringBuilder value = new StringBuilder(disclosure.get(field).asString());
            value.setCharAt(3, value.charAt(3) == '1' ? '2' : '1');
            assertThat(verifyWithGo(proof + disclosure.deepCopy().put(field, value.toString())))
                    .as(field)
                    .startsWith("not verified: line 2");
        }
    }

    private static String verifyWithGo(String proof) throws Exception {
        return OfflineTestBase.runGoVerifier(
                "content", cluster.getDirectory().getGenesisFile(), Files.writeString(root.resolve("go.jsonl"), proof));
    }

    @Test
    void aPatientsRowShowsNeitherAnotherServersPatientNorAnotherPatientsAddress() throws Exception {
        String other = "https://b.example/fhir/Patient/twin";
        appendRecord(FhirSearchIT.createEvent(
                        "twins", 4, other, List.of("https://a.example/fhir/Patient/twin", other, "Observation/private"))
                .replace("\"requestor\"", "\"network\":{\"address\":\"laptop\"},\"requestor\""));

        assertThat(searchPage("patient", "https://a.example/fhir/Patient/twin")
                        .select("tbody")
                        .text())
                .contains("a.example", "1 other patient")
                .doesNotContain("b.example", "private", "laptop");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CN=Jo Smith,O=Mercy", "MERCY\\$backup", "12^Doe^Jo^^^^^^MERCY", "13^Doe^Al^Q"})
    void findsAndShowsAUserIdAsItWasSent(String userId) throws Exception {
        appendRecord(FhirSearchIT.ATNA_MESSAGE.replace("nurse4", userId));

        assertThat(searchPage("agent", userId).select("tbody td:eq(1)").text()).endsWith("(" + userId + ")");
        assertThat(searchPage("agent", userId).select(".warning")).isEmpty();
    }

    @Test
    void findsAnEntityByItsHl7Identifier() throws Exception {
        appendRecord(FhirSearchIT.ATNA_MESSAGE.replace("7^^^", "8^^^"));

        assertThat(gateway.get("reader", "/fhir/AuditEvent?entity.identifier=8%5E%5E%5EHOSP%261.2.3%26ISO")
                        .body())
                .contains("\"total\":1,");
    }

    @Test
    void aRowShowsEveryAgent() throws Exception {
        String agents = IntStream.range(0, 7)
                .mapToObj("{\"who\":{\"reference\":\"Device/%d\"}},"::formatted)
                .collect(Collectors.joining());
        appendRecord(FhirSearchIT.createEvent("team", 5, "Practitioner/last", List.of("Patient/team"))
                .replace("\"agent\":[", "\"agent\":[" + agents));

        assertThat(searchPage("patient", "Patient/team").select("tbody").text())
                .contains("Device/6", "Practitioner/last");
    }

    @Test
    void theProofHoldsEveryPartOfAnOversizeEvent() throws Exception {
        String event = FhirSearchIT.createEvent("large", 6, "Practitioner/large", List.of("Patient/large"))
                .replace("\"action\"", "\"outcomeDesc\":\"" + "x".repeat(600_000) + "\",\"action\"");
        // Its parts make the other searches of a member incomplete.
        try (GatewayProcess other = new GatewayProcess(cluster, 1, "http.timeout_seconds = 60").start()) {
            assertThat(other.post("/v1/batches?on_invalid=save", event, "Content-Type", "application/x-ndjson")
                            .statusCode())
                    .isEqualTo(200);
            Document page =
                    Jsoup.parse(submitForm(other, "patient=Patient%2Flarge").body());
            Path file = Files.writeString(
                    root.resolve("parts.jsonl"),
                    other.get("reader", "/" + page.select("#shared-proof").attr("href"))
                            .body());

            assertThat(Auditlog.runSuccessfully(
                                    "verify",
                                    "content",
                                    "--genesis",
                                    cluster.getDirectory().getGenesisFile(),
                                    file)
                            .replace("\n", ""))
                    .hasSameSizeAs(event)
                    .isEqualTo(event);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "patient=&agent=, enter a patient",
        "patient=17, write Patient/ID",
        "patient=patient%2F17, expected Patient/ID",
        "patient=Patient%2F17+Patient%2F18, expected Patient/ID",
        "patient=Patient%2F+17, expected Patient/ID",
        "agent=Dr.+Miller, only ids are searched",
        "agent=practitioner%2F4, only ids are searched",
        "agent=4&zone=Mars, zone is 'Mars'",
        "agent=4&first_day=2026-03-05&last_day=2026-03-01, 'the last day, 2026-03-01, is before the first day, 2026-03-05'"
    })
    void badInputGetsItsCauseAndNoTable(String form, String expectedCause) throws Exception {
        HttpResponse<String> response = submitForm(form);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(Jsoup.parse(response.body())
                        .select(".error, #verdict, table")
                        .text())
                .startsWith("No result")
                .contains(expectedCause);
    }

    @Test
    void aBrowserSignsInAgainAndPrintsWholeIds() throws Exception {
        String uuid = "0b9f3c1e-7a52-4d6b-9c41-5e8a2f7d6b30";
        String patient = "https://fhir.mercy-hospital.example/r4/Patient/" + uuid;
        appendRecord(FhirSearchIT.createEvent(
                "printed", 7, "Practitioner/" + uuid, List.of(patient, "DiagnosticReport/" + uuid)));
        try (Browser browser = new Browser(root.resolve("printing"))) {
            browser.addPasswords(gateway.readToken("monitor"), gateway.readToken("reader"));
            browser.openPage(formatUrl(gateway, "/"));
            assertThat(browser.evaluateScript("document.title")).isEqualTo("Audit log status");
            browser.openPage(formatUrl(gateway, "/accounting"));
            searchInBrowser(browser, patient);
            assertThat(browser.evaluateScript("verdict.innerText")).startsWith("Complete.");

            browser.emulatePrinter();

            assertThat(browser.evaluateScript("""
                            [...document.querySelectorAll('td span')]
                                .filter(word => word.getClientRects().length == 1 && word.getBoundingClientRect().right <= innerWidth)
                                .map(word => word.innerText).join(' ')"""))
                    .contains(patient, "Practitioner/" + uuid, "DiagnosticReport/" + uuid);
            browser.openPage(formatUrl(gateway, "/"));
            assertThat(browser.evaluateScript("document.title")).isEqualTo("Audit log status");
        }
    }

    @Test
    void aBrowserShowsOtherPatientsOnlyInAPractitionersAccounting() throws Exception {
        List<String> patients =
                IntStream.range(0, 7).mapToObj(index -> "Patient/ward" + index).toList();
        appendRecord(FhirSearchIT.createEvent("ward", 8, "Practitioner/ward", patients));
        appendRecord(FhirSearchIT.createEvent("visitor", 8, "Patient/visitor", List.of("Patient/ward0")));
        appendRecord(FhirSearchIT.createEvent("unnamed", 8, "Practitioner/ward", List.of("Patient/ward0"))
                .replace("\"entity\":[", "\"entity\":[{\"name\":\"Jane Roe\",\"role\":{\"code\":\"1\"}},"));
        try (Browser browser = new Browser(root.resolve("withholding"))) {
            browser.addPasswords(gateway.readToken("reader"));
            browser.openPage(formatUrl(gateway, "/accounting"));

            searchInBrowser(browser, "Patient/ward0");
            assertThat(browser.evaluateScript("document.body.innerText"))
                    .contains("3 events", "(withheld: another patient)")
                    .doesNotContain("Roe", "visitor", "ward1");

            browser.evaluateScript("document.forms[0].agent.value = 'Practitioner/ward'");
            searchInBrowser(browser, "");
            assertThat(browser.evaluateScript("document.body.innerText"))
                    .contains(String.join("; ", patients), "Jane Roe");
        }
    }

    @Test
    void aBrowserExplainsADownloadAfterARestart() throws Exception {
        try (GatewayProcess other = new GatewayProcess(cluster, 3, "http.timeout_seconds = 60").start();
                Browser browser = new Browser(root.resolve("downloading"))) {
            browser.addPasswords(other.readToken("reader"));
            browser.openPage(formatUrl(other, "/accounting"));
            searchInBrowser(browser, "Patient/l7");
            assertThat(browser.evaluateScript("verdict.innerText")).startsWith("Warning.");
            other.terminate();
            other.start();

            browser.clickElement("#csv");

            assertThat(browser.evaluateScript("document.body.innerText"))
                    .contains("No result: the gateway no longer has this search's result; repeat the search.");
            browser.clickElement("#search");
            assertThat(browser.evaluateScript("document.title")).isEqualTo("Accounting of accesses");
        }
    }

    private static void searchInBrowser(Browser browser, String patient) throws Exception {
        assertThat(browser.evaluateScript("document.title")).isEqualTo("Accounting of accesses");
        browser.evaluateScript("document.forms[0].patient.value = '" + patient + "'");
        browser.clickElement("button");
    }

    private static String formatUrl(GatewayProcess server, String path) throws IOException {
        return "http://127.0.0.1:" + server.readSettings().http().port() + path;
    }

    private static void appendRecord(String record) throws Exception {
        assertThat(gateway.post("/v1/entries", record).statusCode()).isEqualTo(201);
    }

    private static Document searchPage(String field, String value) throws Exception {
        return Jsoup.parse(submitForm(field + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8))
                .body());
    }

    private static HttpResponse<String> submitForm(String form) throws Exception {
        return submitForm(gateway, form);
    }

    private static HttpResponse<String> submitForm(GatewayProcess server, String form) throws Exception {
        return server.send(server.createRequest("reader", "/accounting")
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(form)));
    }
}

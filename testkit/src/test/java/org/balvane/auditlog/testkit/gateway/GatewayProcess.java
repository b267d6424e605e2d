package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.seal.EntryPrinter;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.GatewaySetup;
import org.balvane.auditlog.gateway.store.StoreOrigin;
import org.balvane.auditlog.gateway.store.StoreTag;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The real gateway process of one member of a local cluster, with an HTTP client for it. */
final class GatewayProcess implements AutoCloseable {
    static final JsonMapper JSON = new JsonMapper();

    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Path directory;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final int member;
    private final int shardCount;
    private boolean mayReadAnyFile = true;
    private boolean logsNodeChanges;
    private Process process;

    /** {@code settings} are TOML documents that override those that {@code cluster up} wrote. */
    GatewayProcess(LocalCluster cluster, int member, String... settings) throws IOException {
        this.directory = cluster.getDirectory().getMember(member).getGatewayDirectory();
        this.member = member;
        this.shardCount = cluster.selectNodes(node -> node.member() == member).size();
        for (String setting : settings) {
            Files.writeString(getSettingsFile(), Toml.override(Files.readString(getSettingsFile()), setting));
        }
    }

    static String formatFileSource(Path directory, String pattern, String format) {
        return "{name = '%s', directory = '%s', pattern = '%s', format = '%s'}"
                .formatted(format, directory, pattern, format);
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!condition.call()) {
            assertThat(Instant.now()).as("timeout of: %s", description).isBefore(deadline);
            Thread.sleep(100);
        }
    }

    Path getFile(String name) {
        return directory.resolve(name);
    }

    void sendSignal(String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    String listOpenFiles() throws IOException {
        Process listing = new ProcessBuilder("ls", "-l", "/proc/" + process.pid() + "/fd").start();
        return new String(listing.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    Path getSettingsFile() {
        return getFile(GatewaySetup.SETTINGS_FILE_NAME);
    }

    GatewaySettings readSettings() throws IOException {
        return GatewaySettings.read(getSettingsFile());
    }

    String readLog() throws IOException {
        return Files.readString(getFile("gateway.log"));
    }

    String readToken(String caller) throws IOException {
        return Files.readString(getFile(caller + ".token")).strip();
    }

    /** Does for the configured data directory what {@code gateway init} does for the default one. */
    GatewayProcess declareNewStore(boolean isAdditional) throws IOException {
        Files.writeString(
                getSettingsFile(),
                Toml.override(
                        Files.readString(getSettingsFile()),
                        "store_id = " + StoreTag.generateTag().bits()));
        StoreOrigin.declareNew(getFile(readSettings().dataDirectory()), isAdditional);
        return this;
    }

    /** Makes each producer log the nodes that it joins and leaves. */
    GatewayProcess logNodeChanges() {
        logsNodeChanges = true;
        return this;
    }

    /** Makes file permissions apply to the gateway also if the tests run as root. */
    GatewayProcess enforcePermissions() {
        mayReadAnyFile = false;
        return this;
    }

    Auditlog.Result runCheck() throws IOException, InterruptedException {
        return Auditlog.run("check", "--gateway", getSettingsFile());
    }

    GatewayProcess start() throws Exception {
        return start(List.of());
    }

    /** {@code commandPrefix} has the words that run the gateway's command. */
    GatewayProcess start(List<String> commandPrefix) throws Exception {
        ProcessBuilder builder = Auditlog.createProcess("gateway", "--config", getSettingsFile());
        if (logsNodeChanges) {
            builder.environment()
                    .merge(
                            "AUDITLOG_JAVA_OPTIONS",
                            "-Dorg.slf4j.simpleLogger.log.org.balvane.auditlog.client.AppendLink=debug",
                            (inherited, added) -> inherited + " " + added);
        }
        List<String> command = new ArrayList<>(commandPrefix);
        command.addAll(builder.command());
        if (System.getProperty("user.name").equals("root") && !mayReadAnyFile) {
            ExternalPrograms.requireProgram("setpriv", "util-linux");
            command.addAll(0, List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"));
        }
        process = builder.command(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(getFile("gateway.log").toFile()))
                .start();
        waitUntil("the gateway listens", () -> {
            assertThat(process.isAlive()).as(readLog()).isTrue();
            try (Socket _ = connect()) {
                return true;
            } catch (IOException e) {
                return false;
            }
        });
        return this;
    }

    Socket connect() throws IOException {
        return new Socket(
                InetAddress.getLoopbackAddress(), readSettings().http().port());
    }

    void kill() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }

    void terminate() throws InterruptedException {
        process.destroy();
        assertThat(process.waitFor(TIMEOUT)).isTrue();
    }

    HttpRequest.Builder createRequest(String caller, String path) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + readSettings().http().port() + path))
                .timeout(TIMEOUT);
        return caller.isEmpty() ? request : request.header("Authorization", "Bearer " + readToken(caller));
    }

    HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> get(String caller, String path) throws IOException, InterruptedException {
        return send(createRequest(caller, path));
    }

    /** {@code headers} alternates names and values. */
    HttpResponse<String> post(String path, byte[] body, String... headers) throws IOException, InterruptedException {
        HttpRequest.Builder request = createRequest("shipper", path).POST(HttpRequest.BodyPublishers.ofByteArray(body));
        return send(headers.length == 0 ? request : request.headers(headers));
    }

    HttpResponse<String> post(String path, String body, String... headers) throws IOException, InterruptedException {
        return post(path, body.getBytes(StandardCharsets.UTF_8), headers);
    }

    /** Returns the entries of all members, by shard and then index. It uses the gateway's client, since a request would append an entry. */
    List<JsonNode> readAllEntries() throws Exception {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        ClientConfig config = ClientConfig.read(
                getSettingsFile().resolveSibling(readSettings().client()));
        EntryPrinter printer =
                new EntryPrinter(lines, config.getSealingDirectory().createOpener());
        try (AuditLogClient client = AuditLogClient.open(config, ClientOptions.DEFAULT.withTimeout(TIMEOUT))) {
            for (int shard = 0; shard < shardCount; shard++) {
                try (LogReader reader = client.read(shard, ReadOptions.from(0))) {
                    for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                        printer.print(page);
                    }
                }
            }
        }
        return lines.toString(StandardCharsets.UTF_8)
                .lines()
                .map(JSON::readTree)
                .toList();
    }

    /** Returns the entries of {@code shard} by HTTP requests of the largest size, until one is empty. Each may append an access entry. */
    List<JsonNode> pageThroughShard(int shard) throws Exception {
        List<JsonNode> entries = new ArrayList<>();
        for (boolean hasMore = true; hasMore; ) {
            HttpResponse<String> page =
                    get("reader", "/v1/shards/" + shard + "/entries?limit=10000&from=" + entries.size());
            assertThat(page.statusCode()).as(page.body()).isEqualTo(200);
            hasMore = entries.addAll(page.body().lines().map(JSON::readTree).toList());
        }
        return entries;
    }

    /** Returns the opened data of this member's entries with routing key {@code key}, in log order. */
    List<String> readOwnEntries(String key) throws Exception {
        return readAllEntries().stream()
                .filter(entry -> entry.get("member").asInt() == member
                        && decodeField(entry, "key").equals(key))
                .map(entry -> decodeField(entry, "entry"))
                .toList();
    }

    /** Joins the parts that {@code notice} names. */
    String readOversizeRecord(String notice) throws Exception {
        return String.join(
                "", readOwnEntries(JSON.readTree(notice).get("parts_key").asString()));
    }

    List<String> readGapCauses(String source) throws Exception {
        return readOwnEntries("auditlog:gap").stream()
                .map(JSON::readTree)
                .filter(gap -> gap.get("source").asString().equals(source))
                .map(gap -> gap.get("cause").asString())
                .toList();
    }

    /** Waits until the entries with {@code key} are as many as {@code expected}, and asserts that they are equal. */
    void expectEntries(String key, List<String> expected) throws Exception {
        waitUntil(
                expected.size() + " entries with key " + key,
                () -> readOwnEntries(key).size() >= expected.size());
        waitUntil("the spool is empty", () -> readMetric("spool_bytes{spool=\"sources\"}") == 0);
        assertThat(readOwnEntries(key)).isEqualTo(expected);
    }

    /** Ignores the gaps of restarts, which other tests cause too. */
    void expectSource(FollowedSource source, List<String> records, String... gapCauses) throws Exception {
        Callable<List<String>> savedCauses = () -> readGapCauses(source.name()).stream()
                .filter(cause -> !cause.equals("not_watching"))
                .toList();
        expectEntries(source.name(), records);
        waitUntil("the gap entries", () -> savedCauses.call().size() >= gapCauses.length);
        assertThat(savedCauses.call()).containsExactly(gapCauses);
        assertThat(readOwnEntries(source.name())).isEqualTo(records);
    }

    double readMetric(String name) throws Exception {
        String prefix = "auditlog_gateway_" + name + " ";
        return get("monitor", "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }

    static String decodeField(JsonNode entry, String name) {
        return Bytes.fromBase64(entry.get(name).asString()).toUtf8();
    }

    @Override
    public void close() throws InterruptedException {
        http.shutdownNow();
        if (process != null) {
            kill();
        }
    }
}

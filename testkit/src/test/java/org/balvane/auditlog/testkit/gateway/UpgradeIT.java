package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import tools.jackson.databind.JsonNode;

/** Continues everything that an earlier release left behind in a crash. The scripts in testkit/fixtures write them. */
@Timeout(600)
final class UpgradeIT {
    private static final Path ROOT = Path.of(System.getProperty("auditlog.root"));
    private static final Path CODED_FIXTURES = ROOT.resolve("testkit/fixtures/coded");
    private static final List<String> SEAL_VERSION_1_FIXTURES = List.of("3c921f4.tar.gz", "95175ef4.tar.gz");
    private static final int MEMBER_COUNT = 4;
    private static final int SHARD_COUNT = 2;
    private static final int GATEWAY_MEMBER = 2;
    private static final int ROTATED_MEMBER = 3;
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private LocalCluster cluster;

    static List<Path> listFixtures() throws IOException {
        return listFiles(ROOT.resolve("testkit/fixtures"), ".tar.gz").stream()
                .filter(file -> !file.startsWith(CODED_FIXTURES))
                .toList();
    }

    static List<Path> listCodedFixtures() throws IOException {
        return listFiles(CODED_FIXTURES, ".tar.gz");
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void storedDataOpensWholeAndTakesAppends(Path fixture) throws Exception {
        unpackCluster(fixture);
        restoreCursorInode();
        List<Path> receipts = listFiles(directory.resolve("receipts"), ".jsonl");
        assertThat(runWithGenesis(Stream.concat(Stream.of("verify", "receipts"), receipts.stream())))
                .contains("61 receipts");
        auditWithReceipts(directory.resolve("archive"));
        auditWithReceipts(getMember(1).path());

        try (FileChannel lock = openPortLockFile();
                FileLock _ = lock.lock();
                LocalCluster _ = cluster) {
            startNodes(cluster.getNodes());
            checkStoredEntries(SEAL_VERSION_1_FIXTURES.contains(String.valueOf(fixture.getFileName())));
            continueAppends();
            activateNewestVersion();
            continueGateway();
            restoreLostDisk();
            runWithGenesis(Stream.of(
                    "archive",
                    "--archive",
                    directory.resolve("archive"),
                    getMember(0).getDataDirectory(0),
                    getMember(0).getDataDirectory(1)));
            cluster.stop(cluster.getNodes());
        }
        auditWithReceipts(directory.resolve("archive"));
        auditWithReceipts(getMember(1).path());
    }

    @ParameterizedTest
    @MethodSource("listCodedFixtures")
    void codedHistoryAPendingChangeAGatewayPairAndACursorContinue(Path fixture) throws Exception {
        unpackCluster(fixture);
        String client = "--client=" + getMember(0).getClientFile();
        List<NodeId> nodes = cluster.selectNodes(node -> node.member() < MEMBER_COUNT);

        try (FileChannel lock = openPortLockFile();
                FileLock _ = lock.lock();
                LocalCluster _ = cluster) {
            cluster.start(nodes);
            assertThat(cluster.waitUntilReady(nodes, READY_TIMEOUT)).isEmpty();
            List<JsonNode> stored = parseLines(Files.readString(directory.resolve("expected/shard-0.jsonl")));
            List<JsonNode> entries = parseLines(Auditlog.runSuccessfully("read", client, "--shard=0", "--from=600"));
            assertThat(entries.subList(0, stored.size()))
                    .zipSatisfy(
                            stored,
                            (entry, expected) -> assertThat(entry.properties()).containsAll(expected.properties()));
            assertThat(parseLines(
                            Auditlog.runSuccessfully("export", client, "--cursor", directory.resolve("cursor.json"))))
                    .hasSize(20)
                    .isEqualTo(entries.subList(stored.size(), entries.size()));
            retryAtBothGateways();
            activatePendingChange(client);
            cluster.stop(nodes);
        }
        runWithGenesis(Stream.of(
                        Stream.of("audit"),
                        nodes.stream().map(node -> getMember(node.member()).getDataDirectory(0)),
                        listFiles(directory.resolve("receipts"), ".jsonl").stream()
                                .map(file -> "--receipts=" + file))
                .flatMap(arguments -> arguments));
    }

    private void unpackCluster(Path fixture) throws Exception {
        Commands.runSuccessfully(directory, "tar", "-xzf", fixture.toString(), "-C", directory.toString());
        cluster = LocalCluster.open(directory.resolve("cluster"), LaunchHooks.NONE);
        renewExpiringCertificates();
        // Unpacking makes a copy, which an upgrade in place does not.
        for (Path marker : listFiles(directory, "/copy-marker")) {
            new CopyMarker(marker.getParent()).confirmMove();
        }
    }

    /** Each gateway of the pair has saved one request. */
    private void retryAtBothGateways() throws Exception {
        for (int member = 0; member < 2; member++) {
            String entry = "request-" + member;
            JsonNode stored = GatewayProcess.JSON.readTree(directory.resolve("receipts/http-" + entry + ".jsonl"));
            try (GatewayProcess gateway = new GatewayProcess(cluster, member).start()) {
                HttpResponse<String> response =
                        gateway.post("/v1/entries", entry, "Routing-Key", "http", "Idempotency-Key", entry);
                assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
                assertThat(GatewayProcess.JSON.readTree(response.body()).get("index"))
                        .isEqualTo(stored.get("index"));
            }
        }
    }

    private void activatePendingChange(String client) throws Exception {
        MemberDirectory newcomer = new MemberDirectory(directory.resolve("newcomer"));
        runWithGenesis(Stream.of("member", "join", "--directory", newcomer.path()));
        Process process = Auditlog.createProcess("node", "--config", newcomer.getNodeSettingsFile(0))
                .redirectErrorStream(true)
                .redirectOutput(newcomer.getLogFile(0).toFile())
                .start();
        try {
            GatewayProcess.waitUntil(
                    "the pending change has activated",
                    () -> cluster.getProbe(new NodeId(0, 0)).readMetricValues().get("auditlog_epoch") == 2);
            Auditlog.runSuccessfully("read", client, "--shard=0", "--from=600", "--node=" + MEMBER_COUNT);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Genesis fixes the ports, so checkouts on one machine take turns. */
    private static FileChannel openPortLockFile() throws IOException {
        return FileChannel.open(
                Path.of(
                        System.getProperty("java.io.tmpdir"),
                        "auditlog-fixture-ports-" + System.getProperty("user.name")),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
    }

    private void checkStoredEntries(boolean hasSealVersion1) throws Exception {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            String printed = Files.readString(directory.resolve("expected/shard-" + shard + ".jsonl"));
            List<JsonNode> expected =
                    parseLines(hasSealVersion1 ? printed.replace("\"opened\"", "\"author_unverified\"") : printed);
            for (int member = 0; member < MEMBER_COUNT; member++) {
                List<JsonNode> actual = parseLines(Auditlog.runSuccessfully(
                        "read", "--client", getMember(0).getClientFile(), "--shard", shard, "--node", member));
                // A later release may print more fields.
                assertThat(actual)
                        .isNotEmpty()
                        .zipSatisfy(
                                expected,
                                (entry, stored) ->
                                        assertThat(entry.properties()).containsAll(stored.properties()));
                // A node that discarded its data would fetch the same entries from its peers.
                assertThat(cluster.getProbe(new NodeId(member, shard)).readMetricValues())
                        .containsEntry("auditlog_damage_reports_total", 0.0)
                        .allSatisfy((name, _) ->
                                assertThat(name).doesNotStartWith("auditlog_warnings_total{kind=\"rollback\""));
            }
        }
    }

    private void continueAppends() throws Exception {
        Path interrupted = directory.resolve("interrupted/resumed.jsonl");
        appendLines(0, "resumed", interrupted, List.of("resumed 1", "edited")).expectExitCode(2);
        appendLines(0, "resumed", interrupted, createLines("resumed", 3)).expectExitCode(0);
        assertThat(lookUpEntries(0, "resumed")).isEqualTo(createLines("resumed", 3));
        Files.move(interrupted, directory.resolve("receipts/resumed.jsonl"));

        for (Map.Entry<Integer, String> keyOfMember :
                Map.of(0, "sealed", 1, "plain", ROTATED_MEMBER, "rotated").entrySet()) {
            String key = keyOfMember.getValue();
            appendLines(
                            keyOfMember.getKey(),
                            key,
                            directory.resolve("receipts/new-" + key + ".jsonl"),
                            List.of(key + " 21"))
                    .expectExitCode(0);
            assertThat(lookUpEntries(keyOfMember.getKey(), key)).isEqualTo(createLines(key, 21));
        }
    }

    private void activateNewestVersion() throws Exception {
        for (int member = 0; member < MEMBER_COUNT; member++) {
            Auditlog.runSuccessfully(
                    "upgrade", "activate", "--client", getMember(member).getOperatorFile());
        }
        for (NodeId node : cluster.getNodes()) {
            GatewayProcess.waitUntil(
                    node + " is at the newest ledger version",
                    () -> cluster.getProbe(node).readMetricValues().get("auditlog_ledger_version")
                            == LedgerVersion.NEWEST);
        }
    }

    private void continueGateway() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, GATEWAY_MEMBER).start()) {
            gateway.expectEntries("http", List.of("saved", "spooled"));
            Files.writeString(getSourceFile(), "file 16\n", StandardOpenOption.APPEND);
            gateway.expectEntries("file", createLines("file", 16));
            GatewayProcess.waitUntil(
                    "the gap entry", () -> gateway.readGapCauses("file").equals(List.of("not_watching")));

            JsonNode stored = GatewayProcess.JSON.readTree(directory.resolve("receipts/http.jsonl"));
            assertThat(gateway.get("reader", "/v1/shards/" + stored.get("shard") + "/receipts/" + stored.get("index"))
                            .body())
                    .contains(stored.get("leaf").asString());
            for (String entry : List.of("saved", "spooled", "new")) {
                HttpResponse<String> response =
                        gateway.post("/v1/entries", entry, "Routing-Key", "http", "Idempotency-Key", entry);
                assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
                Files.writeString(directory.resolve("receipts/http-" + entry + ".jsonl"), response.body());
            }
            assertThat(gateway.readOwnEntries("http")).containsExactly("saved", "spooled", "new");
        }
    }

    /** Restarts a node whose key was rotated with only the files that the runbook names. */
    private void restoreLostDisk() throws Exception {
        List<NodeId> nodes = List.of(new NodeId(ROTATED_MEMBER, 0));
        cluster.kill(nodes);
        MemberDirectory member = getMember(ROTATED_MEMBER);
        ClusterGenerator.deleteTree(member.getDataDirectory(0));
        String runbook = Files.readString(ROOT.resolve("docs/runbooks.md"))
                .replaceFirst("(?s).*## A lost disk(.*?)\n## .*", "$1");
        for (String name : List.of("genesis.json", "configurations.json")) {
            if (runbook.contains("`" + name + "`")) {
                Files.copy(
                        directory.resolve("cluster", name),
                        member.getNodeDirectory(0).resolve(name));
            }
        }
        member.updateNodeSettings(0, List.of("genesis_file = 'genesis.json'"));
        startNodes(nodes);
    }

    private void renewExpiringCertificates() throws Exception {
        for (int number = 0; number < MEMBER_COUNT; number++) {
            MemberDirectory member = getMember(number);
            for (Path file : listFiles(member.path(), ".pem")) {
                if (!file.endsWith("authority.pem")
                        && Credentials.read(file)
                                .getExpiry()
                                .isBefore(Instant.now().plus(Duration.ofDays(30)))) {
                    Path issuer = file.startsWith(member.getGatewayDirectory())
                            ? file.resolveSibling("authority.pem")
                            : member.getAuthorityFile();
                    CertificateAuthority.read(issuer)
                            .renew(Credentials.read(file))
                            .write(file);
                }
            }
        }
    }

    /** Unpacking gave the followed file a new inode, which an upgrade in place does not. The cursor's position is unchanged. */
    private void restoreCursorInode() throws Exception {
        byte[] oldKey = encodeCursorKey(Long.parseLong(
                Files.readString(directory.resolve("expected/inode")).strip()));
        long inode = (long) Files.getAttribute(getSourceFile(), "unix:ino");
        byte[] newKey = encodeCursorKey(inode);
        String path = getMember(GATEWAY_MEMBER)
                .getGatewayDirectory()
                .resolve("gateway-data/database")
                .toString();
        List<ColumnFamilyHandle> tables = new ArrayList<>();
        try (Options options = new Options();
                RocksDB database = RocksDB.open(
                        path,
                        RocksDB.listColumnFamilies(options, path).stream()
                                .map(ColumnFamilyDescriptor::new)
                                .toList(),
                        tables)) {
            int cursorCount = 0;
            for (ColumnFamilyHandle table : tables) {
                byte[] cursor = database.get(table, oldKey);
                if (cursor != null) {
                    database.delete(table, oldKey);
                    database.put(table, newKey, cursor);
                    cursorCount++;
                }
                cursorCount += replaceCursorIdentity(database, table, inode);
            }
            assertThat(cursorCount).isOne();
        }
    }

    /** Since 95175ef4, a cursor's value starts with the inode and the birth time, which is 0 if unknown. Returns the row count. */
    private static int replaceCursorIdentity(RocksDB database, ColumnFamilyHandle table, long inode) throws Exception {
        Bytes prefix = new Encoder().writeU8(1).writeString("file").toBytes();
        int rowCount = 0;
        try (RocksIterator rows = database.newIterator(table)) {
            for (rows.seek(prefix.toByteArray());
                    rows.isValid() && Bytes.wrap(rows.key()).startsWith(prefix);
                    rows.next()) {
                database.put(
                        table,
                        rows.key(),
                        ByteBuffer.wrap(rows.value()).putLong(inode).putLong(0).array());
                rowCount++;
            }
        }
        return rowCount;
    }

    private static byte[] encodeCursorKey(long inode) {
        return new Encoder().writeString("file").writeI64(inode).toBytes().toByteArray();
    }

    private void startNodes(List<NodeId> nodes) throws Exception {
        cluster.start(nodes);
        GatewayProcess.waitUntil(
                nodes + " are ready",
                () -> cluster.waitUntilReady(cluster.getNodes(), READY_TIMEOUT).isEmpty());
    }

    private Auditlog.Result appendLines(int member, String key, Path receipts, List<String> lines) throws Exception {
        return Auditlog.run(
                "append",
                "--resume",
                "--client",
                getMember(member).getClientFile(),
                "--key",
                key,
                "--receipts",
                receipts,
                Files.write(directory.resolve("input"), lines));
    }

    private List<String> lookUpEntries(int member, String key) throws Exception {
        return LookupOutput.parse(Auditlog.run(
                        "lookup",
                        "--client",
                        getMember(member).getClientFile(),
                        "--key",
                        key,
                        "--member",
                        member,
                        "--exclude-source=*"))
                .expectOmissions()
                .listEntries();
    }

    private void auditWithReceipts(Path log) throws Exception {
        runWithGenesis(Stream.concat(
                Stream.of("audit", log),
                listFiles(directory.resolve("receipts"), ".jsonl").stream().map(file -> "--receipts=" + file)));
    }

    private String runWithGenesis(Stream<Object> arguments) throws Exception {
        return Auditlog.runSuccessfully(Stream.concat(
                        arguments, Stream.of("--genesis", cluster.getDirectory().getGenesisFile()))
                .toArray());
    }

    private MemberDirectory getMember(int member) {
        return cluster.getDirectory().getMember(member);
    }

    private Path getSourceFile() {
        return getMember(GATEWAY_MEMBER).getGatewayDirectory().resolve("source/records.txt");
    }

    private static List<String> createLines(String key, int lineCount) {
        return IntStream.rangeClosed(1, lineCount)
                .mapToObj(number -> key + " " + number)
                .toList();
    }

    private static List<JsonNode> parseLines(String text) {
        return text.lines().map(GatewayProcess.JSON::readTree).toList();
    }

    private static List<Path> listFiles(Path root, String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }
}

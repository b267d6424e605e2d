package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands that continue from an earlier run's result: export, prove consistency and audit. */
final class IncrementalCommandsIT {
    @TempDir
    private Path root;

    @Test
    void printsEachOwnEntryOfAllShardsAcrossSignalsAndKills() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE)) {
            Path client = getClientFile(cluster, 0);
            Path cursor = root.resolve("cursor");
            appendLines(cluster, 1, "a", 20);
            List<String> expected = new ArrayList<>(appendLines(cluster, 0, "a", 300));
            expected.addAll(appendLines(cluster, 0, "d", 300));
            String first = Auditlog.runSuccessfully("export", "--client", client, "--cursor", cursor);
            assertThat(first).contains("\"shard\":0", "\"shard\":1");
            assertThat(parseEntries(first)).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(Auditlog.runSuccessfully("export", "--client", client, "--cursor", cursor))
                    .isEmpty();

            assertThat(Auditlog.run("export", "--client", client, "--cursor", cursor, "--skip-to", "1=20000")
                            .expectExitCode(2)
                            .errors())
                    .contains("ends before");
            List<Object> ofOtherMember = new ArrayList<>(
                    List.of("export", "--client", client, "--cursor", root.resolve("other"), "--member", "member-1"));
            Auditlog.Result closed = Auditlog.run(ofOtherMember.toArray()).expectExitCode(2);
            assertThat(closed.output()).isEmpty();
            assertThat(closed.errors()).contains("index 0 is sealed");
            ofOtherMember.add("--allow-closed");
            assertThat(Auditlog.runSuccessfully(ofOtherMember.toArray()).lines())
                    .hasSize(20)
                    .allMatch(line -> line.contains("\"closed\""));

            Path feed = root.resolve("feed");
            Process terminated = startFollower(client, cursor, feed);
            try {
                List<String> lines = appendLines(cluster, 0, "b", 5);
                GatewayProcess.waitUntil(
                        "the new entries", () -> Files.readAllLines(feed).size() == 5);
                assertThat(Auditlog.run("export", "--client", client, "--cursor", cursor)
                                .expectExitCode(3)
                                .errors())
                        .contains("another export");
                assertThat(parseEntries(Files.readString(feed))).isEqualTo(lines);
                for (String key : List.of("rotated", "rotated-again")) {
                    Files.move(feed, root.resolve(key));
                    Files.createFile(feed);
                    lines = appendLines(cluster, 0, key, 1);
                    GatewayProcess.waitUntil(
                            "the new feed has a line",
                            () -> Files.readString(feed).endsWith("\n"));
                }
                terminated.destroy();
                terminated.waitFor();
                assertThat(parseEntries(Files.readString(feed))).isEqualTo(lines);
            } finally {
                terminated.destroyForcibly();
            }
            assertThat(Auditlog.runSuccessfully("export", "--client", client, "--cursor", cursor))
                    .isEmpty();

            // The consumer never reads, so the export blocks inside a page.
            List<String> backlog = appendLines(cluster, 0, "c", 3000);
            Process killed = Auditlog.createProcess("export", "--client", client, "--cursor", cursor)
                    .start();
            GatewayProcess.waitUntil(
                    "the first output", () -> killed.getInputStream().available() > 0);
            killed.toHandle().destroyForcibly();
            Files.write(feed, killed.getInputStream().readAllBytes());
            killed.waitFor();
            Files.writeString(feed, "{\"torn", StandardOpenOption.APPEND);
            assertThat(Auditlog.createProcess("export", "--client", client, "--cursor", cursor)
                            .redirectOutput(ProcessBuilder.Redirect.appendTo(feed.toFile()))
                            .start()
                            .waitFor())
                    .isZero();
            assertThat(parseEntries(Files.readString(feed).replaceFirst(".*\\{\"torn\n", "")))
                    .containsAll(backlog);

            // A feed that export cannot read gets a newline after a torn line, and none after a complete one.
            for (String tail : List.of("{\"torn", "")) {
                long lineCount = Files.readAllLines(feed).size();
                Files.writeString(feed, tail, StandardOpenOption.APPEND);
                appendLines(cluster, 0, "unreadable" + tail.length(), 1);
                exportToUnreadableFeed(client, cursor, feed);
                assertThat(Files.readAllLines(feed)).hasSize((int) lineCount + (tail.isEmpty() ? 1 : 2));
            }

            try (AuditLogClient reading = AuditLogClient.open(client);
                    LogReader reader = reading.read(reading.computeShard(Bytes.fromUtf8("a")), ReadOptions.from(0))) {
                reader.limitDataToMember(0);
                assertThat(reader.readNext())
                        .hasSizeGreaterThan(20)
                        .allMatch(entry -> (entry.getData().length() == 0) == (entry.getIndex() < 20));
            }
        }
    }

    @Test
    void stopsAtPrunedEntriesAndContinuesFromTheArchive() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            Path client = getClientFile(cluster, 0);
            Path cursor = root.resolve("cursor");
            List<String> archived = appendLines(cluster, 0, "a", 3);
            Pruning.pruneAllNodes(cluster, root, 3);
            List<String> held = appendLines(cluster, 0, "b", 2);
            List<Object> fromArchive = new ArrayList<>(List.of(
                    "export",
                    "--cursor",
                    cursor,
                    "--genesis",
                    cluster.getDirectory().getGenesisFile(),
                    "--archive",
                    root.resolve("archive-0")));

            Auditlog.Result refused = Auditlog.run("export", "--client", client, "--cursor", cursor)
                    .expectExitCode(2);
            assertThat(refused.output()).isEmpty();
            assertThat(refused.errors()).contains("--archive");
            List<NodeId> possibleHolder = List.of(new NodeId(3, 0));
            cluster.kill(possibleHolder);
            Auditlog.run("export", "--client", client, "--cursor", cursor).expectExitCode(3);
            cluster.start(possibleHolder);
            assertThat(Auditlog.run(fromArchive.toArray()).expectExitCode(2).errors())
                    .contains("expected an identity");
            fromArchive.addAll(List.of("--sealing-directory", client.resolveSibling("sealing")));
            assertThat(parseEntries(Auditlog.runSuccessfully(fromArchive.toArray())))
                    .isEqualTo(archived);
            assertThat(parseEntries(Auditlog.runSuccessfully("export", "--client", client, "--cursor", cursor)))
                    .isEqualTo(held);
            assertThat(parseEntries(Auditlog.runSuccessfully(
                            "export", "--client", client, "--cursor", root.resolve("new"), "--skip-to", "0=3")))
                    .isEqualTo(held);

            Files.writeString(cursor, Files.readString(cursor).replace("member-0", "member-0 "));
            assertThat(Auditlog.run("export", "--client", client, "--cursor", cursor)
                            .expectExitCode(2)
                            .errors())
                    .contains("has not had that name");
            Files.writeString(cursor, "{");
            assertThat(Auditlog.run("export", "--client", client, "--cursor", cursor)
                            .expectExitCode(2)
                            .errors())
                    .contains(cursor.toString());
        }
    }

    @Test
    void exportsCodedRangesAndTheirSuccessorsWithOneCursor() throws Exception {
        Path path = root.resolve("cluster");
        Auditlog.runSuccessfully("cluster", "up", "--directory", path, "--full-copy-period=2s", "--range-bytes=20000");
        try (LocalCluster cluster = LocalCluster.open(path, LaunchHooks.NONE)) {
            Object[] export = {"export", "--client", getClientFile(cluster, 0), "--cursor", root.resolve("cursor")};
            List<String> first = appendLines(cluster, 0, "a", 200);
            assertThat(parseEntries(Auditlog.runSuccessfully(export))).isEqualTo(first);
            appendLines(cluster, 1, "other", 200);
            List<String> coded = appendLines(cluster, 0, "b", 200);
            waitUntilCoded(cluster, 0, 600);
            List<String> recent = appendLines(cluster, 0, "c", 2);

            assertThat(parseEntries(Auditlog.runSuccessfully(export)))
                    .isEqualTo(Stream.concat(coded.stream(), recent.stream()).toList());
        }
    }

    @Test
    void aConsistencyProofStartsAtAnEarlierOneOrAtATlogProof() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            Path client = getClientFile(cluster, 0);
            appendLines(cluster, 0, "first", 1);
            Path proof = Files.writeString(
                    root.resolve("proof"),
                    Auditlog.runSuccessfully("prove", "inclusion", "--client", client, "--shard", 0, "--index", 0));
            for (int size = 2; size <= 3; size++) {
                appendLines(cluster, 0, "size-" + size, 1);
                Files.writeString(
                        proof,
                        Auditlog.runSuccessfully(
                                "prove", "consistency", "--client", client, "--shard", 0, "--receipts", proof));

                assertThat(Files.readString(proof))
                        .containsSubsequence(
                                "old_checkpoint", "\\n" + (size - 1) + "\\n", "new_checkpoint", "\\n" + size + "\\n");
                Auditlog.runSuccessfully(
                        "verify",
                        "consistency",
                        "--genesis",
                        cluster.getDirectory().getGenesisFile(),
                        proof);
            }
        }
    }

    @Test
    void anAuditContinuesFromAnEarlierReport() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            Path genesis = cluster.getDirectory().getGenesisFile();
            Path archive = root.resolve("archive-0");
            appendLines(cluster, 0, "a", 2);
            Pruning.archiveAllNodes(cluster, root, 2);
            Path report = Files.writeString(
                    root.resolve("report"),
                    Auditlog.runSuccessfully(
                            "audit", "--genesis", genesis, "--json", "--since", "2020-01-01T00:00Z", archive));
            appendLines(cluster, 0, "b", 3);
            Pruning.archiveAllNodes(cluster, root, 5);

            assertThat(Auditlog.runSuccessfully("audit", "--genesis", genesis, "--continue", report, archive))
                    .contains("shard 0: size 5", "OK: the log after the earlier audit");
            Files.writeString(
                    report, Files.readString(report).replaceFirst("\"verified\" *: *true", "\"verified\":false"));
            assertThat(Auditlog.run("audit", "--genesis", genesis, "--continue", report, archive)
                            .expectExitCode(2)
                            .errors())
                    .contains("an audit that failed");
        }
    }

    @Test
    void periodsOfCodedHistoryNeedOnlyTheirOwnRanges() throws Exception {
        Path path = root.resolve("cluster");
        Auditlog.runSuccessfully("cluster", "up", "--directory", path, "--full-copy-period=2s", "--range-bytes=16384");
        try (LocalCluster cluster = LocalCluster.open(path, LaunchHooks.NONE)) {
            List<Instant> times = new ArrayList<>();
            for (int round = 0; round < 7; round++) {
                appendLines(cluster, 0, "round-" + round, 100);
                waitUntilCoded(cluster, 0, 100L * (round + 1));
                times.add(Instant.now());
            }
            waitUntilCoded(cluster, 1, 700);
            cluster.stop(cluster.getNodes());
            Path report = root.resolve("report");

            JsonNode first = auditPeriod(cluster, "first", "--since", times.get(1), "--until", times.get(2));
            Files.writeString(report, first.toString());
            JsonNode second = auditPeriod(cluster, "second", "--since", times.get(2), "--until", times.get(3));
            JsonNode rest = auditPeriod(cluster, "rest", "--continue", report);

            assertThat(second.at("/shards/0/since_hash")).isEqualTo(first.at("/shards/0/checkpoint_hash"));
            assertThat(rest.at("/shards/0/size").asLong()).isEqualTo(700);
            List<SegmentFile> rebuilt = SegmentFiles.list(root.resolve("first"));
            // The log time lags, so it may place one more round before each bound.
            assertThat(rebuilt.getFirst().range().firstIndex()).isBetween(100L, 300L);
            assertThat(rebuilt.getLast().range().endIndex()).isBetween(300L, 600L);
        }
    }

    private JsonNode auditPeriod(LocalCluster cluster, String name, Object... options) throws Exception {
        List<Object> command = new ArrayList<>(
                List.of("audit", "--genesis", cluster.getDirectory().getGenesisFile(), "--json"));
        command.addAll(List.of(options));
        command.addAll(List.of("--rebuild-directory", root.resolve(name)));
        Stream.of(0, 1)
                .forEach(member ->
                        command.add(cluster.getDirectory().getMember(member).getDataDirectory(0)));
        return JsonMapper.shared().readTree(Auditlog.runSuccessfully(command.toArray()));
    }

    private static void waitUntilCoded(LocalCluster cluster, int member, long entryCount) throws Exception {
        Path data = cluster.getDirectory().getMember(member).getDataDirectory(0);
        GatewayProcess.waitUntil("member " + member + " has deleted its full copies", () -> {
            try {
                BlockHeader start = SegmentReader.readStart(
                                SegmentFiles.list(data).getFirst())
                        .header();
                return start != null && start.treeSize() == entryCount;
            } catch (NoSuchFileException _) {
                return false;
            }
        });
    }

    private static void exportToUnreadableFeed(Path client, Path cursor, Path feed) throws Exception {
        ProcessBuilder builder = Auditlog.createProcess("export", "--client", client, "--cursor", cursor);
        List<String> command = new ArrayList<>(builder.command());
        if (System.getProperty("user.name").equals("root")) {
            ExternalPrograms.requireProgram("setpriv", "util-linux");
            command.addAll(0, List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"));
        }
        Files.setPosixFilePermissions(feed, PosixFilePermissions.fromString("-w-------"));
        assertThat(builder.command(command)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(feed.toFile()))
                        .start()
                        .waitFor())
                .isZero();
        Files.setPosixFilePermissions(feed, PosixFilePermissions.fromString("rw-------"));
    }

    private static Process startFollower(Path client, Path cursor, Path output) throws IOException {
        return Auditlog.createProcess("export", "--client", client, "--cursor", cursor, "--follow")
                .redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private List<String> appendLines(LocalCluster cluster, int member, String key, int count) throws Exception {
        String name = member + "-" + key;
        List<String> lines =
                IntStream.range(0, count).mapToObj(index -> name + "-" + index).toList();
        Auditlog.runSuccessfully(
                "append",
                "--client",
                getClientFile(cluster, member),
                "--key",
                key,
                "--receipts",
                root.resolve(name + ".jsonl"),
                Files.write(root.resolve(name), lines));
        return lines;
    }

    private static Path getClientFile(LocalCluster cluster, int member) {
        return cluster.getDirectory().getMember(member).getClientFile();
    }

    private static List<String> parseEntries(String output) {
        return output.lines()
                .map(line -> GatewayProcess.decodeField(GatewayProcess.JSON.readTree(line), "entry"))
                .toList();
    }
}

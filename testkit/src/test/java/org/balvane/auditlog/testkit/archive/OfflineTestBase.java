package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Runs the offline commands on logs that {@link TestChain} builds, so that no node has to start. */
public abstract class OfflineTestBase {
    final TestCluster cluster = new TestCluster(4, 2);
    final TestChain chain = new TestChain(cluster, 0);

    /** A routing key of shard 0 that no other entry has. */
    final String key =
            new TestChain(cluster, 0).createEntries(1000, 1).getLast().key().toUtf8();

    @TempDir
    Path root;

    Path genesis;
    Path archive;

    /** The directory of genesis.json never has a configurations.json. */
    @BeforeEach
    void writeGenesis() throws IOException {
        genesis = root.resolve("genesis.json");
        archive = root.resolve("archive");
        GenesisFile.write(genesis, cluster.chain);
    }

    /** Appends blocks of 10 entries; about four fill a segment. */
    static TestChain appendBlocks(TestChain target, int blockCount) {
        for (int i = 0; i < blockCount; i++) {
            target.appendEntries(10, 300);
        }
        return target;
    }

    static void flipBit(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
    }

    static Path findSegment(Path directory, int position) throws IOException {
        return SegmentFiles.list(directory).get(position).path();
    }

    Path writeLog(String name, TestChain source) throws IOException {
        return TestLogs.writeLog(root.resolve(name), source);
    }

    Path writeReceipts(TestChain source) throws IOException {
        return TestLogs.writeReceipts(
                root.resolve("receipts.jsonl"),
                TestLogs.createReceipts(source),
                source.getState().getConfigurations());
    }

    /** Runs the words of {@code command} with {@code --genesis}. */
    Auditlog.Result runOffline(String command, Object... arguments) throws Exception {
        return Auditlog.run(Stream.of(command.split(" ", -1), new Object[] {"--genesis", genesis}, arguments)
                .flatMap(Stream::of)
                .toArray());
    }

    Auditlog.Result runOnArchive(String command, Object... arguments) throws Exception {
        return runOffline(
                command,
                Stream.concat(Stream.of("--archive", archive), Stream.of(arguments))
                        .toArray());
    }

    Auditlog.Result runOnS3(MockS3 server, String command, Object... arguments) throws Exception {
        return runOffline(
                command,
                Stream.concat(
                                Stream.of("--archive", "s3://audit", "--s3-config", server.writeSettings(root)),
                                Stream.of(arguments))
                        .toArray());
    }

    /** Returns what the independent verifier prints for {@code path}, errors included. */
    String runGoVerifier(String kind, Path path) throws Exception {
        return runGoVerifier(kind, genesis, path);
    }

    public static String runGoVerifier(String kind, Path genesis, Path path) throws Exception {
        ExternalPrograms.requireProgram("go", "golang-go");
        return new ProcessBuilder("go", "run", ".", kind, genesis.toString(), path.toString())
                .directory(
                        Path.of(System.getProperty("auditlog.root"), "verifier").toFile())
                .redirectErrorStream(true)
                .start()
                .inputReader()
                .readAllAsString();
    }

    /** Returns the indexes that a successful {@code read} printed. */
    static List<Long> parseIndexes(Auditlog.Result result) {
        return result.expectExitCode(0)
                .output()
                .lines()
                .map(line -> JsonMapper.shared().readTree(line).get("index").asLong())
                .toList();
    }

    /** Returns the indexes that a {@code lookup} printed, whose verdict may omit only shard 1 and, with an index, what that does. */
    static List<Long> parseMatchIndexes(Auditlog.Result result) {
        LookupOutput output = LookupOutput.parse(result);
        assertThat(output.verdict().get("omissions"))
                .allMatch(omission -> omission.get("kind").asString().equals("unverified_index")
                        || omission.get("shard").asInt() == 1);
        return output.listIndexes();
    }

    /** Appends 50 other entries and one of {@link #key}, whose index it returns. */
    long appendMatch(TestChain target, String text) {
        return appendBlocks(target, 5)
                .appendEntries(new ProducerId(1, 0, 0), List.of(new Entry(Bytes.fromUtf8(key), Bytes.fromUtf8(text))))
                .getFirstIndex();
    }

    void closeWindow(long timeMillis) {
        TestLogs.closeWindow(cluster, chain, timeMillis);
    }

    /** Archives a log with one match in each of six scoring windows, at the log times 0 to 5 s, and returns their indexes. */
    List<Long> archiveSixWindows() throws Exception {
        List<Long> indexes = new ArrayList<>();
        for (int window = 1; window <= 6; window++) {
            indexes.add(appendMatch(chain, "match"));
            closeWindow(1000L * window);
        }
        runOnArchive("archive", writeLog("data", appendBlocks(chain, 12))).expectExitCode(0);
        return indexes;
    }

    Path writeOneSegment(String name, TestChain source) throws IOException {
        try (LogStore store =
                TestLogs.openStore(root.resolve(name), source.getOrigin(), LogStore.DEFAULT_SEGMENT_BYTES)) {
            for (long height = 1; height <= source.getHeight(); height++) {
                TestLogs.storeBlock(store, source.getBlock(height), source.createSnapshot(height));
            }
        }
        return root.resolve(name);
    }
}

package org.balvane.auditlog.testkit.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs the offline commands on logs that {@link TestChain} builds, so that no node has to start. */
abstract class OfflineTestBase {
    final TestCluster cluster = new TestCluster(4, 2);
    final TestChain chain = new TestChain(cluster, 0);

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
}

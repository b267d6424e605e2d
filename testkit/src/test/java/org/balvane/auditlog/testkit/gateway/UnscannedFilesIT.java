package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.concatenateLists;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createRecords;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that no listing of the directory shows. All tests share one gateway. */
class UnscannedFilesIT {
    private static final List<String> FIRST_RECORDS = List.of("first");

    @TempDir
    static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;
    private static SourcePool pool;

    private interface FileChange {
        void applyChange() throws Exception;
    }

    @BeforeAll
    static void startGateway() throws Exception {
        pool = new SourcePool(root);
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        gateway = new GatewayProcess(cluster, 0, pool.getSettings(), "newline_timeout_seconds = 1").start();
    }

    @AfterAll
    static void stopGateway() throws Exception {
        gateway.close();
        cluster.close();
    }

    @Test
    void reportsANewFileWhoseDirectoryIsReplaced() throws Exception {
        FollowedSource source = startSource();

        changeBetweenPolls(() -> {
            source.appendText("b.log", "lost\n");
            Files.move(source.directory(), root.resolve("replaced"));
            Files.createDirectory(source.directory());
        });

        expectGapEntry(source, FIRST_RECORDS);
    }

    @Test
    void reportsADirectoryThatComesAndGoes() throws Exception {
        FollowedSource source = startSource();

        changeBetweenPolls(() -> {
            Path original = Files.move(source.directory(), root.resolve("original"));
            Files.createDirectory(source.directory());
            source.appendText("b.log", "lost\n");
            Files.move(source.directory(), root.resolve("short-lived"));
            Files.move(original, source.directory());
        });

        expectGapEntry(source, FIRST_RECORDS);
    }

    @Test
    void reportsANewFileThatIsMovedOutJustBeforeAnotherIsMovedIn() throws Exception {
        FollowedSource source = startSource();
        Path incoming = Files.writeString(root.resolve("incoming"), "second\n");

        changeBetweenPolls(() -> {
            Files.move(source.appendText("b.log", "lost\n"), root.resolve("outgoing"));
            Files.move(incoming, source.getFile("c.log"));
        });

        expectGapEntry(source, List.of("first", "second"));
    }

    @Test
    void reportsTheTargetOfALinkThatRotatesTwice() throws Exception {
        FollowedSource source = startSource();
        Path target = Files.createDirectory(root.resolve("target")).resolve("0.log");
        Files.createSymbolicLink(source.getFile("b.log"), Files.writeString(target, "second\n"));
        gateway.expectEntries(source.name(), List.of("first", "second"));

        changeBetweenPolls(() -> {
            Files.move(target, target.resolveSibling("0.log.1"));
            Files.move(Files.writeString(target, "lost\n"), target.resolveSibling("0.log.2"));
            Files.writeString(target, "third\n");
        });

        expectGapEntry(source, List.of("first", "second", "third"));
    }

    @Test
    void reportsANewFileThatIsEmptied() throws Exception {
        FollowedSource source = startSource();

        changeBetweenPolls(() -> FollowedSource.truncateFile(source.appendText("b.log", "lost\n"), 0));

        expectGapEntry(source, FIRST_RECORDS);
    }

    @Test
    void rotationsBetweenTwoPollsCauseNoGapEntry() throws Exception {
        FollowedSource source = startSource();

        changeBetweenPolls(() -> {
            Files.move(source.getFile("a.log"), source.getFile("a.log.1"));
            source.appendText("a.log", "second\n");
            Files.move(source.getFile("a.log.1"), source.getFile("a.log.2"));
            Files.move(source.getFile("a.log"), source.getFile("a.log.1"));
            Files.setPosixFilePermissions(
                    Files.createFile(source.getFile("a.log")), PosixFilePermissions.fromString("rw-r-----"));
        });
        gateway.expectSource(source, List.of("first", "second"));
        source.appendText("a.log", "third\n");

        gateway.expectSource(source, List.of("first", "second", "third"));
        assertThat(gateway.readGapCauses(source.name())).isEmpty();
    }

    /** The first records fill more than the sample at the start of the file, and the size never changes. */
    @Test
    void savesRecordsThatOverwriteTheZeroBytesOfAMappedFile() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        List<String> early = createRecords("early", 1000);
        List<String> late = createRecords("late", 5);
        Path file = root.resolve("mapped");
        try (FileChannel channel = FileChannel.open(
                file, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            MappedByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, 1 << 20);
            mapping.put(encodeLines(early));
            Files.move(file, source.getFile("a.log"));
            gateway.expectEntries(source.name(), early);
            waitUntil(
                    "the newline timeout",
                    () -> !gateway.readGapCauses(source.name()).isEmpty());

            mapping.put(encodeLines(late));

            gateway.expectEntries(source.name(), concatenateLists(early, late));
            assertThat(Files.size(source.getFile("a.log"))).isEqualTo(1 << 20);
        }
    }

    private static void expectGapEntry(FollowedSource source, List<String> records) throws Exception {
        gateway.expectSource(source, records);
        waitUntil("the gap entry", () -> gateway.readGapCauses(source.name()).contains("not_watching"));
    }

    private static byte[] encodeLines(List<String> records) {
        return (String.join("\n", records) + "\n").getBytes(StandardCharsets.UTF_8);
    }

    private static FollowedSource startSource() throws Exception {
        FollowedSource source = pool.takeSource("lines");
        source.appendLines("a.log", FIRST_RECORDS);
        gateway.expectSource(source, FIRST_RECORDS);
        assertThat(gateway.readGapCauses(source.name())).isEmpty();
        return source;
    }

    /** The pause is much shorter than the 2 s after which the gateway reports any change of the directory. */
    private static void changeBetweenPolls(FileChange change) throws Exception {
        gateway.sendSignal("STOP");
        try {
            change.applyChange();
        } finally {
            gateway.sendSignal("CONT");
        }
    }
}

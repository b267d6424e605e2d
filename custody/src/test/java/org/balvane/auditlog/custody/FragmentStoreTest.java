package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Four members that move their fragments to directories of their own. */
class FragmentStoreTest {
    @TempDir
    private Path directory;

    private TestShard shard;

    @BeforeEach
    void codeHistory() throws Exception {
        shard = new TestShard(directory, 4);
        shard.startNodes();
        shard.setPolicy(100_000);
        shard.appendBlocks(40);
        shard.certifyAll();
        // The existing files move as well as later ones.
        shard.createStores();
        shard.startNodes();
        shard.appendBlocks(30);
        shard.certifyAll();
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void fragmentsLeaveTheDiskAndAreReadAndChallengedInTheStore() throws Exception {
        for (int member = 0; member < 4; member++) {
            assertThat(CodedLayout.of(shard.getDirectory(member)).findFirstNumber())
                    .isEqualTo(-1);
            assertThat(shard.getStoreLayout(member).listBucket(0))
                    .hasSize((int) shard.getCoded().getCount());
            shard.getNode(0).challenger.challengeNextMember(shard.chain.getState());
        }
        assertThat(shard.getNode(0).challenger.getFailedMembers()).isEmpty();
        shard.stopNode(2);
        shard.stopNode(3);
        shard.assertBlocksReadBack(0, 1, shard.chain.getHeight());
        assertThat(shard.getNode(0).damageReports).isEmpty();
    }

    @Test
    void aWipedNodeFindsItsFragmentsInTheStore() throws Exception {
        TestNode wiped = shard.wipeNode(0);

        while (wiped.store.getHeldCount() < shard.getCoded().getCount()) {
            wiped.runStep();
        }

        assertThat(wiped.receivedByteCount).hasValueLessThan(10_000);
        shard.assertBlocksReadBack(0, 1, shard.getCoded().lastHeight());
    }

    @Test
    void damagedMissingAndForeignFilesAreRepairedInTheStore() throws Exception {
        Files.write(shard.getStoreLayout(0).getRangeFile(0), new byte[5000]);
        Files.delete(shard.getStoreLayout(0).getRangeFile(1));
        Files.copy(
                shard.getStoreLayout(1).getRangeFile(2),
                shard.getStoreLayout(0).getRangeFile(2),
                StandardCopyOption.REPLACE_EXISTING);
        assertThat(countIntactFiles(3)).isZero();

        shard.runRound();

        assertThat(countIntactFiles(3)).isEqualTo(3);
        assertThat(CodedLayout.of(shard.getDirectory(0)).findFirstNumber()).isEqualTo(-1);
    }

    @Test
    void anOutageStartsNoRepairAndStopsSignaturesUntilItEnds() throws Exception {
        TestNode node = shard.getNode(0);
        node.awaitsBackfill = true;
        long count = shard.getCoded().getCount();
        Path hidden = Files.move(shard.getStoreDirectory(0), directory.resolve("unmounted"));

        assertThatThrownBy(() -> countIntactFiles(1)).hasMessageContaining("is unavailable");
        shard.appendBlocks(60);
        shard.certifyAll();

        assertThat(shard.getStoreDirectory(0)).doesNotExist();
        assertThat(node.damageReports).isEmpty();
        assertThat(shard.getCoded().getCount()).isLessThanOrEqualTo(count + 1);
        Files.move(hidden, shard.getStoreDirectory(0));
        shard.certifyAll();
        assertThat(shard.getCoded().endIndex())
                .isEqualTo(shard.chain.getState().getHeader().treeSize());
        shard.assertBlocksReadBack(0, 1, shard.chain.getHeight());
    }

    @Test
    void failedReadsOfAFileThatTheStoreDescribesAreNoDamage() {
        assertInventoryFails(Set.of("readRange"), () -> {
            throw new IOException("access denied");
        });
    }

    @Test
    void aFileThatTheStoreListsAndDoesNotFindIsNotAbsent() {
        assertInventoryFails(Set.of("describeFile", "readRange"), () -> {
            throw new NoSuchFileException("no route");
        });
    }

    @Test
    @Timeout(60)
    void aReadThatGetsNoAnswerTimesOut() {
        assertInventoryFails(Set.of("readRange"), () -> new SynchronousQueue<>().take());
    }

    @Test
    void aCheckFindsEachMissingPermission() throws Exception {
        for (String methodName : List.of("writeFile", "readRange", "deleteFile")) {
            try (FragmentStore store = createFailingStore(Set.of(methodName), () -> {
                throw new IOException("access denied");
            })) {
                assertUnavailable(() -> store.checkWritable(true));
                if (methodName.equals("deleteFile")) {
                    store.checkWritable(false);
                }
            }
        }
    }

    @Test
    void aNodeLacksItsHistoryWhileItsStoreIsGoneAndUntilItHasRefilledAnEmptyOne() throws Exception {
        TestNode node = shard.getNode(0);
        HistoryMaintenance maintenance = node.log.getMaintenance();
        new TemporaryDirectory(shard.getStoreDirectory(0)).close();
        assertUnavailable(() -> countIntactFiles(1));
        assertThat(maintenance.listMissingRanges())
                .containsExactly(
                        new HistoryMaintenance.MissingRange(1, shard.getCoded().lastHeight(), false));

        Files.createDirectory(shard.getStoreDirectory(0));
        assertThat(countIntactFiles(1)).isZero();
        while (node.runStep()) {}

        assertThat(maintenance.listMissingRanges()).isEmpty();
        assertThat(shard.getStoreLayout(0).listBucket(0))
                .hasSize((int) shard.getCoded().getCount());
    }

    @Test
    void aLocalQueryWaitsNeitherForTheStoreNorForPeers() {
        LogHistory history = shard.getNode(0).log.getHistory();

        assertThat(RemoteReads.runLocally(() -> history.getSubtreeRoot(0, 0))).isEmpty();
        assertThat(RemoteReads.runLocally(() -> history.readBlock(history.getHeight())))
                .isPresent();
    }

    @Test
    void aReadDuringAnOutageOfAllStoresIsUnavailableAndNoGap() throws Exception {
        LogHistory history = shard.getNode(0).log.getHistory();
        history.readHeaders(1);
        for (int member = 0; member < 4; member++) {
            Files.move(shard.getStoreDirectory(member), directory.resolve("unmounted-" + member));
        }

        assertUnavailable(() -> history.readBlock(1));
    }

    @Test
    void aLocalFileThatDoesNotOpenIsNoDamage() throws Exception {
        TestNode node = shard.getNode(0);
        Path file = node.store.getLayout().getRangeFile(0);
        Files.createSymbolicLink(file, file);

        assertThat(countIntactFiles(1)).isZero();
        assertThat(node.damageReports).isEmpty();
        assertThatThrownBy(() -> FragmentInventory.read(node.directory, null, true))
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aLocalFileStaysWhileItsCopyDoesNotReadBack() throws Exception {
        AtomicBoolean isFaulty = new AtomicBoolean(true);
        shard.disks = (member, root) -> new Disk() {
            @Override
            public void sync(FileChannel channel) throws IOException {
                if (isFaulty.get() && root.equals(shard.getStoreDirectory(member))) {
                    channel.write(ByteBuffer.allocate(16), 100);
                }
                super.sync(channel);
            }
        };
        long number = shard.getCoded().getCount();
        shard.startNode(0, false).awaitsBackfill = true;
        Path local = CodedLayout.of(shard.getDirectory(0)).getRangeFile(number);

        shard.appendBlocks(30);
        shard.certifyAll();

        assertThat(local).exists();
        isFaulty.set(false);
        shard.certifyAll();
        assertThat(local).doesNotExist();
        assertThat(countIntactFiles(number + 1)).isEqualTo(number + 1);
    }

    @Test
    void anAuditorRebuildsSegmentsFromTheStoresAlone() throws Exception {
        Path output = Files.createDirectory(directory.resolve("rebuilt"));

        assertThat(SegmentRebuilder.rebuildSegments(
                        shard.chain.getState().getConfigurations(),
                        List.of(
                                shard.getStoreLayout(1).directory(),
                                shard.getStoreLayout(3).directory()),
                        LogPeriod.ALL,
                        output))
                .isEmpty();

        assertThat(SegmentFiles.list(output).getFirst().firstHeight()).isEqualTo(1);
        assertThat(SegmentFiles.list(output).getLast().range().endIndex())
                .isEqualTo(shard.getCoded().endIndex());
    }

    private void assertInventoryFails(Set<String> methodNames, Callable<Object> fault) {
        try (FragmentStore store = createFailingStore(methodNames, fault)) {
            assertUnavailable(() -> FragmentInventory.read(shard.getDirectory(0), store, true));
        }
    }

    /** Returns the store of member 0, which runs {@code fault} in place of the methods {@code methodNames}. */
    private FragmentStore createFailingStore(Set<String> methodNames, Callable<Object> fault) {
        Archive.Opener opener = location -> {
            Archive intact = new DirectoryArchive(Path.of(location));
            return (Archive) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {Archive.class},
                    (_, method, arguments) ->
                            methodNames.contains(method.getName()) ? fault.call() : method.invoke(intact, arguments));
        };
        return new FragmentStore(
                opener, shard.getStoreDirectory(0).toString(), shard.chain.getOrigin(), 0, Duration.ofSeconds(1));
    }

    private static void assertUnavailable(ThrowingCallable read) {
        assertThatThrownBy(read)
                .isInstanceOfSatisfying(
                        HistoryUnavailableException.class,
                        e -> assertThat(e.getReason()).isEqualTo(HistoryUnavailableException.Reason.UNAVAILABLE));
    }

    private long countIntactFiles(long endNumber) throws Exception {
        RangeStore store = shard.getNode(0).store;
        long count = 0;
        for (long number = 0; number < endNumber; number++) {
            count += store.scrub(store.getCatalog().read(number), _ -> {}) ? 1 : 0;
        }
        return count;
    }
}

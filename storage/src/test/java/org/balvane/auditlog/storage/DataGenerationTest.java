package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataGenerationTest implements StoreListener {
    @TempDir
    Path root;

    private Path volume;
    private Path mountPoint;
    private Path record;

    @BeforeEach
    void voteFromVolume() throws Exception {
        volume = root.resolve("volume");
        mountPoint = root.resolve("mount-point");
        record = root.resolve("generations/node");
        LogStore.initialize(volume, TestChain.ORIGIN, TestStore.MEMBER);
        castVote(volume);
    }

    @Test
    void directoryIsLostAfterTheNodeVotedFromAnother() throws Exception {
        castVote(mountPoint);
        Path order = Files.writeString(new DataLayout(volume).getRestartOrder(), "");
        Path consent = Files.writeString(volume.resolve("upgrade-consent"), "");

        assertThat(isIntact(volume)).isFalse();
        assertThat(order).doesNotExist();
        assertThat(consent).doesNotExist();
        assertThat(isIntact(mountPoint)).isTrue();

        castVote(volume);
        assertThat(isIntact(volume)).isTrue();
        assertThat(isIntact(mountPoint)).isFalse();
    }

    @Test
    void startWithoutAVoteOutdatesNothing() throws Exception {
        try (LogStore store = openStore(mountPoint, TestStore.MEMBER)) {
            store.renewGeneration();
        }

        assertThat(isIntact(volume)).isTrue();
    }

    @Test
    void snapshotOfARunningNodeIsLost() throws Exception {
        Path snapshot = root.resolve("snapshot");
        try (LogStore store = openStore(volume, TestStore.MEMBER)) {
            assertThat(new ProcessBuilder("cp", "-a", volume.toString(), snapshot.toString())
                            .start()
                            .waitFor())
                    .isZero();
            store.renewGeneration();
        }

        assertThat(isIntact(snapshot)).isFalse();
    }

    @Test
    void olderMissingOrDamagedRecordOutdatesNothing() throws Exception {
        byte[] older = Files.readAllBytes(record);
        castVote(volume);

        Files.write(record, older);
        assertThat(isIntact(volume)).isTrue();
        Files.delete(record);
        assertThat(isIntact(volume)).isTrue();
        older[32] ^= 0x40;
        Files.write(record, older);
        assertThat(isIntact(volume)).isTrue();
    }

    @Test
    void directoryOfAnotherNodeIsLeftIntact() throws Exception {
        Path foreign = root.resolve("foreign");
        LogStore.initialize(foreign, TestChain.ORIGIN, 3);

        assertThatThrownBy(() -> openStore(foreign, TestStore.MEMBER)).hasMessageContaining("belongs to member 3");

        record = root.resolve("generations/other-node");
        try (LogStore store = openStore(foreign, 3)) {
            assertThat(store.takeRecoveredState().intact()).isTrue();
        }
    }

    @Override
    public void onFailure(IOException cause) {}

    @Override
    public void onDamage(String description) {}

    private void castVote(Path directory) throws Exception {
        try (LogStore store = openStore(directory, TestStore.MEMBER)) {
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            store.writeVoteState(Bytes.fromUtf8("vote"), () -> durable.complete(true));
            durable.get(1, TimeUnit.MINUTES);
        }
    }

    private boolean isIntact(Path directory) throws IOException {
        try (LogStore store = openStore(directory, TestStore.MEMBER)) {
            return store.takeRecoveredState().intact();
        }
    }

    private LogStore openStore(Path directory, int member) throws IOException {
        return LogStore.open(directory, record, TestChain.ORIGIN, member, LogStore.MIN_SEGMENT_BYTES, this);
    }
}

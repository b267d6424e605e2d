package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyMarkerTest {
    private final TestChain chain = TestChain.createMixed(60);

    @TempDir
    Path root;

    private Path data;
    private CopyMarker marker;

    @BeforeEach
    void createDirectory() throws Exception {
        data = root.resolve("data");
        marker = new CopyMarker(data);
        try (TestStore test = TestStore.create(data, chain)) {
            test.appendTo(chain.getHeight());
            test.writeVoteState(Bytes.fromUtf8("votes"));
            marker.renew();
        }
        waitForClockTick();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rm -r data && cp -a backup data",
                "rm -r data && cp -r backup data",
                "cp -aT backup data",
                "rm backup/copy-marker && tar -C backup -c . | tar -C data -x",
                "rm -r data backup/copy-marker && mv backup data",
                "cp -rT backup data",
                "tar -C backup -c . | tar -C data -x",
                "tar -C backup -c . | tar -C data -x --overwrite"
            })
    void restoredBackupIsRefused(String restoreCommand) throws Exception {
        runShell("cp -a data backup");
        marker.renew();
        runShell(restoreCommand);

        assertThatThrownBy(marker::checkOriginal).hasMessageContainingAll("is a copy", "data moved", "data restored");
        assertThatThrownBy(marker::renew).hasMessageContaining("is a copy");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -a data backup",
                "mv data renamed && mkdir parent && mv renamed parent && ln -s parent/renamed data",
                "chmod -R g+w data && touch data/*",
                "echo incomplete > data/tmp/copy-marker",
                "rm data/copy-marker",
                "truncate -s 5 data/copy-marker",
                "printf X | dd of=data/copy-marker conv=notrunc status=none"
            })
    void originalPasses(String command) throws Exception {
        runShell(command);

        assertThatCode(marker::renew).doesNotThrowAnyException();
    }

    @Test
    void copyOfANewDirectoryPassesOnlyOnItsFirstDay() throws Exception {
        LogStore.initialize(root.resolve("new"), TestChain.ORIGIN, TestStore.MEMBER);
        new CopyMarker(root.resolve("new")).markCreation();
        waitForClockTick();
        runShell("cp -a new copy");
        CopyMarker copy = new CopyMarker(root.resolve("copy"));
        assertThatCode(copy::checkOriginal).doesNotThrowAnyException();

        long createdNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - TimeUnit.HOURS.toNanos(25);
        Files.write(
                root.resolve("copy/creation-marker"),
                CopyMarker.encodeTime(createdNanos).toByteArray());
        assertThatThrownBy(copy::checkOriginal).hasMessageContaining("--new-cluster created over a day ago");

        copy.confirmMove();
        assertThatCode(copy::checkOriginal).doesNotThrowAnyException();
    }

    @Test
    @ExpectedFailure(message = "Expecting code to raise a throwable")
    void secondInstallationOnTheFirstDayIsRefused() throws Exception {
        LogStore.initialize(root.resolve("new"), TestChain.ORIGIN, TestStore.MEMBER);
        new CopyMarker(root.resolve("new")).markCreation();
        waitForClockTick();
        runShell("cp -a new machine");
        try (TestStore test = TestStore.open(root.resolve("machine"), chain)) {
            test.writeVoteState(Bytes.fromUtf8("votes"));
        }

        runShell("rm -r machine && cp -a new machine");

        assertThatThrownBy(new CopyMarker(root.resolve("machine"))::checkOriginal)
                .hasMessageContaining("is a copy");
    }

    @Test
    void restoreEndsTheConsentToAnUpgrade() throws Exception {
        runShell("touch data/upgrade-consent");

        marker.confirmRestore();

        assertThat(data.resolve("upgrade-consent")).doesNotExist();
    }

    @Test
    void voteFileOfAnEarlierStartIsRefusedWithoutItsMarker() throws Exception {
        runShell("cp -a data backup");
        try (TestStore _ = TestStore.open(data, chain)) {
            marker.renew();
        }
        runShell("cp backup/votes data/votes");

        assertThatThrownBy(marker::checkOriginal).hasMessageContaining("is a copy");
    }

    /** As after a crash during the start, or a rollback to an earlier release. */
    @Test
    void voteFileThatAStartReplacedWithoutRenewingTheMarkerPasses() throws Exception {
        TestStore.open(data, chain).close();

        assertThatCode(marker::checkOriginal).doesNotThrowAnyException();
    }

    @Test
    void movedDirectoryIsIntactAndItsNextCopyIsRefused() throws Exception {
        runShell("cp -a data copy && rm -r data && mv copy data");
        marker.confirmMove();
        marker.checkOriginal();
        try (TestStore test = TestStore.open(data, chain)) {
            assertThat(test.recovered.intact()).isTrue();
        }
        waitForClockTick();
        runShell("cp -a data copy");

        assertThatThrownBy(new CopyMarker(root.resolve("copy"))::checkOriginal).hasMessageContaining("is a copy");
    }

    @Test
    void restoredDirectoryKeepsItsBlocksAndIsLostUntilTheNextVoteState() throws Exception {
        runShell("cp -a data copy && rm -r data copy/lock copy/tmp && mv copy data");
        marker.confirmRestore();
        marker.confirmMove();
        marker.checkOriginal();
        for (int restart = 0; restart < 2; restart++) {
            try (TestStore test = TestStore.open(data, chain)) {
                assertThat(test.recovered.intact()).isFalse();
                assertThat(test.damageReports).isEmpty();
                test.assertBlocks(1, chain.getHeight());
            }
        }
        try (TestStore test = TestStore.open(data, chain)) {
            test.writeVoteState(Bytes.fromUtf8("recovered"));
        }
        try (TestStore test = TestStore.open(data, chain)) {
            assertThat(test.recovered.intact()).isTrue();
        }
    }

    @Test
    void statementAboutARunningNodeIsRefused() throws Exception {
        try (TestStore _ = TestStore.open(data, chain)) {
            assertThatThrownBy(marker::confirmRestore).hasMessageContaining("in use");
            assertThatThrownBy(marker::confirmMove).hasMessageContaining("in use");
        }
    }

    /** Birth times advance in ticks of up to 10 ms. */
    private static void waitForClockTick() throws InterruptedException {
        Thread.sleep(25);
    }

    private void runShell(String command) throws Exception {
        Process process = new ProcessBuilder("sh", "-c", command)
                .directory(root.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}

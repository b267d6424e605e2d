package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An {@code expire} whose deletions are refused or delayed. */
final class DeletionIT extends OfflineTestBase {
    private MockS3 server;
    private Path data;

    @BeforeEach
    void archiveLog() throws Exception {
        server = new MockS3();
        data = writeLog("data", appendBlocks(chain, 24));
        runOnS3(server, "archive", data).expectExitCode(0);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void aRefusedDeletionLeavesEveryFileVisible() throws Exception {
        Set<String> keys = Set.copyOf(server.objects.keySet());
        server.lockVersions = true;

        assertThat(runExpire(0).expectExitCode(2).errors()).contains("stay readable", "was refused");

        assertThat(server.objects.keySet()).containsAll(keys);
        assertThat(parseIndexes(runOnS3(server, "read", "--shard", 0))).hasSize(240);
    }

    @Test
    void aMemberThatRegistersDuringADeletionKeepsItsSegments() throws Exception {
        assertThat(server.objects.remove("shards/0/members/member-0.member")).isNotNull();
        List<SegmentFile> segments = SegmentFiles.list(data);
        FutureTask<Auditlog.Result> prune =
                new FutureTask<>(() -> runOnS3(server, "prune", "--before-index", 100, data));
        server.beforeDeletion = prune;

        runExpire(1).expectExitCode(3);

        assertThat(prune.get().expectExitCode(3).errors()).contains("may be deleting");
        assertThat(SegmentFiles.list(data)).isEqualTo(segments);

        runOnS3(server, "archive", data).expectExitCode(0);
        runOnS3(server, "prune", "--before-index", 100, data).expectExitCode(0);
        assertThat(SegmentFiles.list(data)).doesNotContain(segments.getFirst());
    }

    @Test
    void aKilledExpiryDoesNotBlockAMemberThatItKnew() throws Exception {
        runExpire(1).expectExitCode(3);
        server.objects.replaceAll((key, content) -> key.endsWith(".lock") ? new byte[0] : content);
        assertThat(server.objects.keySet()).anyMatch(key -> key.endsWith(".lock"));

        runOnS3(server, "prune", "--before-index", 100, data).expectExitCode(0);
    }

    private Auditlog.Result runExpire(int member) throws Exception {
        MemberDirectory directory = new MemberDirectory(Files.createDirectories(root.resolve("member-" + member)));
        AtomicFiles.writePrivate(
                directory.getAdminKeyFile(), cluster.adminKeys.get(member).exportPrivateKey());
        return runOnS3(server, "expire --delete --before-index=100 --shard 0", "--directory", directory.path());
    }
}

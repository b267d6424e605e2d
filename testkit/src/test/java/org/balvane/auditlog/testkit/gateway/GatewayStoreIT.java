package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.balvane.auditlog.transport.tls.Credentials;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gateway's data directory keeps what the gateway confirmed, and a gap entry appears exactly if it did not. */
final class GatewayStoreIT {
    @TempDir
    private static Path root;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void syncsTheReceiptOfAnUnspooledEntryBeforeItResponds() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60").start()) {
            saveBatch(gateway, "first");
            Path countFile = gateway.getFile("gateway-data/database/sync-count");
            String initialCount = Files.readString(countFile);

            assertThat(gateway.post("/v1/entries", "unspooled").statusCode()).isEqualTo(201);

            assertThat(Files.readString(countFile)).isGreaterThan(initialCount);
        }
    }

    @Test
    void waitsForFreeSpaceOnAFullDisk() throws Exception {
        ExternalPrograms.requireCondition(Files.isWritable(Path.of("/dev/loop-control")), "needs loop devices");
        ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        DiskImage disk = new DiskImage(Files.createDirectories(root.resolve("full/disk")));
        disk.create(256);
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        Path data = disk.mountPoint().resolve("data");
        try (GatewayProcess gateway = new GatewayProcess(
                        cluster, 2, "data_directory = '" + data + "'", "stream = 5000", "http.timeout_seconds = 1")
                .start()) {
            Callable<Integer> sendEntry =
                    () -> gateway.post("/v1/entries", "a", "Routing-Key", "full", "Idempotency-Key", "a")
                            .statusCode();
            saveBatch(gateway, "before");
            cluster.pause(half);
            try {
                waitUntil(
                        "the batch is spooled",
                        () -> postBatch(gateway, "backlog").body().contains("stay spooled"));
                gateway.kill();
                // Less than the reserve stays free, but enough for receipts.
                Path placeholder = Files.write(disk.mountPoint().resolve("placeholder"), new byte[60 << 20]);
                disk.fill();
                Files.delete(placeholder);
                gateway.start();
            } finally {
                cluster.resume(half);
                cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            }
            waitUntil("the backlog is saved", () -> gateway.readMetric("spool_bytes{spool=\"http\"}") == 0);
            // With 8 MiB free no write starts, and one that has passed its check of the free space still has room.
            Files.write(
                    disk.mountPoint().resolve("placeholder"),
                    new byte[Math.toIntExact(Files.getFileStore(data).getUsableSpace() - (8 << 20))]);
            assertThat(sendEntry.call()).isEqualTo(503);
            disk.fill();

            assertThat(sendEntry.call()).isEqualTo(503);
            waitUntil("the cause", () -> gateway.get("", "/ready").body().contains("bytes free"));
            disk.free();

            waitUntil("the entry is saved", () -> sendEntry.call() == 201);
            assertThat(gateway.readOwnEntries("full")).containsExactly("a");
        } finally {
            disk.convertToDirectory();
            new GatewayProcess(
                            cluster, 2, "data_directory = 'gateway-data'", "stream = 1024", "http.timeout_seconds = 15")
                    .close();
        }
    }

    @Test
    void reportsALostStoreWhoseReplacementIsAnotherProducer() throws Exception {
        Path logs = Files.createDirectory(root.resolve("logs"));
        Files.writeString(logs.resolve("a.log"), "one\n");
        String source = "files = [" + GatewayProcess.formatFileSource(logs, "*.log", "lines") + "]";
        try (GatewayProcess gateway =
                new GatewayProcess(cluster, 1, source, "data_directory = 'lost'", "stream = 1024").start()) {
            gateway.expectEntries("lines", List.of("one"));
            assertThat(gateway.readGapCauses("lines")).isEmpty();
        }

        try (GatewayProcess rebuilt =
                new GatewayProcess(cluster, 1, "data_directory = 'empty'", "stream = 2000").start()) {
            waitUntil("the gap entry", () -> rebuilt.readGapCauses("lines").contains("store_lost"));
        }
    }

    @Test
    void reportsARestoredStoreThatContinuesAsAnotherProducer() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2).start()) {
            saveBatch(gateway, "before-backup");
            gateway.kill();
            Commands.runSuccessfully(gateway.getFile(""), "cp", "-a", "gateway-data", "backup");
            saveBatch(gateway.start(), "after-backup");
        }

        try (GatewayProcess restored =
                new GatewayProcess(cluster, 2, "data_directory = 'backup'", "stream = 2000").start()) {
            waitUntil("the gap entry", () -> restored.readGapCauses("gateway").contains("store_lost"));
        }
    }

    @Test
    void reportsARestoredCopyFromBeforeAChangeOfProducer() throws Exception {
        try (GatewayProcess gateway =
                new GatewayProcess(cluster, 1, "files = []", "data_directory = 'changing'", "stream = 3000").start()) {
            saveBatch(gateway, "first");
            gateway.kill();
            Commands.runSuccessfully(gateway.getFile(""), "cp", "-a", "changing", "earlier");
        }
        try (GatewayProcess changed = new GatewayProcess(cluster, 1, "stream = 4000").start()) {
            saveBatch(changed, "second");
            assertThat(changed.readGapCauses("gateway")).isEmpty();
        }

        try (GatewayProcess restored = new GatewayProcess(cluster, 1, "data_directory = 'earlier'").start()) {
            waitUntil("the gap entry", () -> restored.readGapCauses("gateway").contains("store_lost"));
        }
    }

    @Test
    void givesAnEqualBatchWithoutIdsItsOwnEntryAfterARestore() throws Exception {
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        try (GatewayProcess gateway = new GatewayProcess(
                        cluster, 0, "data_directory = 'unanswered'", "stream = 6000", "http.timeout_seconds = 1")
                .start()) {
            Callable<HttpResponse<String>> postWithoutIds = () -> gateway.post(
                    "/v1/batches?id_pointer=/id&on_invalid=save", "{}", "Content-Type", "application/x-ndjson");
            saveBatch(gateway, "first");
            cluster.pause(half);
            try {
                waitUntil(
                        "the batch is spooled",
                        () -> postWithoutIds.call().body().contains("stay spooled"));
                gateway.kill();
            } finally {
                cluster.resume(half);
                cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            }
            Commands.runSuccessfully(gateway.getFile(""), "cp", "-a", "unanswered", "unanswered-copy");

            List<Long> indexes = new ArrayList<>();
            for (String directory : List.of("unanswered", "unanswered-copy")) {
                try (GatewayProcess copy = new GatewayProcess(
                                cluster, 0, "data_directory = '" + directory + "'", "http.timeout_seconds = 60")
                        .start()) {
                    waitUntil("the backlog is saved", () -> copy.readMetric("spool_bytes{spool=\"http\"}") == 0);
                    indexes.add(GatewayProcess.JSON
                            .readTree(postWithoutIds.call().body())
                            .get("index")
                            .asLong());
                }
            }

            assertThat(indexes).as("the indexes of two confirmed batches").doesNotHaveDuplicates();
        } finally {
            try (GatewayProcess original = new GatewayProcess(
                    cluster, 0, "data_directory = 'gateway-data'", "stream = 1024", "http.timeout_seconds = 15")) {
                // Another test searches this member's log for timeouts.
                Files.deleteIfExists(original.getFile("gateway.log"));
            }
        }
    }

    @Test
    void copiesARenewedCredential() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0).start()) {
            Path member = cluster.getDirectory().getMember(0).path();
            Auditlog.runSuccessfully(
                    "renew", "--authority", member.resolve("authority.pem"), member.resolve("client.pem"));

            waitUntil(
                    "the copy is renewed",
                    () -> Credentials.read(gateway.getFile("gateway-data/credentials/0.0/client.pem"))
                            .certificate()
                            .equals(Credentials.read(member.resolve("client.pem"))
                                    .certificate()));
        }
    }

    @Test
    void deliversTheEntriesOfEveryShardAsTheEarlierProducer() throws Exception {
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3, "http.timeout_seconds = 1").start()) {
            saveBatch(gateway, "first");
            cluster.pause(half);
            try (GatewayProcess changed =
                    new GatewayProcess(cluster, 3, "stream = 2000", "http.timeout_seconds = 60")) {
                try {
                    waitUntil(
                            "the batch is spooled",
                            () -> postBatch(gateway, "second").body().contains("stay spooled"));
                    gateway.kill();
                    changed.start();
                } finally {
                    cluster.resume(half);
                    cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
                }
                saveBatch(changed, "second");
                saveBatch(changed, "third");

                assertThat(changed.readLog()).doesNotContain("cannot append as the earlier producer", "store_lost");
            }
        }
    }

    @Test
    void passesOverASilentHomeNodeWithAShortHttpTimeout() throws Exception {
        List<NodeId> home = cluster.selectNodes(node -> node.member() == 0);
        cluster.pause(home);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 1").start()) {
            saveBatch(gateway, "silent");

            assertThat(gateway.readLog()).doesNotContain("within 1000 ms");
        } finally {
            cluster.resume(home);
            cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
        }
    }

    private static void saveBatch(GatewayProcess gateway, String idempotencyKey) throws Exception {
        waitUntil(
                idempotencyKey + " is saved",
                () -> postBatch(gateway, idempotencyKey).statusCode() == 200);
    }

    /** The batch has entries for both shards. */
    private static HttpResponse<String> postBatch(GatewayProcess gateway, String idempotencyKey) throws Exception {
        return gateway.post(
                "/v1/batches?key_pointer=/key",
                IntStream.range(0, 16)
                        .mapToObj(key -> "{\"key\":" + key + "}\n")
                        .collect(Collectors.joining()),
                "Content-Type",
                "application/x-ndjson",
                "Idempotency-Key",
                idempotencyKey);
    }
}

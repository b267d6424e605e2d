package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.Producer;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.balvane.auditlog.transport.api.Response;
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
                .declareNewStore(true)
                .start()) {
            Callable<Integer> sendEntry =
                    () -> gateway.post("/v1/entries", "a", "Routing-Key", "full", "Idempotency-Key", "a")
                            .statusCode();
            saveBatch(gateway, "before");
            Path smallPlaceholder = Files.write(disk.mountPoint().resolve("placeholder"), new byte[8 << 20]);
            fillDisk(gateway, disk);

            assertThat(sendEntry.call()).isEqualTo(503);
            waitUntil("the cause", () -> gateway.get("", "/ready").body().contains("bytes free"));
            Files.delete(smallPlaceholder);
            assertThat(sendEntry.call()).as("the status with 8 MiB free").isEqualTo(503);
            disk.free();

            waitUntil("the entry is saved", () -> sendEntry.call() == 201);
            assertThat(gateway.readOwnEntries("full")).containsExactly("a");

            cluster.pause(half);
            try {
                waitUntil(
                        "the batch is spooled",
                        () -> postBatch(gateway, "backlog").body().contains("stay spooled"));
                // Less than the reserve stays free, but enough for receipts.
                Path placeholder = Files.write(disk.mountPoint().resolve("placeholder"), new byte[60 << 20]);
                fillDisk(gateway, disk);
                assertThat(postBatch(gateway, "backlog").statusCode()).isEqualTo(503);
                gateway.kill();
                Files.delete(placeholder);
                gateway.start();
            } finally {
                cluster.resume(half);
                cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            }
            waitUntil("the backlog is saved", () -> gateway.readMetric("spool_bytes{spool=\"http\"}") == 0);
            disk.free();

            saveBatch(gateway, "after");
            waitUntil("the original receipt", () -> sendEntry.call() == 201);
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
        restoreSettings(1);
        long lossCount;
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1, source, "data_directory = 'lost'", "stream = 1500")
                .declareNewStore(true)
                .start()) {
            gateway.expectEntries("lines", List.of("one"));
            waitUntilCompared(gateway);
            assertThat(gateway.readLog()).doesNotContain("gap entry follows");
            lossCount = countLosses(gateway);
        }

        try (GatewayProcess rebuilt =
                new GatewayProcess(cluster, 1, "data_directory = 'empty'", "stream = 2000").start()) {
            waitUntil("the gap entry", () -> countLosses(rebuilt) > lossCount);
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
        restoreSettings(1);
        long lossCount;
        try (GatewayProcess gateway = new GatewayProcess(
                        cluster, 1, "files = []", "data_directory = 'changing'", "stream = 3000")
                .declareNewStore(true)
                .start()) {
            saveBatch(gateway, "first");
            gateway.kill();
            Commands.runSuccessfully(gateway.getFile(""), "cp", "-a", "changing", "earlier");
        }
        try (GatewayProcess changed = new GatewayProcess(cluster, 1, "stream = 4000").start()) {
            saveBatch(changed, "second");
            assertThat(changed.readLog()).doesNotContain("gap entry follows");
            lossCount = countLosses(changed);
        }

        try (GatewayProcess restored = new GatewayProcess(cluster, 1, "data_directory = 'earlier'").start()) {
            waitUntil("the gap entry", () -> countLosses(restored) > lossCount);
        }
    }

    @Test
    void reportsARestoredStoreWhoseOtherSpoolTakesOverItsProducer() throws Exception {
        restoreSettings(0);
        int syslogPort;
        try (GatewayProcess original = new GatewayProcess(cluster, 0)) {
            syslogPort = original.readSettings().syslog().port();
        }
        // Without syslog, no restart appends a gap entry as the other producer.
        try (GatewayProcess gateway = new GatewayProcess(
                        cluster, 0, "data_directory = 'adjacent'", "stream = 12000", "syslog.port = 0")
                .declareNewStore(true)
                .start()) {
            saveBatch(gateway, "before-backup");
            gateway.kill();
            Commands.runSuccessfully(gateway.getFile(""), "cp", "-a", "adjacent", "adjacent-copy");
            saveBatch(gateway.start(), "after-backup");
            gateway.kill();
            long lossCount;
            try (GatewayProcess changed = new GatewayProcess(cluster, 0, "stream = 11999").start()) {
                saveBatch(changed, "after-change");
                assertThat(changed.readLog()).doesNotContain("gap entry follows");
                lossCount = countLosses(changed);
            }

            try (GatewayProcess restored = new GatewayProcess(cluster, 0, "data_directory = 'adjacent-copy'").start()) {
                waitUntil("the gap entry", () -> countLosses(restored) > lossCount);
            }
        } finally {
            new GatewayProcess(cluster, 0, "syslog.port = " + syslogPort).close();
            restoreSettings(0);
        }
    }

    /** The member has more producers than one page lists, and the one that the later version used is the last. */
    @Test
    void reportsARestoredCopyThatReturnsToItsEarlierProducer() throws Exception {
        try (AuditLogClient client = AuditLogClient.open(
                ClientConfig.read(cluster.getDirectory().getMember(3).getClientFile()), ClientOptions.DEFAULT)) {
            for (int number = 8000; number < 8000 + Response.ProducerList.MAX_COUNT; number++) {
                try (ProducerStream stream = client.lockStream(number);
                        Producer producer = stream.openProducer(
                                client.computeShard(Bytes.fromUtf8("rollback")), ProducerState.INITIAL)) {
                    producer.appendAsStored(0, new Entry(Bytes.fromUtf8("rollback"), Bytes.fromUtf8("other")))
                            .get();
                }
            }
        }
        try (GatewayProcess gateway = new GatewayProcess(
                cluster, 3, "data_directory = 'current'", "stream = 9000", "http.timeout_seconds = 60")) {
            Callable<Integer> sendEntry =
                    () -> gateway.post("/v1/batches", "a", "Content-Type", "text/plain", "Routing-Key", "rollback")
                            .statusCode();
            gateway.declareNewStore(true).start();
            assertThat(sendEntry.call()).isEqualTo(200);
            gateway.kill();
            Commands.runSuccessfully(gateway.getFile(""), "cp", "-a", "current", "rolled-back");
            try (GatewayProcess changed = new GatewayProcess(cluster, 3, "stream = 10000").start()) {
                assertThat(sendEntry.call()).isEqualTo(200);
                assertThat(changed.readGapCauses("gateway")).isEmpty();
            }

            try (GatewayProcess restored =
                    new GatewayProcess(cluster, 3, "data_directory = 'rolled-back'", "stream = 9000").start()) {
                waitUntil(
                        "the gap entry", () -> restored.readGapCauses("gateway").contains("store_lost"));
            }
        } finally {
            restoreSettings(3);
        }
    }

    @Test
    void givesAnEqualBatchWithoutIdsItsOwnEntryAfterARestore() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(
                        cluster, 0, "data_directory = 'unanswered'", "stream = 6000", "http.timeout_seconds = 1")
                .declareNewStore(true)
                .start()) {
            Callable<HttpResponse<String>> postWithoutIds = () -> gateway.post(
                    "/v1/batches?id_pointer=/id&on_invalid=save", "{}", "Content-Type", "application/x-ndjson");
            saveBatch(gateway, "first");
            spoolAndKill(gateway, postWithoutIds);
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
            restoreSettings(0);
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

    /**
     * Takes all free space in one step, as the running gateway sees it. A gradual shortage would start a compaction, and the gateway
     * exits if the disk fills during one.
     */
    private static void fillDisk(GatewayProcess gateway, DiskImage disk) throws Exception {
        gateway.sendSignal("STOP");
        disk.fill();
        gateway.sendSignal("CONT");
    }

    private static long countLosses(GatewayProcess gateway) throws Exception {
        return Collections.frequency(gateway.readGapCauses("gateway"), "store_lost");
    }

    private static void waitUntilCompared(GatewayProcess gateway) throws Exception {
        for (String shard : List.of("0", "1")) {
            waitUntil("the check of shard " + shard, () -> gateway.readLog().contains("Shard " + shard + ": compared"));
        }
    }

    /** Also deletes the member's log, which other tests search for timeouts and gap entries. */
    private static void restoreSettings(int member) throws Exception {
        try (GatewayProcess original = new GatewayProcess(
                cluster, member, "data_directory = 'gateway-data'", "stream = 1024", "http.timeout_seconds = 15")) {
            Files.deleteIfExists(original.getFile("gateway.log"));
        }
    }

    /** Kills {@code gateway} while its spool holds the batch of {@code post}, for which the shards have no quorum. */
    private static void spoolAndKill(GatewayProcess gateway, Callable<HttpResponse<String>> post) throws Exception {
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        cluster.pause(half);
        try {
            waitUntil("the batch is spooled", () -> post.call().body().contains("stay spooled"));
            gateway.kill();
        } finally {
            cluster.resume(half);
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

package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The documented settings of rsyslog, under faults on the sender's side. */
class ShipperRecipesIT {
    @TempDir
    static Path root;

    private static LocalCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void idleRsyslogResendsAndItsKillHasAGapEntry() throws Exception {
        String text = "first \0 \t \" \\n é message";
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0).start()) {
            long connectedMillis;
            try (Rsyslog rsyslog = Rsyslog.startRelp(directory, gateway, gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(List.of(text));
                waitUntilSaved(gateway, text);
                connectedMillis = System.currentTimeMillis();
                gateway.sendSignal("STOP");
                rsyslog.sendMessages(List.of("last message"));
                GatewayProcess.waitUntil("the spooled message", () -> rsyslog.hasSpooled("last message"));
                gateway.kill();
                waitUntilSaved(gateway.start(), "last message");
            }
            try (Rsyslog rsyslog = Rsyslog.startRelp(directory, gateway, gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(List.of("after the kill"));

                SyslogGapsIT.waitUntilCovered(gateway, "connection_broken", connectedMillis);
            }
        }
    }

    @Test
    void rsyslogKeepsItsUnacknowledgedMessagesThroughAStop() throws Exception {
        List<String> messages = IntStream.range(0, 300)
                .mapToObj(number -> "stopped=" + number + ";")
                .toList();
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2).start()) {
            try (Rsyslog rsyslog = Rsyslog.startRelp(directory, gateway, gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(List.of("before the outage"));
                waitUntilSaved(gateway, "before the outage");
                rsyslog.sendHangup();
                gateway.sendSignal("STOP");
                rsyslog.sendMessages(messages);
                GatewayProcess.waitUntil("the spooled messages", () -> rsyslog.hasSpooled(messages.getLast()));
                gateway.kill();
                rsyslog.terminate();
            }

            try (Rsyslog _ = Rsyslog.startRelp(directory, gateway.start(), gateway.getFile("sender.pem"))) {
                waitUntilSaved(gateway, messages.getLast());

                assertThat(readMessages(gateway).lines().filter(line -> line.contains("stopped=")))
                        .map(line -> line.substring(line.indexOf("stopped=")))
                        .isEqualTo(messages);
                assertThat(gateway.readGapCauses("syslog")).doesNotContain("connection_broken");
            }
        }
    }

    @Test
    void rsyslogReportsADamagedLineOfItsSpool() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3)) {
            long spooledMillis;
            long receivedMillis;
            try (Rsyslog rsyslog = Rsyslog.startRelp(directory, gateway, gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(List.of("to be damaged", "after the damage"));
                GatewayProcess.waitUntil("the spooled messages", () -> rsyslog.hasSpooled("after the damage"));
                spooledMillis = System.currentTimeMillis();
                rsyslog.terminate();
                receivedMillis = rsyslog.readSpooledTime("to be damaged").toEpochMilli();
                for (Path segment : rsyslog.listSegments()) {
                    Files.writeString(segment, Files.readString(segment).replace("to be damaged", "is now broken"));
                }
            }

            try (Rsyslog _ = Rsyslog.startRelp(directory, gateway.start(), gateway.getFile("sender.pem"))) {
                waitUntilSaved(gateway, "after the damage");

                assertThat(readMessages(gateway)).doesNotContain("is now broken");
                assertThat(gateway.readGapCauses("syslog")).contains("record_torn");
                SyslogGapsIT.waitUntilCovered(gateway, "record_torn", receivedMillis);
                SyslogGapsIT.waitUntilCovered(gateway, "record_torn", spooledMillis);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"rm auditlog/*.segment", "rm -r auditlog", "sed -i '/to be lost/d' auditlog/*.segment"})
    void rsyslogReportsMessagesThatHaveLeftItsSpool(String command) throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3)) {
            long spooledMillis;
            try (Rsyslog rsyslog = Rsyslog.startRelp(directory, gateway, gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(List.of("to be lost"));
                GatewayProcess.waitUntil("the spooled message", () -> rsyslog.hasSpooled("to be lost"));
                spooledMillis = System.currentTimeMillis();
                rsyslog.terminate();
            }
            Commands.runSuccessfully(directory, "sh", "-c", command);

            try (Rsyslog rsyslog = Rsyslog.startRelp(directory, gateway.start(), gateway.getFile("sender.pem"))) {
                SyslogGapsIT.waitUntilCovered(gateway, "record_torn", spooledMillis);
                rsyslog.terminate();
            }
        }
    }

    @Test
    void aKillOfRsyslogThatHasNotReachedTheGatewayHasAGapEntry() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1)) {
            long receivedMillis;
            try (Rsyslog rsyslog = Rsyslog.startRelp(directory, gateway, gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(List.of("before the crash"));
                GatewayProcess.waitUntil("the spooled message", () -> rsyslog.hasSpooled("before the crash"));
                receivedMillis = System.currentTimeMillis();
            }

            try (Rsyslog rsyslog = Rsyslog.startRelp(directory, gateway.start(), gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(List.of("after the crash"));

                SyslogGapsIT.waitUntilCovered(gateway, "connection_broken", receivedMillis);
            }
        }
    }

    @Test
    void aKillOfRsyslogWithItsBuiltinActionHasAGapEntry() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3).start()) {
            long connectedMillis;
            try (Rsyslog rsyslog = Rsyslog.startBuiltinRelp(directory, gateway, gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(List.of("built in"));
                waitUntilSaved(gateway, "built in");
                connectedMillis = System.currentTimeMillis();
            }

            SyslogGapsIT.waitUntilCovered(gateway, "connection_broken", connectedMillis);
        }
    }

    @Test
    void rsyslogKeepsItsQueueThroughAPowerLoss() throws Exception {
        ExternalPrograms.requireCondition(Files.isWritable(Path.of("/dev/loop-control")), "needs loop devices");
        ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        List<String> messages = IntStream.range(0, 20)
                .mapToObj(number -> "event=" + number + ";")
                .toList();
        DiskImage disk = new DiskImage(Files.createDirectory(directory.resolve("disk")));
        disk.create(32);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1)) {
            try (Rsyslog rsyslog = Rsyslog.startRelp(disk.mountPoint(), gateway, gateway.getFile("sender.pem"))) {
                rsyslog.sendMessages(messages);
                GatewayProcess.waitUntil("the spooled messages", () -> rsyslog.hasSpooled(messages.getLast()));
                // This batch is written only after the sync of the previous one.
                rsyslog.sendMessages(List.of("next batch"));
                GatewayProcess.waitUntil("the next batch", () -> rsyslog.hasSpooled("next batch"));
            }
            disk.discardUnsyncedWrites();
            disk.remount();
            Files.deleteIfExists(disk.mountPoint().resolve("input"));

            try (Rsyslog rsyslog =
                    Rsyslog.startRelp(disk.mountPoint(), gateway.start(), gateway.getFile("sender.pem"))) {
                GatewayProcess.waitUntil("a new message", () -> {
                    rsyslog.sendMessages(List.of("after the power loss"));
                    return readMessages(gateway).contains("after the power loss");
                });
                assertThat(readMessages(gateway)).containsSubsequence(messages);
            }
        } finally {
            disk.convertToDirectory();
        }
    }

    @Test
    void rsyslogDrainsItsSpoolOnAFullDisk() throws Exception {
        ExternalPrograms.requireCondition(Files.isWritable(Path.of("/dev/loop-control")), "needs loop devices");
        ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        DiskImage disk = new DiskImage(Files.createDirectory(directory.resolve("disk")));
        disk.create(32);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1);
                Rsyslog rsyslog = Rsyslog.startRelp(disk.mountPoint(), gateway, gateway.getFile("sender.pem"))) {
            rsyslog.sendMessages(List.of("before the disk is full"));
            GatewayProcess.waitUntil("the spooled message", () -> rsyslog.hasSpooled("before the disk is full"));
            disk.fill();

            waitUntilSaved(gateway.start(), "before the disk is full");

            GatewayProcess.waitUntil("an empty spool", () -> !rsyslog.hasSpooled("before the disk is full"));
        } finally {
            disk.convertToDirectory();
        }
    }

    private static void waitUntilSaved(GatewayProcess gateway, String text) throws Exception {
        GatewayProcess.waitUntil(text, () -> readMessages(gateway).contains(text));
    }

    private static String readMessages(GatewayProcess gateway) throws Exception {
        return String.join("\n", gateway.readOwnEntries("CN=client-0,O=gateway"));
    }
}

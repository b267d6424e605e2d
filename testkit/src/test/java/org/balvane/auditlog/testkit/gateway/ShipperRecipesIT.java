package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documented settings of rsyslog and syslog-ng, under faults on the sender's side. */
class ShipperRecipesIT {
    private static final int REFILL_LINE_COUNT = 20_000;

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

    @Test
    void syslogNgSavesEachLineOnceThroughRotationsAndALostState() throws Exception {
        List<String> lines = IntStream.range(0, 5)
                .mapToObj(number ->
                        "{\"patient\":[\"a\",\"b\"],\"n\":" + number + ",\"note\":\"" + "x".repeat(70_000) + "\"}")
                .toList();
        Path input = Files.write(directory.resolve("audit.jsonl"), lines.subList(0, 1));
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2).start()) {
            Process shipper = GatewayRecordsIT.startShipper(gateway, input);
            try {
                waitUntilShipped(gateway, lines.getFirst());
                Files.write(directory.resolve("audit.jsonl.2"), lines.subList(0, 2));
                Files.write(input, lines.subList(2, 3));
                waitUntilShipped(gateway, lines.get(2));

                shipper.destroyForcibly().waitFor();
                Files.delete(directory.resolve("persist"));
                Files.write(input, lines.subList(3, 4), StandardOpenOption.APPEND);
                Files.move(input, directory.resolve("audit.jsonl.1"));
                Files.write(input, lines.subList(4, 5));
                shipper = GatewayRecordsIT.startShipper(gateway, input);
                for (String line : lines) {
                    waitUntilShipped(gateway, line);
                }

                assertThat(GatewayRecordsIT.readShippedLines(gateway, "b")).hasSameSizeAs(lines);
            } finally {
                shipper.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void syslogNgSavesALineWithoutATimeThatStartsTwoFiles() throws Exception {
        List<String> lines = IntStream.range(0, 4)
                .mapToObj(number -> "{\"patient\":\"b\",\"n\":" + number + ",\"action\":\"read\"}")
                .toList();
        Files.write(directory.resolve("audit.jsonl.1"), lines.subList(0, 2));
        Path input = Files.write(directory.resolve("audit.jsonl"), List.of(lines.get(0), lines.get(2)));
        try (GatewayProcess gateway = new GatewayProcess(cluster, 3).start()) {
            Process shipper = GatewayRecordsIT.startShipper(gateway, input);
            try {
                waitUntilShipped(gateway, lines.get(1));
                waitUntilShipped(gateway, lines.get(2));

                assertThat(GatewayRecordsIT.readShippedLines(gateway, "b"))
                        .as("the first line of both files")
                        .hasSize(4);

                shipper.destroyForcibly().waitFor();
                Files.copy(input, directory.resolve("audit.jsonl.2"));
                Files.write(input, List.of(lines.get(0), lines.get(3)));
                shipper = GatewayRecordsIT.startShipper(gateway, input);
                waitUntilShipped(gateway, lines.get(3));

                assertThat(GatewayRecordsIT.readShippedLines(gateway, "b"))
                        .as("the lines after a copy and a truncation")
                        .containsExactlyElementsOf(IntStream.of(0, 1, 0, 2, 0, 3)
                                .mapToObj(lines::get)
                                .toList());
            } finally {
                shipper.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void syslogNgSavesTheUnterminatedLastLineOfARotatedFile() throws Exception {
        List<String> lines = IntStream.range(0, 3)
                .mapToObj(number -> "{\"patient\":\"b\",\"n\":" + number + ",\"action\":\"read\"}")
                .toList();
        Files.setLastModifiedTime(
                Files.writeString(directory.resolve("audit.jsonl.1"), lines.get(0) + "\n" + lines.get(1)),
                FileTime.fromMillis(1000));
        Path input = Files.write(directory.resolve("audit.jsonl"), lines.subList(2, 3));
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0).start()) {
            Process shipper = GatewayRecordsIT.startShipper(gateway, input);
            try {
                waitUntilShipped(gateway, lines.get(2));

                assertThat(GatewayRecordsIT.readShippedLines(gateway, "b")).isEqualTo(lines);
            } finally {
                shipper.destroyForcibly().waitFor();
            }
        }
    }

    /** The long line exceeds the pipe, so the program blocks inside its write while syslog-ng is paused. */
    @Test
    void syslogNgSavesNoFragmentOfAProgramThatIsKilledInsideALine() throws Exception {
        List<String> lines =
                List.of("{\"patient\":\"b\"}", "{\"patient\":\"b\",\"note\":\"" + "x".repeat(200_000) + "\"}");
        Path input = Files.write(directory.resolve("audit.jsonl"), lines.subList(0, 1));
        Path stateFile = directory.resolve("auditlog-ehr.json");
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1).start()) {
            Process shipper = GatewayRecordsIT.startShipper(gateway, input);
            try {
                GatewayProcess.waitUntil(
                        "the first line",
                        () -> !GatewayRecordsIT.readShippedLines(gateway, "b").isEmpty());
                String state = Files.readString(stateFile);
                Commands.runSuccessfully(directory, "sh", "-c", "kill -STOP " + shipper.pid());
                Files.write(input, lines.subList(1, 2), StandardOpenOption.APPEND);
                GatewayProcess.waitUntil(
                        "the next poll", () -> !Files.readString(stateFile).equals(state));
                // The write follows the sync of the state. A kill before it makes the test pass trivially.
                Thread.sleep(500);
                shipper.descendants().forEach(ProcessHandle::destroyForcibly);
                Commands.runSuccessfully(directory, "sh", "-c", "kill -CONT " + shipper.pid());
                waitUntilShipped(gateway, lines.getLast());

                assertThat(GatewayRecordsIT.readShippedLines(gateway, "b")).isEqualTo(lines);
                assertThat(gateway.readOwnEntries("ehr")).as("the fragments").isEmpty();
            } finally {
                shipper.destroyForcibly().waitFor();
            }
        }
    }

    /** The first pass blocks on the pipe, which holds only a part of the old file. */
    @Test
    void syslogNgsProgramKeepsTheIdsOfAFileThatAppearsDuringAPass() throws Exception {
        Files.write(directory.resolve("audit.jsonl.2"), Collections.nCopies(20_000, "old"));
        Path input = Files.write(directory.resolve("audit.jsonl"), List.of("rotated"));
        Process program = startSyslogNgProgram();
        try (BufferedReader output = program.inputReader()) {
            assertThat(parseText(output.readLine())).isEqualTo("old");
            Files.move(input, directory.resolve("audit.jsonl.1"));
            Files.write(input, List.of("new"));
            List<String> lines = new ArrayList<>();
            while (!lines.contains("last")) {
                lines.add(parseText(output.readLine()));
                if (lines.getLast().equals("rotated")) {
                    Files.write(input, List.of("last"), StandardOpenOption.APPEND);
                }
            }

            assertThat(lines).filteredOn(line -> !line.equals("old")).containsExactly("new", "rotated", "last");
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    /** The program has read all lines and blocks on the pipe, so it cannot poll while the file is empty. */
    @Test
    void syslogNgsProgramShipsAFileThatIsRefilledIdentically() throws Exception {
        List<String> lines = Collections.nCopies(20_000, "same");
        Path input = Files.write(directory.resolve("audit.jsonl"), lines);
        Process program = startSyslogNgProgram();
        try (BufferedReader output = program.inputReader()) {
            assertThat(parseText(output.readLine())).isEqualTo("same");
            Files.write(input, lines);
            Files.write(input, List.of("last"), StandardOpenOption.APPEND);

            long remainingIdCount = output.lines()
                    .takeWhile(line -> !parseText(line).equals("last"))
                    .distinct()
                    .count();

            assertThat(1 + remainingIdCount)
                    .as("the ids of both versions of the file")
                    .isEqualTo(2L * lines.size());
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    /** ext4 reuses a freed block only after a commit of its journal, and allocates the new one when the refill is closed. */
    @Test
    void syslogNgsProgramShipsAFileOnExt4ThatIsRefilledOrReplacedWhileItIsStopped() throws Exception {
        ExternalPrograms.requireCondition(Files.isWritable(Path.of("/dev/loop-control")), "needs loop devices");
        ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        DiskImage disk = new DiskImage(Files.createDirectory(directory.resolve("disk")));
        disk.create(32);
        try {
            Path input = Files.write(disk.mountPoint().resolve("audit.jsonl"), List.of("same"));
            String original = shipFirstLine(input);
            Files.write(input, List.of("appended"), StandardOpenOption.APPEND);
            assertThat(shipFirstLine(input)).as("the id after an append").isEqualTo(original);

            Files.write(input, List.of("same", "appended"));
            String refilled = shipFirstLine(input);
            Files.delete(input);
            String replaced = shipFirstLine(Files.write(input, List.of("same", "appended")));

            assertThat(List.of(original, refilled, replaced))
                    .allMatch(line -> parseText(line).equals("same"))
                    .doesNotHaveDuplicates();
        } finally {
            disk.convertToDirectory();
        }
    }

    /** A tmpfs has no disk addresses. See journal/syslog-ng-recipe-misses-identical-refill.md. */
    @Test
    @ExpectedFailure(message = "the id of the refilled line")
    void syslogNgsProgramShipsAFileThatIsRefilledIdenticallyWhileItIsStopped() throws Exception {
        Path input = Files.createTempDirectory(Path.of("/dev/shm"), "shipper").resolve("audit.jsonl");
        List<String> shippedLines = new ArrayList<>();
        try {
            for (int run = 0; run < 2; run++) {
                shippedLines.add(shipFirstLine(Files.write(input, List.of("same"))));
            }
        } finally {
            Files.deleteIfExists(input);
            Files.delete(input.getParent());
        }

        assertThat(shippedLines).allMatch(line -> parseText(line).equals("same"));
        assertThat(shippedLines).as("the id of the refilled line").doesNotHaveDuplicates();
    }

    /** The first pass blocks on the pipe. The copy overwrites a rotated file, as if it reused the inode of that. */
    @Test
    void syslogNgsProgramKeepsTheIdsOfACopyThatReplacesARotatedFile() throws Exception {
        Path rotated = Files.write(directory.resolve("audit.jsonl.1"), List.of("earlier"));
        Path input = Files.write(directory.resolve("audit.jsonl"), Collections.nCopies(20_000, "copied"));
        Process program = startSyslogNgProgram();
        try (BufferedReader output = program.inputReader()) {
            assertThat(parseText(output.readLine())).isEqualTo("earlier");
            assertThat(parseText(output.readLine())).isEqualTo("copied");
            Files.write(input, List.of("new"));
            Files.write(rotated, Collections.nCopies(20_000, "copied"));
            Files.write(rotated, List.of("last"), StandardOpenOption.APPEND);

            assertThat(output.lines()
                            .takeWhile(line -> !parseText(line).equals("last"))
                            .filter(line -> parseText(line).equals("copied"))
                            .distinct()
                            .count())
                    .as("the ids of the copied lines")
                    .isEqualTo(20_000);
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    /** On ext4 the new file gets the inode number of the deleted one, unless that is open. */
    @Test
    void syslogNgsProgramShipsANewFileThatEqualsADeletedOne() throws Exception {
        Path input = Files.write(directory.resolve("audit.jsonl"), List.of("same"));
        Process program = startSyslogNgProgram();
        try (BufferedReader output = program.inputReader()) {
            String first = output.readLine();
            Path rotated = Files.move(input, directory.resolve("audit.jsonl.1"));
            Files.write(input, List.of("second"));
            assertThat(parseText(output.readLine())).isEqualTo("second");

            Files.delete(rotated);
            Files.move(input, rotated);
            Files.write(input, List.of("same", "last"));

            String next = output.readLine();
            assertThat(parseText(next)).isEqualTo("same");
            assertThat(next).isNotEqualTo(first);
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    @Test
    void syslogNgsProgramShipsAnIdenticalRefillAfterAPartialTruncation() throws Exception {
        assertThat(countIdsAfterRefill(15_000, 0, "audit.jsonl")).isEqualTo(2 * REFILL_LINE_COUNT);
    }

    @Test
    void syslogNgsProgramShipsAnIdenticalRefillThatIsRenamedBeforeThePoll() throws Exception {
        assertThat(countIdsAfterRefill(REFILL_LINE_COUNT, 0, "audit.jsonl.1")).isEqualTo(2 * REFILL_LINE_COUNT);
    }

    @Test
    void syslogNgsProgramRepeatsNothingAfterATruncationOfUnshippedBytes() throws Exception {
        assertThat(countIdsAfterRefill(0, 10_000, "audit.jsonl")).isEqualTo(REFILL_LINE_COUNT);
    }

    /** See journal/syslog-ng-recipe-misses-identical-refill.md. */
    @Test
    @ExpectedFailure(message = "the ids after a partial truncation")
    void syslogNgsProgramShipsAnIdenticalRefillWithinTheLastPage() throws Exception {
        assertThat(countIdsAfterRefill(1, 0, "audit.jsonl"))
                .as("the ids after a partial truncation")
                .isGreaterThan(REFILL_LINE_COUNT);
    }

    @Test
    void syslogNgsProgramShipsEachLineOfAPreallocatedFileOnce() throws Exception {
        Process program = startSyslogNgProgram();
        try (BufferedReader output = program.inputReader();
                RandomAccessFile input =
                        new RandomAccessFile(directory.resolve("audit.jsonl").toFile(), "rw")) {
            input.setLength(5 << 20);
            input.writeBytes("first\nsec");
            assertThat(parseText(output.readLine())).isEqualTo("first");
            input.writeBytes("ond\n");
            assertThat(parseText(output.readLine())).isEqualTo("second");
            input.writeBytes("third\n");
            assertThat(parseText(output.readLine())).isEqualTo("third");
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    @Test
    void syslogNgsProgramSkipsAFileWhoseNumberContinuesWithoutASeparator() throws Exception {
        Files.write(directory.resolve("10.0.0.51"), List.of("other"));

        assertThat(parseText(shipFirstLine(Files.write(directory.resolve("10.0.0.5"), List.of("own")))))
                .isEqualTo("own");
    }

    @Test
    void syslogNgsProgramShipsARotatedFileWhoseDateHasNoSeparator() throws Exception {
        Files.write(directory.resolve("audit.jsonl20270109"), List.of("rotated"));

        assertThat(parseText(shipFirstLine(Files.write(directory.resolve("audit.jsonl"), List.of("own")))))
                .isEqualTo("rotated");
    }

    @Test
    void syslogNgsProgramFollowsAFileUnderAnyName() throws Exception {
        Path input = Files.write(directory.resolve("audit.jsonl"), List.of("first"));
        String first = shipFirstLine(input);
        Path renamed = Files.write(
                Files.move(input, directory.resolve("audit-1.jsonl")), List.of("second"), StandardOpenOption.APPEND);
        Files.write(input, List.of("third"));
        Process program = startSyslogNgProgram();
        try (BufferedReader output = program.inputReader()) {
            assertThat(output.readLine()).isEqualTo(first);
            assertThat(parseText(output.readLine())).isEqualTo("second");
            assertThat(parseText(output.readLine())).isEqualTo("third");

            Path moved = Files.move(
                    input, Files.createDirectory(directory.resolve("old")).resolve(renamed.getFileName()));
            Files.write(moved, List.of("fourth"), StandardOpenOption.APPEND);
            Files.write(input, List.of("last"));

            assertThat(List.of(output.readLine(), output.readLine()))
                    .map(ShipperRecipesIT::parseText)
                    .containsExactlyInAnyOrder("fourth", "last");
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    /** A writer without O_APPEND leaves such a hole after copytruncate. Each line crosses a multiple of the line limit. */
    @Test
    void syslogNgsProgramShipsTheLinesAfterAHoleWhole() throws Exception {
        try (RandomAccessFile input =
                new RandomAccessFile(directory.resolve("audit.jsonl").toFile(), "rw")) {
            input.seek((2 << 20) - 2);
            input.writeBytes("first\n");
            input.seek(input.getFilePointer() + (1 << 20) - 2);
            input.writeBytes("second\nlast\n");
        }
        Process program = startSyslogNgProgram();
        try (BufferedReader output = program.inputReader()) {
            assertThat(output.lines().map(ShipperRecipesIT::parseText).takeWhile(text -> !text.equals("last")))
                    .containsExactly("first", "second");
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    /**
     * Truncates {@code lineCount} lines and an unterminated line of {@code fragmentBytes} away, writes the lines again, and renames the file to
     * {@code fileName}. Meanwhile the program has read all lines and blocks on the pipe. Returns the count of distinct ids of those lines.
     */
    private long countIdsAfterRefill(int lineCount, int fragmentBytes, String fileName) throws Exception {
        Path input = Files.writeString(
                directory.resolve("audit.jsonl"), "same\n".repeat(REFILL_LINE_COUNT) + "x".repeat(fragmentBytes));
        Process program = startSyslogNgProgram();
        try (BufferedReader output = program.inputReader()) {
            assertThat(parseText(output.readLine())).isEqualTo("same");
            FollowedSource.truncateFile(input, (long) (REFILL_LINE_COUNT - lineCount) * "same\n".length());
            Files.writeString(input, "same\n".repeat(lineCount) + "last\n", StandardOpenOption.APPEND);
            Files.move(input, input.resolveSibling(fileName));

            return 1
                    + output.lines()
                            .takeWhile(line -> !parseText(line).equals("last"))
                            .distinct()
                            .count();
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    /** Runs the program until its first message, and returns that. */
    private String shipFirstLine(Path input) throws Exception {
        Process program = startSyslogNgProgram(input);
        try (BufferedReader output = program.inputReader()) {
            return output.readLine();
        } finally {
            program.destroyForcibly().waitFor();
        }
    }

    /** Removes the ids around a line of the syslog-ng recipe's program. */
    private static String parseText(String message) {
        return message.substring(64, message.length() - 65);
    }

    private Process startSyslogNgProgram() throws Exception {
        return startSyslogNgProgram(directory.resolve("audit.jsonl"));
    }

    private Process startSyslogNgProgram(Path input) throws Exception {
        ExternalPrograms.requireProgram("python3", "python3");
        String recipe = Documentation.readCodeBlock("gateway.md", "use-uniqid");
        return new ProcessBuilder(
                        "python3",
                        "-c",
                        recipe.substring(recipe.indexOf("import "), recipe.indexOf("END'"))
                                .replace("/var/log/ehr/audit.jsonl", input.toString())
                                .replace("/var/lib/syslog-ng", directory.toString()))
                .redirectErrorStream(true)
                .start();
    }

    private static void waitUntilShipped(GatewayProcess gateway, String line) throws Exception {
        GatewayProcess.waitUntil(
                line.substring(0, 30),
                () -> GatewayRecordsIT.readShippedLines(gateway, "b").contains(line));
    }

    private static void waitUntilSaved(GatewayProcess gateway, String text) throws Exception {
        GatewayProcess.waitUntil(text, () -> readMessages(gateway).contains(text));
    }

    private static String readMessages(GatewayProcess gateway) throws Exception {
        return String.join("\n", gateway.readOwnEntries("CN=client-0,O=gateway"));
    }
}

package org.balvane.auditlog.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.faults.Schedule.Facility;
import org.balvane.auditlog.testkit.faults.system.Sandbox;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedules of docs/testing.md on real nodes: four under light load, unless a schedule sets more. */
final class FaultScheduleIT {
    private static final int MEMBER_COUNT = 4;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "crashes,",
        "lost-disks,",
        "power-loss,",
        "damaged-disks,",
        "partitions, --wan",
        "restores-and-clones,",
        "equivocation,",
        "costly-messages,",
    })
    void promisesHold(String name, String option) throws Exception {
        Path file = ScheduleTest.SCHEDULE_DIRECTORY.resolve(name + ".txt");

        String output = runSchedule(file, option).expectExitCode(0).output();

        assertThat(output).containsPattern("P2 +held +[0-9]{3,}").containsPattern("P5 +held");
    }

    /** These schedules set their own member count, load and network, and state the throughput that they expect. */
    @Tag("exclusive")
    @ParameterizedTest
    @ValueSource(strings = {"narrow-links", "narrow-follower-links", "shared-links"})
    void saturatedLinksCauseNoElectionAndNoCollapse(String name) throws Exception {
        Path file = ScheduleTest.SCHEDULE_DIRECTORY.resolve(name + ".txt");
        requireFacilities(file);

        assertThat(Auditlog.runTestkit("faults", file, "--directory", directory.resolve("cluster"))
                        .expectExitCode(0)
                        .output())
                .containsPattern("P2 +held +[0-9]{3,}");
    }

    @Test
    void skippedSyncsAreCaughtAfterPowerLoss() throws Exception {
        Path file = Files.writeString(directory.resolve("schedule.txt"), """
                recovery 2s
                await-append 30s
                skip-syncs all
                wait 2s
                await-append 30s
                power-loss all
                """);

        assertThat(runSchedule(file, null).expectExitCode(1).output()).containsPattern("P2 +VIOLATED");
    }

    private Auditlog.Result runSchedule(Path file, String option) throws IOException, InterruptedException {
        requireFacilities(file);
        List<Object> arguments = new ArrayList<>(List.of(
                "faults", file, "--directory", directory.resolve("cluster"), "--members", MEMBER_COUNT, "--rate", 100));
        if (option != null) {
            arguments.add(option);
        }
        return Auditlog.runTestkit(arguments.toArray());
    }

    private static void requireFacilities(Path file) throws IOException {
        Schedule schedule = Schedule.read(file, MEMBER_COUNT, null);
        requireFacility(!schedule.requiresRoot() || Sandbox.isRoot(), file, "root");
        if (schedule.requiresRoot()) {
            ExternalPrograms.requireProgram("ip", "iproute2");
        }
        if (schedule.facilities.contains(Facility.NETWORK)) {
            requireFacility(Files.isWritable(Path.of("/dev/net/tun")), file, "/dev/net/tun");
        }
        if (schedule.facilities.contains(Facility.DISK_IMAGES)) {
            requireFacility(Files.isWritable(Path.of("/dev/loop-control")), file, "loop devices");
            ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        }
        if (schedule.facilities.contains(Facility.SHIM)) {
            ExternalPrograms.requireProgram("cc", "gcc");
        }
    }

    private static void requireFacility(boolean isAvailable, Path file, String facility) {
        ExternalPrograms.requireCondition(isAvailable, file.getFileName() + " needs " + facility);
    }
}

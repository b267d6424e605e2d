package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.time.Duration;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.testkit.faults.disk.DataFiles;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;

/** Faults of the disks of some members, in all shards, that only schedules use. */
final class DiskFaults {
    private DiskFaults() {}

    static void tearTails(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        testbed.injector.kill(members);
        testbed.injector.changeFiles(members, DataFiles::tearTail);
    }

    static void fill(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        testbed.state.setFault(
                FaultKind.FULL_DISK, members, true, () -> testbed.injector.changeImages(members, DiskImage::fill));
    }

    static void free(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        testbed.state.setFault(
                FaultKind.FULL_DISK, members, false, () -> testbed.injector.changeImages(members, DiskImage::free));
    }

    static void delaySyncs(Testbed testbed, MemberSet members, Duration delay)
            throws IOException, InterruptedException {
        testbed.state.setFault(
                FaultKind.SLOW_DISK,
                members,
                delay.isPositive(),
                () -> testbed.getShim().setSyncDelay(members, delay));
    }
}

package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.time.Duration;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.faults.FaultState.Fault;
import org.balvane.auditlog.testkit.faults.disk.DataFiles;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;

/** Faults of the disks of some members, in all shards. */
final class DiskFaults {
    interface Change<T> {
        void apply(T target) throws IOException;
    }

    private DiskFaults() {}

    static void changeFiles(Testbed testbed, MemberSet members, Change<DataFiles> change) throws IOException {
        for (NodeId node : testbed.getNodes(members)) {
            change.apply(new DataFiles(testbed.getDataDirectory(node)));
        }
    }

    /** Pauses each member in turn while its files are copied, as a disk snapshot would see them. */
    static void backUp(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        for (int member : members) {
            ProcessFaults.pause(testbed, MemberSet.of(member));
            changeFiles(testbed, MemberSet.of(member), DataFiles::backUp);
            ProcessFaults.resume(testbed, MemberSet.of(member));
        }
    }

    /** Kills the nodes and applies a change that loses synced data. */
    static void replaceData(Testbed testbed, MemberSet members, Change<DataFiles> change)
            throws IOException, InterruptedException {
        ProcessFaults.kill(testbed, members);
        testbed.state.add(Fault.DATA_LOST, members);
        changeFiles(testbed, members, change);
    }

    static void tearTails(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        ProcessFaults.kill(testbed, members);
        changeFiles(testbed, members, DataFiles::tearTail);
    }

    static void cutPower(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        ProcessFaults.kill(testbed, members);
        changeImages(testbed, members, DiskImage::discardUnsyncedWrites);
        changeImages(testbed, members, DiskImage::remount);
    }

    static void fill(Testbed testbed, MemberSet members) throws IOException {
        testbed.state.add(Fault.FULL_DISK, members);
        changeImages(testbed, members, DiskImage::fill);
    }

    static void free(Testbed testbed, MemberSet members) throws IOException {
        changeImages(testbed, members, DiskImage::free);
        testbed.state.remove(Fault.FULL_DISK, members);
    }

    static void delaySyncs(Testbed testbed, MemberSet members, Duration delay) throws IOException {
        for (int member : members) {
            testbed.getShim().setSyncDelay(member, delay);
        }
        testbed.state.remove(Fault.SLOW_DISK, members);
        testbed.state.add(Fault.SLOW_DISK, delay.isPositive() ? members : MemberSet.EMPTY);
    }

    static void skipSyncs(Testbed testbed, MemberSet members) throws IOException {
        for (int member : members) {
            testbed.getShim().skipSyncs(member);
        }
    }

    private static void changeImages(Testbed testbed, MemberSet members, Change<DiskImage> change) throws IOException {
        for (NodeId node : testbed.getNodes(members)) {
            change.apply(new DiskImage(testbed.getDataDirectory(node)));
        }
    }
}

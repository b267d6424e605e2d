package org.balvane.auditlog.testkit.faults;

import static org.balvane.auditlog.testkit.faults.system.Programs.runProgram;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.testkit.faults.network.VirtualNetwork;

/** A second machine with one member's disk, keys and address, as when a virtual machine is copied. */
final class Clones {
    private static final LaunchHooks HOOKS = new LaunchHooks() {
        @Override
        public List<String> getCommandPrefix(NodeId node) {
            return VirtualNetwork.getCloneCommandPrefix();
        }
    };

    private Clones() {}

    /** Replaces any earlier clone. From now on {@code peers} reach the clone, and all others the original. */
    static void start(Testbed testbed, MemberSet original, MemberSet peers) throws IOException, InterruptedException {
        FormatException.checkRange("number of cloned members", original.size(), 1, 1);
        int member = original.toArray()[0];
        kill(testbed);
        ClusterDirectory copy = new ClusterDirectory(getPath(testbed));
        ClusterGenerator.deleteTree(copy.path());
        Path memberCopy = Files.createDirectories(copy.getMember(member).path());
        runProgram(
                "cp",
                testbed.directory.getGenesisFile(),
                testbed.directory.path().resolve("cluster.json"),
                copy.path());
        testbed.injector.pause(original);
        runProgram("cp", "-aT", testbed.directory.getMember(member).path(), memberCopy);
        testbed.injector.resume(original);

        testbed.state.setFault(FaultKind.CLONED, original, true);
        testbed.getNetwork().attachClone(member, peers);
        LocalCluster clone = LocalCluster.open(copy.path(), HOOKS);
        for (NodeId node : testbed.getNodes(original)) {
            // A copied virtual machine keeps the birth times of its files.
            new CopyMarker(copy.getMember(member).readDataDirectory(node.shard())).confirmMove();
            clone.launch(node);
        }
    }

    static void kill(Testbed testbed) throws IOException {
        if (testbed.state.isActive(FaultKind.CLONED)) {
            LocalCluster.open(getPath(testbed), HOOKS).close();
            testbed.getNetwork().detachClone();
            testbed.state.setFault(FaultKind.CLONED, testbed.all, false);
        }
    }

    private static Path getPath(Testbed testbed) {
        return testbed.directory.path().resolve("clone");
    }
}

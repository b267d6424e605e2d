package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.faults.FaultState.Fault;
import org.balvane.auditlog.testkit.faults.probe.StalledReaders;

/** Faults of the node processes of some members, in all shards. */
final class ProcessFaults {
    private ProcessFaults() {}

    static void kill(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        testbed.state.add(Fault.DOWN, members);
        testbed.cluster.kill(testbed.getNodes(members));
    }

    static void stop(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        testbed.state.add(Fault.DOWN, members);
        testbed.cluster.stop(testbed.getNodes(members));
    }

    /** Returns once the nodes listen, which is before they have recovered. */
    static void start(Testbed testbed, MemberSet members) throws IOException, InterruptedException, TimeoutException {
        // The read probe must reach a node from its first moment.
        testbed.state.remove(Fault.DOWN, members);
        testbed.state.remove(Fault.PAUSED, members);
        testbed.cluster.start(testbed.getNodes(members));
    }

    static void pause(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        testbed.state.add(Fault.PAUSED, members);
        testbed.cluster.pause(testbed.getNodes(members));
    }

    static void resume(Testbed testbed, MemberSet members) throws IOException, InterruptedException {
        testbed.state.remove(Fault.PAUSED, members);
        testbed.cluster.resume(testbed.getNodes(members));
    }

    static void offsetClocks(Testbed testbed, MemberSet members, Duration offset) throws IOException {
        for (int member : members) {
            testbed.getShim().setClockOffset(member, offset);
        }
    }

    static void stallReaders(Testbed testbed, MemberSet members, int readersPerNode)
            throws IOException, CertificateException, ExecutionException, InterruptedException {
        for (NodeId node : testbed.getNodes(members)) {
            StalledReaders.connectReaders(testbed.observer, node, readersPerNode, testbed.all.size());
        }
    }
}

package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.testkit.faults.network.BulkFlow;

/** Faults of the links between members. Clients still reach every node. */
final class NetworkFaults {
    private NetworkFaults() {}

    /** Replaces all link faults by a split into {@code sides}. */
    static void partition(Testbed testbed, List<MemberSet> sides) {
        long startMillis = testbed.state.readClockMillis();
        testbed.getNetwork().healLinks();
        sides.forEach(side -> testbed.getNetwork().blockLinks(side, testbed.all.subtract(side)));
        for (MemberSet side : sides) {
            MemberSet peers = testbed.all.subtract(side);
            side.forEach(member ->
                    testbed.state.writeFault(member, FaultKind.BLOCKED, !peers.isEmpty(), peers, startMillis));
        }
        testbed.state.setFault(FaultKind.BAD_LINK, testbed.all, false);
        testbed.state.setFault(FaultKind.SLOW_LINK, testbed.all, false);
    }

    /** Drops packets in one direction. Without the smaller group, the other members are still fully connected. */
    static void block(Testbed testbed, MemberSet sources, MemberSet destinations) {
        testbed.state.setFault(
                FaultKind.BAD_LINK, sources.size() <= destinations.size() ? sources : destinations, true);
        testbed.getNetwork().blockLinks(sources, destinations);
    }

    static void degrade(Testbed testbed, MemberSet members, double megabitsPerSecond, Duration extraDelay) {
        testbed.state.setFault(FaultKind.SLOW_LINK, members, true);
        members.forEach(member -> testbed.getNetwork().degradeLink(member, megabitsPerSecond, extraDelay));
    }

    static void startFlow(Testbed testbed, MemberSet source, MemberSet destination)
            throws IOException, InterruptedException, ExecutionException {
        if (source.size() != 1 || destination.size() != 1 || source.equals(destination)) {
            throw new IllegalArgumentException(
                    "the flow leads from " + source + " to " + destination + "; expected two different members");
        }
        BulkFlow flow = new BulkFlow();
        testbed.flows.add(flow);
        flow.start(source.toArray()[0], destination.toArray()[0]);
    }

    static void heal(Testbed testbed) {
        partition(testbed, List.of(testbed.all));
    }
}

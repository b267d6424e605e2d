package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.faults.FaultState.Fault;
import org.balvane.auditlog.testkit.faults.network.BulkFlow;

/** Faults of the links between members. Clients still reach every node. */
final class NetworkFaults {
    private NetworkFaults() {}

    /** Replaces all link faults by a split into {@code sides}. */
    static void partition(Testbed testbed, List<MemberSet> sides) {
        heal(testbed);
        sides.forEach(side -> testbed.getNetwork().blockLinks(side, testbed.all.subtract(side)));
        testbed.state.setSides(sides);
        testbed.state.add(
                Fault.BAD_LINK, testbed.all.subtract(Collections.max(sides, Comparator.comparingInt(MemberSet::size))));
    }

    /** Drops packets in one direction. Without the smaller group, the other members are still fully connected. */
    static void block(Testbed testbed, MemberSet sources, MemberSet destinations) {
        testbed.getNetwork().blockLinks(sources, destinations);
        testbed.state.add(Fault.BAD_LINK, sources.size() <= destinations.size() ? sources : destinations);
    }

    static void degrade(Testbed testbed, MemberSet members, double megabitsPerSecond, Duration extraDelay) {
        members.forEach(member -> testbed.getNetwork().degradeLink(member, megabitsPerSecond, extraDelay));
        testbed.state.add(Fault.BAD_LINK, members);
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
        testbed.getNetwork().healLinks();
        testbed.state.setSides(List.of(testbed.all));
        testbed.state.remove(Fault.BAD_LINK, testbed.all);
    }
}

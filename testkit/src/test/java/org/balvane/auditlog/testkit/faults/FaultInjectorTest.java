package org.balvane.auditlog.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.launcher.NodeId;
import org.junit.jupiter.api.Test;

class FaultInjectorTest {
    /** P8's time begins when a quorum has left this fault, so it must not wait for the last member. */
    @Test
    void eachMemberStopsStartingWhenItsOwnNodesListen() {
        List<Event> history = new ArrayList<>();
        AtomicLong clockMillis = new AtomicLong();
        FaultState state = new FaultState(MemberSet.ofAll(2), history::add, clockMillis::get);
        state.trackFault(FaultKind.STARTING, MemberSet.ofAll(2), true);
        List<NodeId> nodes = List.of(new NodeId(0, 0), new NodeId(1, 0), new NodeId(0, 1), new NodeId(1, 1));
        ObjIntConsumer<NodeId> listener = FaultInjector.createStartListener(state, nodes);

        for (int index = 0; index < nodes.size(); index++) {
            clockMillis.addAndGet(1000);
            listener.accept(nodes.get(index), index + 1);
        }

        assertThat(history)
                .containsExactly(
                        new Event.Fault(0, FaultKind.STARTING, false, List.of(), 3000, 3000),
                        new Event.Fault(1, FaultKind.STARTING, false, List.of(), 4000, 4000));
    }
}

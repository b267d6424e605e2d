package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.testkit.liar.Lie;

/** The {@code lie} step. */
public final class Lies {
    private Lies() {}

    public static Set<Lie> parse(List<String> names) {
        Set<Lie> lies = EnumSet.noneOf(Lie.class);
        for (String name : names) {
            try {
                lies.add(Lie.valueOf(name.toUpperCase(Locale.ROOT)));
            } catch (IllegalArgumentException e) {
                throw new FormatException("unknown lie '" + name + "'; expected one of " + EnumSet.allOf(Lie.class), e);
            }
        }
        return lies;
    }

    /** Replaces the lies of {@code members}. A member that has ever lied stays a liar for the checkers. */
    static void apply(Testbed testbed, MemberSet members, Set<Lie> lies) throws IOException {
        for (int shard = 0; lies.contains(Lie.EQUIVOCATE) && shard < testbed.schedule.shardCount; shard++) {
            int leader = testbed.fetchHeader(shard).leader();
            if (members.contains(leader)) {
                testbed.history.write(new Event.ExpectedBan(leader));
            }
        }
        testbed.state.setFault(FaultKind.LYING, members, true);
        testbed.injector.writeLies(members, testbed.state.getMembers(FaultKind.LYING), lies);
    }
}

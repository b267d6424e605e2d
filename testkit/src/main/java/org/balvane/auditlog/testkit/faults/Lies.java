package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.loadgen.history.Event;
import org.balvane.auditlog.testkit.faults.FaultState.Fault;
import org.balvane.auditlog.testkit.liar.Conspiracy;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.liar.LyingNodeMain;

/** Switches the lies of running nodes. The victim of censorship is the lowest honest member, which sends the most. */
final class Lies {
    private Lies() {}

    static Set<Lie> parse(Words words) {
        Set<Lie> lies = EnumSet.noneOf(Lie.class);
        while (words.hasNext()) {
            String name = words.readWord("a lie");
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
                testbed.history.write(new Event.Equivocation(leader));
            }
        }
        testbed.state.add(Fault.LYING, members);
        MemberSet liars = testbed.state.getMembers(Fault.LYING);
        int victim =
                IntStream.of(testbed.all.subtract(liars).toArray()).findFirst().orElse(0);
        Conspiracy conspiracy =
                new Conspiracy(lies, IntStream.of(liars.toArray()).boxed().toList(), victim);
        for (int member : members) {
            testbed.history.write(new Event.Liar(member));
            LyingNodeMain.writeControlFile(testbed.directory.getMember(member), conspiracy);
        }
    }
}

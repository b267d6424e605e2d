package org.balvane.auditlog.testkit.faults;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.loadgen.history.Event;
import org.balvane.auditlog.loadgen.history.HistoryWriter;

/** Which faults are in force. It records them in the history, which tells the checkers what each period allows. */
final class FaultState {
    /** The reasons why a member does not count toward the quorum that must make progress. */
    enum Fault {
        DOWN,
        PAUSED,
        LYING,
        /** Its data was wiped, restored or damaged, and it has not been seen ready since. */
        DATA_LOST,
        FULL_DISK,
        SLOW_DISK,
        /** Outside the largest side of a partition, or with a blocked or slow link. */
        BAD_LINK,
        CLONED
    }

    interface Injection {
        void run() throws Exception;
    }

    private final int shardCount;
    private final MemberSet all;
    private final HistoryWriter history;
    private final Map<Fault, MemberSet> faulty = new EnumMap<>(Fault.class);
    private List<MemberSet> sides;

    FaultState(int memberCount, int shardCount, HistoryWriter history) {
        this.shardCount = shardCount;
        this.all = MemberSet.ofAll(memberCount);
        this.history = history;
        this.sides = List.of(all);
        faulty.put(Fault.DOWN, all);
    }

    synchronized MemberSet getMembers(Fault fault) {
        return faulty.getOrDefault(fault, MemberSet.EMPTY);
    }

    synchronized void add(Fault fault, MemberSet members) {
        faulty.put(fault, getMembers(fault).union(members));
    }

    synchronized void remove(Fault fault, MemberSet members) {
        faulty.put(fault, getMembers(fault).subtract(members));
    }

    synchronized void setSides(List<MemberSet> newSides) {
        sides = newSides;
    }

    /** Returns the honest members whose processes run and are not paused. */
    synchronized MemberSet getResponsive() {
        return getRunning().subtract(getMembers(Fault.LYING));
    }

    /** Runs {@code injection}, which also updates this state. While it runs, the history allows any connectivity. */
    void recordChange(String cause, Injection injection) throws Exception {
        long startUs = history.readClockMicros();
        MemberSet healthyBefore = getHealthy();
        try {
            injection.run();
        } finally {
            writeConditions(startUs, List.of(all), healthyBefore.intersect(getHealthy()), "(running) " + cause);
            MemberSet running = getRunning();
            writeConditions(
                    history.readClockMicros(),
                    sides.stream().map(running::intersect).toList(),
                    getHealthy(),
                    cause);
        }
    }

    private synchronized MemberSet getRunning() {
        return all.subtract(getMembers(Fault.DOWN)).subtract(getMembers(Fault.PAUSED));
    }

    private synchronized MemberSet getHealthy() {
        return faulty.values().stream().reduce(all, MemberSet::subtract);
    }

    private void writeConditions(long timeUs, List<MemberSet> groups, MemberSet healthy, String cause) {
        for (int shard = 0; shard < shardCount; shard++) {
            history.write(new Event.Conditions(
                    shard, timeUs, groups.stream().map(FaultState::toList).toList(), toList(healthy), cause));
        }
    }

    private static List<Integer> toList(MemberSet members) {
        return IntStream.of(members.toArray()).boxed().toList();
    }
}

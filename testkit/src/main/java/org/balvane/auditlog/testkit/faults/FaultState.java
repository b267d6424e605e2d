package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;

/** Which faults are in force. It records each change in the history. Every member starts as DOWN. Thread-safe. */
public final class FaultState {
    /** Causes or undoes a fault. */
    public interface Injection {
        void run() throws IOException, InterruptedException;
    }

    private final MemberSet all;
    private final Consumer<Event> history;
    private final LongSupplier clockMillis;
    private final Map<FaultKind, MemberSet> faulty = new EnumMap<>(FaultKind.class);

    /** {@code clockMillis} must be the clock of the clients' events. */
    public FaultState(MemberSet all, Consumer<Event> history, LongSupplier clockMillis) {
        this.all = all;
        this.history = history;
        this.clockMillis = clockMillis;
        faulty.put(FaultKind.DOWN, all);
    }

    public synchronized MemberSet getMembers(FaultKind kind) {
        return faulty.getOrDefault(kind, MemberSet.EMPTY);
    }

    /** Returns whether any member has the fault. */
    public boolean isActive(FaultKind kind) {
        return !getMembers(kind).isEmpty();
    }

    /** Returns the members whose processes run and are not paused. */
    public synchronized MemberSet getRunning() {
        return all.subtract(getMembers(FaultKind.DOWN)).subtract(getMembers(FaultKind.PAUSED));
    }

    /** Returns the running members that are honest. */
    synchronized MemberSet getResponsive() {
        return getRunning().subtract(getMembers(FaultKind.LYING));
    }

    /** Records a change that takes effect now. */
    public void setFault(FaultKind kind, MemberSet members, boolean isActive) {
        for (int member : trackFault(kind, members, isActive)) {
            writeFault(member, kind, isActive, MemberSet.EMPTY, readClockMillis());
        }
    }

    /** Records a change that takes effect at some time while {@code injection} runs. */
    public void setFault(FaultKind kind, MemberSet members, boolean isActive, Injection injection)
            throws IOException, InterruptedException {
        long startMillis = readClockMillis();
        MemberSet changed = trackFault(kind, members, isActive);
        try {
            injection.run();
        } finally {
            changed.forEach(member -> writeFault(member, kind, isActive, MemberSet.EMPTY, startMillis));
        }
    }

    /** Sets the state without recording it, and returns the members for which it changed. */
    public synchronized MemberSet trackFault(FaultKind kind, MemberSet members, boolean isActive) {
        MemberSet previous = getMembers(kind);
        faulty.put(kind, isActive ? previous.union(members) : previous.subtract(members));
        return isActive ? members.subtract(previous) : members.intersect(previous);
    }

    /** Records an event since {@code startMillis} without tracking it, as for one with peers or one that another process ends. */
    public void writeFault(int member, FaultKind kind, boolean isActive, MemberSet peers, long startMillis) {
        history.accept(new Event.Fault(
                member,
                kind,
                isActive,
                IntStream.of(peers.toArray()).boxed().toList(),
                startMillis,
                readClockMillis()));
    }

    public void recordDefect(String detail) {
        history.accept(new Event.Defect(readClockMillis(), detail));
    }

    public long readClockMillis() {
        return clockMillis.getAsLong();
    }
}

package org.balvane.auditlog.testkit.faults.plan;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.checker.history.Event;
import org.balvane.auditlog.checker.history.FaultKind;
import org.balvane.auditlog.checker.history.HistoryFile;

/** Tracks one member's active faults, and writes each change to its history. A member starts as DOWN. */
final class FaultRecorder implements Closeable {
    private final int member;
    private final HistoryFile history;
    private final Set<FaultKind> activeFaults = EnumSet.of(FaultKind.DOWN);

    FaultRecorder(int member, Path historyDirectory) throws IOException {
        this.member = member;
        history = new HistoryFile(historyDirectory);
    }

    boolean isActive(FaultKind kind) {
        return activeFaults.contains(kind);
    }

    /** Records a change that took effect between {@code startMillis} and now. */
    void setFault(FaultKind kind, boolean isActive, long startMillis) {
        if (trackFault(kind, isActive)) {
            writeFault(kind, isActive, List.of(), startMillis);
        }
    }

    /** Sets the state without recording it, and returns whether it changed. */
    boolean trackFault(FaultKind kind, boolean isActive) {
        return isActive ? activeFaults.add(kind) : activeFaults.remove(kind);
    }

    /** Records an event that is not tracked here, because it has peers or another process records its end. */
    void writeFault(FaultKind kind, boolean isActive, List<Integer> peers, long startMillis) {
        history.writeEvent(new Event.Fault(member, kind, isActive, peers, startMillis, System.currentTimeMillis()));
    }

    void recordDefect(String detail) {
        history.writeEvent(new Event.Defect(System.currentTimeMillis(), detail));
    }

    @Override
    public void close() throws IOException {
        history.close();
    }
}

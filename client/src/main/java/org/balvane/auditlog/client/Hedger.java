package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;
import org.jspecify.annotations.Nullable;

/**
 * Sends late bundles to the {@link Standby} node. Lateness alone is no reason, since an overload or a leader change delays
 * every node alike. So it first asks both nodes for their status, and hedges only if the standby works and the active
 * node does not (journal/hedged-appends.md). Confined to the shard's event loop.
 */
final class Hedger {
    /** A shorter receipt time counts as this, so that a garbage collection on a fast network causes no hedge. */
    private static final long MIN_RECEIPT_MILLIS = 100;

    /** One node's status request. {@code previousHeight} is from its answer before, or -1. */
    private record Probe(NodeConnection node, CompletableFuture<NodeStatus> answer, long previousHeight) {
        /** Returns a new probe of {@code node}, or {@code previous} while that is unanswered. */
        static Probe sendNext(NodeConnection node, @Nullable Probe previous) {
            if (previous != null && !previous.answer.isDone()) {
                return previous;
            }
            long height = previous != null && previous.isAvailable() ? previous.getHeight() : -1;
            return new Probe(node, node.call(new Request.GetStatus(), NodeStatus.class), height);
        }

        boolean isAvailable() {
            return answer.state() == Future.State.SUCCESS && answer.resultNow().available();
        }

        boolean isUnavailable() {
            return answer.state() == Future.State.SUCCESS && !answer.resultNow().available();
        }

        long getHeight() {
            return answer.resultNow().getCheckpointHeight();
        }
    }

    private final ShardContext shard;
    private final AppendLink link;
    private final SendWindow window;
    private final HedgeBudget budget = new HedgeBudget();
    private @Nullable Probe activeProbe;
    private @Nullable Probe standbyProbe;
    private boolean isTimerRunning;

    Hedger(ShardContext shard, AppendLink link, SendWindow window) {
        this.shard = shard;
        this.link = link;
        this.window = window;
    }

    void recordSaved(long byteCount) {
        budget.recordSaved(byteCount);
    }

    /** Hedges if {@code node} is still the active one. The producer may share its slow link, so the budget applies. */
    void leaveSlowUplink(NodeConnection node) {
        if (node.equals(link.getConnection()) && link.findStandby() != null && budget.allowsHedge(getResentBytes())) {
            recordHedge();
            leaveNode(NodeSelector.Failure.STALLED, node, "has a slow uplink");
        }
    }

    /** Watches the window until it is empty. */
    void startTimer() {
        if (!isTimerRunning) {
            isTimerRunning = true;
            shard.schedule(MIN_RECEIPT_MILLIS, this::checkWindow);
        }
    }

    private void checkWindow() {
        NodeConnection active = link.getConnection();
        long receiptMillis = Math.max(MIN_RECEIPT_MILLIS, window.getExpectedDelayMillis());
        long remainingMillis = Math.max(
                receiptMillis * 5 / 4 - window.getWaitedMillis(),
                link.getProgressMillis() + receiptMillis / 2 - Futures.getTimeMillis());
        if (active == null || remainingMillis > 0) {
            activeProbe = null;
            standbyProbe = null;
            isTimerRunning = active != null && window.getSentBytes() > 0;
            if (isTimerRunning) {
                shard.schedule(Math.min(remainingMillis, MIN_RECEIPT_MILLIS), this::checkWindow);
            }
            return;
        }
        // The first probes have about half a receipt time for their answers, and a long outage costs few more.
        shard.schedule(Math.min(window.getWaitedMillis() / 3, StallDetector.POLL_INTERVAL_MILLIS), this::checkWindow);
        compareNodes(active);
    }

    private long getResentBytes() {
        return Math.min(window.getSentBytes(), SendWindow.MAX_RESENT_BYTES);
    }

    private void compareNodes(NodeConnection active) {
        NodeConnection standby = link.findStandby();
        Probe ownProbe = activeProbe != null && activeProbe.node().equals(active) ? activeProbe : null;
        Probe otherProbe = standbyProbe != null && standbyProbe.node().equals(standby) ? standbyProbe : null;
        if (otherProbe != null && otherProbe.isUnavailable()) {
            shard.getSelector().recordFailure(otherProbe.node().getMember(), NodeSelector.Failure.UNREACHABLE);
        }
        if (ownProbe != null && ownProbe.isUnavailable()) {
            // It would refuse the next bundle, but a late window sends none.
            leaveNode(NodeSelector.Failure.UNREACHABLE, active, "is unavailable");
        } else if (ownProbe != null
                && otherProbe != null
                && isStandbyBetter(ownProbe, otherProbe)
                && budget.allowsHedge(getResentBytes())) {
            recordHedge();
            leaveNode(
                    NodeSelector.Failure.PAUSED,
                    active,
                    ownProbe.answer().isDone() ? "is behind its shard" : "is silent");
        } else {
            if (standby == null || (isUnanswered(otherProbe) && isUnanswered(ownProbe))) {
                // Near nodes tend to fail together.
                link.replaceStandby();
            }
            activeProbe = Probe.sendNext(active, ownProbe);
            standbyProbe = standby == null ? null : Probe.sendNext(standby, otherProbe);
        }
    }

    private void recordHedge() {
        budget.recordHedge(getResentBytes());
        shard.recordHedge();
    }

    private void leaveNode(NodeSelector.Failure failure, NodeConnection active, String state) {
        link.failOver(
                failure,
                new IOException("member " + active.getMember() + " " + state + ", and a bundle has waited "
                        + window.getWaitedMillis() + " ms"));
        link.connect();
    }

    private static boolean isUnanswered(@Nullable Probe probe) {
        return probe != null && !probe.answer().isDone();
    }

    private static boolean isStandbyBetter(Probe active, Probe standby) {
        if (!standby.isAvailable()) {
            return false;
        }
        // Healthy nodes differ by a checkpoint, so the active one must have missed two without reaching any.
        return !active.isAvailable()
                || (active.getHeight() == active.previousHeight()
                        && active.getHeight() < standby.previousHeight()
                        && standby.previousHeight() < standby.getHeight());
    }
}

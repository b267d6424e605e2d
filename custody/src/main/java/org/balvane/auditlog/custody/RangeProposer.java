package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogStore;
import org.jspecify.annotations.Nullable;

/**
 * Writes the pending file, which holds the next range for which this node signs. A node without its own copy of that range rebuilds it
 * from its peers' pending files. Not thread-safe.
 */
final class RangeProposer {
    private final LogStore log;
    private final RangeStore store;
    private final PeerSource peers;
    private final RangeCoder coder;
    private @Nullable RangePlanner planner;

    /** Where range 0 starts, and the scoring window in which the peers were last asked about that. */
    private long startHeight = 1;

    private long startWindow = -1;

    RangeProposer(LogStore log, RangeStore store, PeerSource peers, RangeCoder coder) {
        this.log = log;
        this.store = store;
        this.peers = peers;
        this.coder = coder;
    }

    /**
     * Returns the statement to sign, or null if no range is due. A certificate may count a pending file until a checkpoint has the range's
     * certificate or a later epoch, so the file is not replaced before. Range 0 is the exception, since its start may change;
     * {@link Custodian} therefore keeps its full copy until range 1 is certified too.
     */
    @Nullable
    Custody prepareStatement(LedgerState state, HistoryPolicy policy)
            throws IOException, VerificationException, InterruptedException {
        RangeSeries coded = state.getRanges().coded();
        int epoch = state.getConfigurations().getEpoch();
        Custody pending = store.getPending();
        if (pending != null && (pending.range().number() > coded.getCount() || pending.epoch() > epoch)) {
            // The node has restarted below a checkpoint that it had seen.
            return null;
        }
        if (coded.getCount() == 0 && !updateStart(state, policy)) {
            return null;
        }
        long firstHeight = coded.getCount() == 0 ? startHeight : coded.lastHeight() + 1;
        if (pending != null && isNextRange(pending, state) && pending.range().firstHeight() == firstHeight) {
            return pending;
        }
        try {
            BlockHeader end = findDueEnd(state, policy, firstHeight);
            if (end == null) {
                return null;
            }
            CodeParameters code = CodeParameters.of(state.getConfigurations().getNewest());
            coder.codeOwnCopy(
                    new RangeWriter.Target(
                            coded.getCount(), epoch, code, store.getFragments().getIndexes(code)),
                    firstHeight,
                    end.height(),
                    state);
        } catch (HistoryUnavailableException e) {
            if (e.getReason() == HistoryUnavailableException.Reason.PRUNED) {
                log.getMaintenance().requestPrunedSegment(firstHeight);
            }
            Custody agreed = findAgreedStatement(peers.fetchProgress(state), state);
            if (agreed == null || agreed.range().firstHeight() != firstHeight) {
                throw e;
            }
            coder.restoreFragment(agreed, state);
        }
        store.publish(store.getLayout().getTemporaryFile(), store.getLayout().getPendingFile());
        store.setPending(RangeFile.open(store.getLayout().getPendingFile()));
        return store.getPending();
    }

    /**
     * Range 0 starts after the history that {@code f + 1} members have expired. So no liar can exclude any, and of the rest a quorum has a
     * copy. Returns false if that range is not due, or too few members answer to certify it.
     */
    private boolean updateStart(LedgerState state, HistoryPolicy policy) throws IOException, InterruptedException {
        long window = state.getHeader().summary().window();
        if (window == startWindow) {
            return true;
        }
        try {
            if (findDueEnd(state, policy, startHeight) == null) {
                return false;
            }
        } catch (HistoryUnavailableException _) {
            // The peers' answers show whether this node needs those blocks.
        }
        Configuration configuration = state.getConfigurations().getNewest();
        List<CustodyMessage.Progress> answers = new ArrayList<>(peers.fetchProgress(state));
        answers.add(new CustodyMessage.Progress(log.getMaintenance().readOwnExpiredHeight(), store.getPending()));
        if (answers.size() < CodeParameters.getRequiredHolderCount(configuration)) {
            return false;
        }
        // Members that got different answers converge on a statement that enough of them have.
        Custody agreed = findAgreedStatement(answers, state);
        long[] expiredHeights = answers.stream()
                .mapToLong(CustodyMessage.Progress::expiredHeight)
                .sorted()
                .toArray();
        startHeight = agreed != null
                ? agreed.range().firstHeight()
                : expiredHeights[expiredHeights.length - 1 - configuration.getFaultLimit()] + 1;
        startWindow = window;
        return true;
    }

    /** Returns the statement of the next range that {@code f + 1} members have pending, with the latest start, or null. */
    private static @Nullable Custody findAgreedStatement(List<CustodyMessage.Progress> answers, LedgerState state) {
        Map<Custody, Integer> memberCounts = new HashMap<>();
        for (CustodyMessage.Progress answer : answers) {
            if (answer.pending() != null && isNextRange(answer.pending(), state)) {
                memberCounts.merge(answer.pending(), 1, Integer::sum);
            }
        }
        return memberCounts.entrySet().stream()
                .filter(entry ->
                        entry.getValue() > state.getConfigurations().getNewest().getFaultLimit())
                .map(Map.Entry::getKey)
                .max(Comparator.comparingLong(custody -> custody.range().firstHeight()))
                .orElse(null);
    }

    private static boolean isNextRange(Custody custody, LedgerState state) {
        return custody.range().number() == state.getRanges().coded().getCount()
                && custody.epoch() == state.getConfigurations().getEpoch();
    }

    private @Nullable BlockHeader findDueEnd(LedgerState state, HistoryPolicy policy, long firstHeight) {
        if (planner == null || !planner.isFor(policy, firstHeight)) {
            RangeDescriptor last = store.getLastHeld();
            if (last != null) {
                planner = new RangePlanner(log.getHistory(), policy, firstHeight, last.endIndex(), last.timeMillis());
            } else if (firstHeight == 1) {
                planner = new RangePlanner(log.getHistory(), policy, 1, 0, 0);
            } else {
                BlockHeader parent = log.getHistory().readParentHeader(firstHeight);
                planner = new RangePlanner(
                        log.getHistory(),
                        policy,
                        firstHeight,
                        parent.treeSize(),
                        parent.summary().timeMillis());
            }
        }
        BlockHeader end = planner.findEnd();
        return end != null
                        && policy.isDue(
                                end.summary().timeMillis(),
                                state.getHeader().summary().timeMillis())
                ? end
                : null;
    }
}

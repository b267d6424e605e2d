package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.LogStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one node through the steps of each range: code, sign, catalog, hold, delete. Every step is derived from the disk and the
 * checkpointed state, so a restart continues anywhere. It signs only while it lacks no earlier fragment. Not thread-safe.
 */
final class Custodian {
    private static final Logger LOG = LoggerFactory.getLogger(Custodian.class);

    private final LogStore log;
    private final RangeStore store;
    private final PeerSource peers;
    private final RangeCoder coder;
    private final CustodyVoter voter;
    private final boolean keepsFullCopies;

    /**
     * The statement of the pending file. A certificate may count that fragment until a checkpoint has the range's certificate or a later
     * epoch, so the file is not replaced before.
     */
    private @Nullable Custody pending;

    private boolean isPendingRead;
    private @Nullable RangePlanner planner;
    private long lastRepairNumber = -1;

    Custodian(LogStore log, RangeStore store, PeerSource peers, CustodyVoter voter, boolean keepsFullCopies) {
        this.log = log;
        this.store = store;
        this.peers = peers;
        this.voter = voter;
        this.keepsFullCopies = keepsFullCopies;
        coder = new RangeCoder(log.getHistory(), store, peers);
    }

    /** Does the most urgent step for the checkpointed {@code state}. Returns false if the node must now wait for the log or its peers. */
    boolean runStep(LedgerState state) throws IOException, VerificationException, InterruptedException {
        store.dropDamagedRows();
        if (!isPendingRead) {
            RangeFile file = store.readPending();
            pending = file == null ? null : file.getCustody();
            isPendingRead = true;
        }
        RangeSeries logged = state.getRanges().coded();
        RangeSeries known = store.getCatalog().getSeries();
        if (holdExistingFile(known)) {
            return true;
        }
        if (known.getCount() < logged.getCount()) {
            boolean isPendingLogged =
                    pending != null && known.append(pending.range(), pending).equals(logged);
            store.getCatalog()
                    .append(isPendingLogged ? List.of(pending) : peers.fetchStatements(known.getCount(), logged));
        } else if (store.getHeldCount() < known.getCount()) {
            holdRange(store.getCatalog().read(store.getHeldCount()), state);
        } else if (!store.getSuspects().isEmpty()) {
            repairNextSuspect(state);
        } else if (known.equals(logged)) {
            if (!keepsFullCopies) {
                log.getMaintenance().deleteCodedSegments(known.endIndex());
            }
            voteForNextRange(state);
            return false;
        } else {
            // The node has restarted below a checkpoint that it had seen.
            return false;
        }
        return true;
    }

    /** Only a file that matched the catalog gets a range's name, and the scrubber checks its content. */
    private boolean holdExistingFile(RangeSeries known) throws IOException {
        long number = store.getHeldCount();
        boolean exists =
                number < known.getCount() && Files.exists(store.getLayout().getRangeFile(number));
        if (exists) {
            store.markHeld(store.getCatalog().read(number).range());
        }
        return exists;
    }

    private void holdRange(Custody custody, LedgerState state)
            throws IOException, VerificationException, InterruptedException {
        RangeFile file = custody.equals(pending) ? store.readPending() : null;
        if (file != null && file.getCustody().equals(custody)) {
            store.publish(
                    file.path(), store.getLayout().getRangeFile(custody.range().number()));
        } else {
            restoreFile(custody, state);
        }
        store.markHeld(custody.range());
    }

    /** Takes the suspects in turn, so that one that cannot be repaired holds up no other. */
    private void repairNextSuspect(LedgerState state) throws IOException, VerificationException, InterruptedException {
        lastRepairNumber = Objects.requireNonNullElse(
                store.getSuspects().higherKey(lastRepairNumber),
                store.getSuspects().firstKey());
        Custody custody = store.getCatalog().read(lastRepairNumber);
        if (!store.scrub(custody, _ -> {})) {
            restoreFile(custody, state);
            LOG.info("Repaired the fragment of {}", custody.range());
        }
        store.getSuspects().remove(lastRepairNumber);
    }

    private void restoreFile(Custody custody, LedgerState state)
            throws IOException, VerificationException, InterruptedException {
        coder.restoreFragment(custody, state);
        store.publish(
                store.getLayout().getTemporaryFile(),
                store.getLayout().getRangeFile(custody.range().number()));
    }

    private void voteForNextRange(LedgerState state) throws IOException, VerificationException, InterruptedException {
        Configuration configuration = state.getConfigurations().getNewest();
        HistoryPolicy policy = HistoryPolicy.find(configuration);
        RangeSeries coded = state.getRanges().coded();
        if (policy == null) {
            return;
        }
        if (pending == null || pending.range().number() < coded.getCount() || pending.epoch() < configuration.epoch()) {
            BlockHeader end = findRangeEnd(policy, coded);
            if (end == null
                    || !policy.isDue(
                            end.summary().timeMillis(),
                            state.getHeader().summary().timeMillis())) {
                return;
            }
            RangeWriter.Target target = new RangeWriter.Target(
                    coded.getCount(), configuration.epoch(), CodeParameters.of(configuration), store.getMember());
            Custody custody = coder.codeOwnCopy(target, coded.lastHeight() + 1, end.height(), state);
            store.publish(
                    store.getLayout().getTemporaryFile(), store.getLayout().getPendingFile());
            pending = custody;
        }
        if (pending.range().number() == coded.getCount() && pending.epoch() == configuration.epoch()) {
            voter.vote(
                    pending,
                    state.getConfigurations()
                            .getCommittee(state.getHeader().origin().shard()));
        }
    }

    private @Nullable BlockHeader findRangeEnd(HistoryPolicy policy, RangeSeries coded) {
        if (planner == null || !planner.isFor(policy, coded)) {
            RangeDescriptor last = store.getLastHeld();
            planner = new RangePlanner(log.getHistory(), policy, coded, last == null ? 0 : last.timeMillis());
        }
        return planner.findEnd();
    }
}

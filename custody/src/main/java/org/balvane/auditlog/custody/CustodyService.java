package org.balvane.auditlog.custody;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.custody.index.LookupIndex;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.Pacer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Codes a node's old history, deletes its full copy, and serves and repairs its fragments. It works beside the replica, never in it,
 * and until the shard has a policy it only serves the lookup index.
 */
public final class CustodyService implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Bounds the work that a flood of votes causes. */
    private static final Duration MIN_PAUSE = Duration.ofMillis(10);

    private static final int SERVED_BYTES_PER_SECOND = 48 << 20;

    /** Covers a peer's concurrent pages, prefetches and repair. */
    private static final int MAX_REQUESTS_PER_PEER = 24;

    private static final int MAX_REBUILD_REQUESTS_PER_PEER = 4;

    /** A read from a fragment store takes tens of milliseconds. */
    private static final int STORE_READER_COUNT = 8;

    /** Of cells that it rebuilds for peers. With 45 members it downloads 17 MiB/s for them. */
    private static final int REBUILT_BYTES_PER_SECOND = 1 << 20;

    /** After a failure of this node's disk or fragment store. */
    private static final Duration FAILURE_PAUSE = Duration.ofSeconds(5);

    /** The text of a lasting problem can change with each attempt. */
    private static final Duration MIN_WARNING_INTERVAL = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(CustodyService.class);

    private final RangeStore store;
    private final PeerGatherer gatherer;
    private final RequestQueue requests;
    private final RequestQueue rebuildRequests;

    private final Custodian custodian;
    private final RangeScrubber scrubber;
    private final Challenger challenger;
    private final Semaphore events = new Semaphore(0);
    private final BackgroundLoops loops = new BackgroundLoops();

    private volatile LedgerState state;
    private boolean isStarted;

    /** The first log time that this process has seen under a policy. */
    private volatile long firstSeenMillis;

    private String lastProblem = "";
    private long nextWarningNanos = System.nanoTime();

    /** Attaches the coded ranges to {@code log}, and starts {@code index}. Close the service before the log. */
    public CustodyService(
            LogStore log,
            RangeStore store,
            LookupIndex index,
            CustodyHost host,
            boolean keepsFullCopies,
            long scrubBytesPerSecond,
            LedgerState checkpointed) {
        this.store = store;
        state = checkpointed;
        gatherer = new PeerGatherer(host);

        challenger = new Challenger(store, gatherer, host);

        PeerSource peers = new PeerSource(store, gatherer);
        CustodyServer server = new CustodyServer(store, index, log.getMaintenance(), peers);
        requests = new RequestQueue(server, host, MAX_REQUESTS_PER_PEER);
        rebuildRequests = new RequestQueue(server, host, MAX_REBUILD_REQUESTS_PER_PEER);
        custodian = new Custodian(log, store, peers, host, keepsFullCopies);
        scrubber = new RangeScrubber(store, scrubBytesPerSecond);
        log.getMaintenance()
                .attachCodedHistory(
                        new CodedRanges(store, new ContentReader(peers, Thread::startVirtualThread)), keepsFullCopies);
        int readerCount = store.getFragmentStore() == null ? 1 : STORE_READER_COUNT;
        for (int reader = 0; reader < readerCount; reader++) {
            Pacer pacer = new Pacer(SERVED_BYTES_PER_SECOND / readerCount);
            loops.start("custody-server", () -> requests.serveNextRequest(pacer));
        }
        index.start(new PeerRuns(gatherer, () -> state));
        startIfNeeded();
    }

    /** Does not block. One thread at a time calls it. */
    public void onCheckpoint(LedgerState checkpointed) {
        boolean hasNewRange = checkpointed.getRanges().coded().getCount()
                != state.getRanges().coded().getCount();
        state = checkpointed;
        if (hasNewRange) {
            events.release();
        }
        startIfNeeded();
    }

    /** Returns whether a message is short or may answer a request; throws {@link FormatException} if it is too long. */
    public boolean admitMessage(int member, int tag, int length) {
        CustodyMessage.CODEC.checkType(tag, length);
        // Cells that a hedged request has made redundant are not their sender's fault.
        return length <= Cells.MAX_LIST_LENGTH || gatherer.isWaitingFor(member);
    }

    /** Does not block; throws {@link FormatException} for a malformed message. */
    public void onMessage(int member, Bytes encoded) {
        switch (CustodyMessage.CODEC.decode(encoded)) {
            case CustodyMessage.GetRebuiltCells request -> rebuildRequests.addRequest(member, request);
            case CustodyMessage.Request request -> requests.addRequest(member, request);
            case CustodyMessage.Response response -> gatherer.onResponse(member, response);
            case CustodyMessage.Vote vote -> {
                custodian.addVote(member, vote);
                if (events.availablePermits() == 0) {
                    events.release();
                }
            }
        }
    }

    /** Returns the number of certified ranges of which this node has no intact fragment, as far as it knows. */
    public long countMissingFragments() {
        CertifiedRanges ranges = state.getRanges();
        return Math.max(
                        0,
                        ranges.coded().getCount()
                                - Math.max(
                                        store.getHeldCount(), ranges.expired().rangeCount()))
                + store.getSuspects().size();
    }

    /** Returns the ranges whose fragments this node has found damaged or has failed to rebuild, oldest first. */
    public List<LogSpan> listUnrepairedRanges() {
        return store.getSuspects().values().stream()
                .map(FragmentInventory::toSpan)
                .toList();
    }

    /** Returns the voters that did not supply the cell that this node last asked them for. */
    public MemberSet getFailedMembers() {
        return challenger.getFailedMembers();
    }

    /** Returns by how much log time the newest held range is older than the two full-copy periods that it may be, or 0. */
    public long getDelayMillis() {
        LedgerState current = state;
        HistoryPolicy policy = HistoryPolicy.find(current.getConfigurations().getNewest());
        RangeDescriptor last = store.getLastHeld();
        long heldMillis = last == null || last.timeMillis() == 0 ? firstSeenMillis : last.timeMillis();
        return policy == null
                ? 0
                : Math.max(0, current.getHeader().summary().timeMillis() - heldMillis - 2 * policy.fullCopyMillis());
    }

    @Override
    public void close() {
        loops.close();
        FragmentStore fragmentStore = store.getFragmentStore();
        if (fragmentStore != null) {
            fragmentStore.close();
        }
    }

    private void startIfNeeded() {
        if (!isStarted
                && (HistoryPolicy.find(state.getConfigurations().getNewest()) != null
                        || state.getRanges().coded().getCount() > 0)) {
            isStarted = true;
            loops.start("custody", this::runCustodian);
            loops.start("custody-challenger", () -> {
                Thread.sleep(Challenger.INTERVAL);
                challenger.challengeNextMember(state);
            });
            Pacer pacer = new Pacer(REBUILT_BYTES_PER_SECOND);
            loops.start("custody-rebuilder", () -> rebuildRequests.serveNextRequest(pacer));
            loops.start("custody-scrubber", scrubber::scrubNextRange);
        }
        if (isStarted && firstSeenMillis == 0) {
            firstSeenMillis = state.getHeader().summary().timeMillis();
        }
    }

    private void runCustodian() throws IOException, InterruptedException {
        try {
            if (custodian.runStep(state)) {
                return;
            }
            lastProblem = "";
        } catch (HistoryUnavailableException | VerificationException | FormatException e) {
            String problem = String.valueOf(e.getMessage());
            if (!problem.equals(lastProblem)
                    && System.nanoTime() - nextWarningNanos >= 0
                    && !Thread.currentThread().isInterrupted()) {
                LOG.warn("Coded history has to wait: {}", problem);
                lastProblem = problem;
                nextWarningNanos = System.nanoTime() + MIN_WARNING_INTERVAL.toNanos();
            }
            boolean isLocalFailure = e instanceof HistoryUnavailableException unavailable
                    && (unavailable.getReason() == HistoryUnavailableException.Reason.DAMAGED
                            || unavailable.getReason() == HistoryUnavailableException.Reason.UNAVAILABLE);
            Thread.sleep(isLocalFailure ? FAILURE_PAUSE : POLL_INTERVAL);
        }
        Thread.sleep(MIN_PAUSE);
        var _ = events.tryAcquire(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        events.drainPermits();
    }
}

package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.CustodyClaim;
import org.balvane.auditlog.format.ExpiryCertificate;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one node through the steps of each range: code, sign, catalog, hold, move, delete the full copy, expire. Every step is derived from the disk and the
 * checkpointed state, so a restart continues anywhere. It signs only while it lacks no earlier fragment. Not thread-safe.
 */
final class Custodian {
    private static final Logger LOG = LoggerFactory.getLogger(Custodian.class);

    private final LogStore log;
    private final RangeStore store;
    private final PeerSource peers;
    private final RangeCoder coder;
    private final RangeProposer proposer;
    private final @Nullable RangeMover mover;
    private final CustodyHost host;
    private final VoteCollector custodyVotes;
    private final VoteCollector expiryVotes;
    private final ExpiryPlanner expiryPlanner;
    private final FragmentSampler sampler;
    private final boolean keepsFullCopies;

    private boolean isPendingRead;

    private long lastRepairNumber = -1;

    /** The number of ranges below which no file is left. */
    private long deletedCount;

    private @Nullable CustodyClaim claim;
    private long nextClaimNanos;

    private interface Step {
        /** Returns whether it made progress. */
        boolean run() throws IOException, VerificationException, InterruptedException;
    }

    Custodian(LogStore log, RangeStore store, PeerSource peers, CustodyHost host, boolean keepsFullCopies) {
        this.log = log;
        this.store = store;
        this.peers = peers;
        this.host = host;
        custodyVotes = new VoteCollector(CustodyMessage.Topic.CUSTODY, host, store.getMember());
        expiryVotes = new VoteCollector(CustodyMessage.Topic.EXPIRY, host, store.getMember());
        expiryPlanner = new ExpiryPlanner(log.getHistory(), store.getCatalog());
        sampler = new FragmentSampler(store);
        this.keepsFullCopies = keepsFullCopies;
        coder = new RangeCoder(log.getHistory(), store, peers);
        proposer = new RangeProposer(log, store, peers, coder);
        FragmentStore fragmentStore = store.getFragmentStore();
        mover = fragmentStore == null ? null : new RangeMover(store, fragmentStore);
    }

    /** Any thread may call this. */
    void addVote(int member, CustodyMessage.Vote vote) {
        custodyVotes.addVote(member, vote);
        expiryVotes.addVote(member, vote);
    }

    /** Does the most urgent step for the checkpointed {@code state}. Returns false if the node must now wait for the log or its peers. */
    boolean runStep(LedgerState state) throws IOException, VerificationException, InterruptedException {
        if (!store.getFragments().update(state)) {
            return false;
        }
        store.setLostSpans(host.getConfigurations()
                .listLostSpans(state.getHeader().origin().shard()));
        store.dropDamagedRows();
        if (!isPendingRead) {
            RangeFile file = store.readPending();
            store.setPending(file != null && store.getFragments().isOwnFile(file) ? file : null);
            isPendingRead = true;
        }
        RangeSeries logged = state.getRanges().coded();
        RangeSeries known = store.getCatalog().getSeries();
        CertifiedRanges.Prefix expired = state.getRanges().expired();
        if (known.getCount() > expired.rangeCount()) {
            store.markExpired(expired);
        }
        return runIndependently(
                this::deleteExpiredFiles,
                () -> advanceCustody(state, known),
                () -> {
                    if (known.equals(logged)) {
                        voteForExpiry(state);
                    }
                    return false;
                },
                () -> mover != null && mover.deleteExpiredFiles());
    }

    /** Runs every step, and returns whether one made progress. If none did, throws the first failure. */
    private static boolean runIndependently(Step... steps)
            throws IOException, VerificationException, InterruptedException {
        boolean hasProgressed = false;
        Step throwFailure = null;
        for (Step step : steps) {
            try {
                hasProgressed |= step.run();
            } catch (IOException | VerificationException | HistoryUnavailableException | FormatException e) {
                throwFailure = Objects.requireNonNullElse(throwFailure, () -> {
                    throw e;
                });
            }
        }
        return hasProgressed || (throwFailure != null && throwFailure.run());
    }

    /** Does the most urgent step towards holding every certified range, or else signs for the next. */
    private boolean advanceCustody(LedgerState state, RangeSeries known)
            throws IOException, VerificationException, InterruptedException {
        RangeSeries logged = state.getRanges().coded();
        if (store.holdExistingFiles()) {
            return true;
        }
        // A failing store ends the step here, so that the node neither signs nor fills its disk with repaired files.
        boolean hasMoved = mover != null && mover.moveNextFile();
        if (known.getCount() < logged.getCount()) {
            Custody pending = store.getPending();
            boolean isPendingLogged =
                    pending != null && known.append(pending.range(), pending).equals(logged);
            store.getCatalog()
                    .append(isPendingLogged ? List.of(pending) : peers.fetchStatements(known.getCount(), logged));
        } else if (store.getHeldCount() < known.getCount()) {
            holdRange(store.getCatalog().read(store.getHeldCount()), state);
        } else if (!store.getSuspects().isEmpty()) {
            repairNextSuspect(state);
        } else if (sweepNextFile(state)) {
            return true;
        } else if (known.equals(logged)) {
            return runIndependently(
                    () -> claimCustody(state),
                    () -> {
                        deleteFullCopies(known);
                        return hasMoved;
                    },
                    () -> {
                        voteForNextRange(state);
                        return false;
                    });
        } else {
            // The node has restarted below a checkpoint that it had seen.
            return false;
        }
        return true;
    }

    private boolean deleteExpiredFiles() throws IOException {
        long expiredCount = store.getExpired().rangeCount();
        boolean hasDeleted = deletedCount < expiredCount && store.deleteExpiredFiles();
        deletedCount = hasDeleted ? deletedCount : expiredCount;
        return hasDeleted;
    }

    /** A pending change of the voters waits for these claims. Returns whether it has read a file first. */
    private boolean claimCustody(LedgerState state) throws IOException, InterruptedException {
        SignedConfiguration change = state.getPendingConfiguration();
        Signer signer = change == null ? null : host.findSigner(change.configuration(), store.getMember());
        long rangeCount = state.getRanges().coded().getCount();
        if (change == null
                || signer == null
                || rangeCount == 0
                || state.getRanges().holders().contains(store.getMember())) {
            return false;
        }
        int epoch = change.configuration().epoch();
        if (sampler.scrubNextFile(epoch)) {
            return true;
        }
        if (claim == null
                || claim.epoch() != epoch
                || claim.rangeCount() != rangeCount
                || System.nanoTime() - nextClaimNanos >= 0) {
            claim = CustodyClaim.sign(state.getHeader().origin(), store.getMember(), epoch, rangeCount, signer);
            nextClaimNanos = System.nanoTime() + VoteCollector.RESEND_INTERVAL.toNanos();
            host.submitRecord(claim);
        }
        return false;
    }

    private void voteForExpiry(LedgerState state) throws IOException, InterruptedException {
        BindingPolicies policies = new BindingPolicies(
                state.getConfigurations(), state.getConfigurations().getEpoch());
        policies.addSuccessors(state);
        policies.addSuccessors(host.getConfigurations());
        RangeDescriptor range = expiryPlanner.findLastExpirable(state, policies);
        if (range != null) {
            Committee committee = getCommittee(state);
            int epoch = committee.getEpoch();
            expiryVotes.vote(
                    ExpiryCertificate.getSignedMessage(committee.origin(), range, epoch),
                    committee,
                    committee.configuration().getQuorum(),
                    signatures -> new ExpiryCertificate(range, epoch, signatures));
        }
    }

    /**
     * Waits for a second certificate; see {@link RangeProposer#prepareStatement}. If range 0 starts above height 1, its segments stay until
     * it expires, since rebuilt ones begin only at its first checkpoint.
     */
    private void deleteFullCopies(RangeSeries known) throws IOException {
        RangeDescriptor first = store.getCatalog().getFirstRange();
        if (!keepsFullCopies && known.getCount() > 1) {
            long keptHeight = first != null
                            && first.firstHeight() > 1
                            && store.getExpired().rangeCount() == 0
                    ? first.lastHeight()
                    : 0;
            log.getMaintenance().deleteCodedSegments(keptHeight, known.endIndex());
        }
    }

    private void holdRange(Custody custody, LedgerState state)
            throws IOException, VerificationException, InterruptedException {
        RangeFile file = custody.equals(store.getPending()) ? store.readPending() : null;
        if (file != null
                && file.getCustody().equals(custody)
                && store.getFragments().isComplete(file)) {
            store.publish(
                    store.getLayout().getPendingFile(),
                    store.getLayout().getRangeFile(custody.range().number()));
        } else if (!store.isLost(custody.range())) {
            try {
                restoreFile(custody, state);
            } catch (HistoryUnavailableException e) {
                // The reports of a disaster recovery may have hidden a loss, which must not hold up the repair of later
                // ranges.
                if (e.getReason() != HistoryUnavailableException.Reason.GAP
                        || !precedesRecovery(custody, state)
                        || !store.addSuspect(custody.range())) {
                    throw e;
                }
                LOG.warn("Continuing without the fragment of {} for now: {}", custody.range(), e.getMessage());
            }
        }
        store.markHeld(custody.range());
    }

    private boolean precedesRecovery(Custody custody, LedgerState state) {
        return custody.epoch()
                < host.getConfigurations()
                        .findRecoveryEpoch(state.getHeader().origin().shard());
    }

    /** Adds the fragments that a change of the voters has assigned to this member. Returns false if no file lacks any. */
    private boolean sweepNextFile(LedgerState state) throws IOException, VerificationException, InterruptedException {
        AssignedFragments fragments = store.getFragments();
        long number = Math.max(fragments.getSweptCount(), store.getExpired().rangeCount());
        if (number >= store.getHeldCount()) {
            fragments.finishSweep();
            return false;
        }
        Custody custody = store.getCatalog().read(number);
        if (fragments.hasNewIndexes(custody.code())
                && !store.isLost(custody.range())
                && !store.queryFile(custody, fragments::isComplete)) {
            restoreFile(custody, state);
        }
        fragments.setSweptCount(number + 1);
        return true;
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
            if (store.getSuspects().size() == 1) {
                // One absent file may mean an emptied store, so the node counts as failed until it has looked for all.
                store.addAbsentSuspects();
            }
        }
        store.getSuspects().remove(lastRepairNumber);
    }

    private void restoreFile(Custody custody, LedgerState state)
            throws IOException, VerificationException, InterruptedException {
        coder.restoreFragment(custody, state);
        store.publishRestoredFile(custody.range().number());
    }

    private void voteForNextRange(LedgerState state) throws IOException, VerificationException, InterruptedException {
        Configuration configuration = state.getConfigurations().getNewest();
        HistoryPolicy policy = HistoryPolicy.find(configuration);
        Custody custody = policy != null && configuration.isVoter(store.getMember())
                ? proposer.prepareStatement(state, policy)
                : null;
        if (custody != null) {
            custodyVotes.vote(
                    custody.getSignedMessage(state.getHeader().origin()),
                    getCommittee(state),
                    CodeParameters.getRequiredHolderCount(configuration),
                    signatures -> new CustodyCertificate(custody, signatures));
        }
    }

    private static Committee getCommittee(LedgerState state) {
        return state.getConfigurations().getCommittee(state.getHeader().origin().shard());
    }
}

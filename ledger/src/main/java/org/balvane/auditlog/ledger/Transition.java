package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.SignatureCheck;
import org.balvane.auditlog.format.SignatureVerifier;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/**
 * The step from a parent state to one child block: the rules that {@link BlockBuilder} and {@link LedgerState#apply}
 * share. A method that throws leaves the transition unchanged. Not thread-safe.
 */
final class Transition {
    private static final SignatureVerifier ACCEPT_ALL = (_, _, _) -> true;

    private final LedgerState parent;
    private final Leadership leadership;
    private final Validation validation;
    private final Committee committee;
    private final boolean termStart;
    /** A block of a closed epoch, which only collects votes for the epoch's last block. */
    private final boolean carrier;

    private final List<ControlRecord> records = new ArrayList<>();
    private final List<Bundle> bundles = new ArrayList<>();
    private StateContents contents;
    private int entryCount;

    record Result(StateContents contents, MerkleFrontier frontier, LedgerSummary summary, Handover handover) {}

    Transition(LedgerState parent, Leadership leadership, Validation validation) throws VerificationException {
        this.parent = parent;
        this.leadership = leadership;
        this.validation = validation;
        this.contents = parent.getContents();
        this.termStart = leadership.startHeight() == parent.getHeader().height() + 1;
        this.carrier = leadership.epoch() < contents.configurations().getEpoch();
        checkRule(findLeadershipViolation(parent.getHeader(), leadership, termStart));
        this.committee = contents.configurations().findCommittee(contents.origin(), leadership.epoch());
        if (carrier && !termStart) {
            throw new VerificationException("epoch " + leadership.epoch() + " is closed, and the block starts no term");
        }
    }

    /** Returns whether the rules, and never the leader, choose {@code handover}. */
    static boolean isReserved(Handover handover) {
        return handover == Handover.VERDICT || handover == Handover.CONFIGURATION;
    }

    void addRecord(ControlRecord record) throws VerificationException {
        if (record instanceof Election election && isElectionMissing()) {
            addElection(election);
            return;
        }
        checkRule(findPositionViolation());
        if (!bundles.isEmpty() || records.size() == Limits.MAX_BLOCK_RECORD_COUNT) {
            throw new VerificationException(
                    "a record follows a bundle or " + Limits.MAX_BLOCK_RECORD_COUNT + " records");
        }
        checkRule(contents.findViolation(record));
        if (record instanceof Anchor anchor
                && hasAnchor(anchor.certified().checkpoint().origin())) {
            throw new VerificationException("the block has two anchors of "
                    + anchor.certified().checkpoint().origin());
        }
        if (validation == Validation.FULL) {
            contents.verifySignatures(record);
        }
        contents = contents.withRecord(record, leadership);
        records.add(record);
    }

    /** Leaves the bundle's signature to {@link #computeResult}. */
    void addBundle(Bundle bundle) throws VerificationException {
        checkRule(findPositionViolation());
        if (termStart) {
            throw new VerificationException("a term-start block holds " + bundle);
        }
        int newEntryCount = entryCount + bundle.getEntries().size();
        if (bundles.size() == Limits.MAX_BLOCK_BUNDLE_COUNT || newEntryCount > Limits.MAX_BLOCK_ENTRY_COUNT) {
            throw new VerificationException(bundle + " exceeds the block's bundle count or entry count limit");
        }
        ClientRegistry clients = contents.clients();
        checkRule(clients.findViolation(bundle, contents.version()));
        checkRule(bundle.routesTo(committee) ? null : bundle + " has a key of another shard");
        contents = contents.withClients(clients.withBundle(bundle));
        bundles.add(bundle);
        entryCount = newEntryCount;
    }

    ProducerState getProducerState(ProducerId producer) {
        return contents.clients().getProducerState(producer);
    }

    int getEntryCount() {
        return entryCount;
    }

    Payload toPayload() {
        return new Payload(records, bundles);
    }

    /** Returns the block's result, with the valid flag for a leader that asks for {@code requested}. */
    Result computeResult(Handover requested) throws VerificationException {
        if (validation == Validation.FULL) {
            verifyBundleSignatures();
        }
        Result result = computeRequiredResult();
        if (carrier
                || result.handover() != Handover.NONE
                || isReserved(requested)
                || (requested == Handover.ROLLBACK
                        && !result.contents().reputation().canRenewTerm())) {
            return result;
        }
        return requested == Handover.REMOTE
                ? applyRemoteHandover(result)
                : new Result(result.contents(), result.frontier(), result.summary(), requested);
    }

    /** No record follows a bundle, so each client still has the key that it had at its bundle. */
    private void verifyBundleSignatures() throws VerificationException {
        List<SignatureCheck> checks = new ArrayList<>(bundles.size());
        for (Bundle bundle : bundles) {
            PublicKey key = contents.clients().findKey(bundle.getProducer().getClientId());
            checks.add(bundle.createSignatureCheck(Objects.requireNonNull(key), committee.origin()));
        }
        int invalidIndex = committee.verifier().findInvalid(checks).nextSetBit(0);
        if (invalidIndex >= 0) {
            throw new VerificationException(bundles.get(invalidIndex) + " has an invalid signature");
        }
    }

    /** The header's eligible set omits the members before the successor, which makes it the ring's first candidate. */
    private Result applyRemoteHandover(Result result) {
        int successor = termStart || !contents.hasCentrality() ? -1 : parent.findCentralSuccessor();
        if (successor < 0) {
            return result;
        }
        StateContents next = result.contents().withRemoteHandover(successor);
        Gate gate = new Gate(
                result.summary().eligible().subtract(next.createRing().selectBetween(leadership.leader(), successor)),
                result.summary().banned());
        return new Result(next, result.frontier(), next.summarize(result.frontier(), gate), Handover.REMOTE);
    }

    /** Returns the result with the flag that the rules force, which is NONE if the leader may choose. */
    private Result computeRequiredResult() throws VerificationException {
        if (isElectionMissing()) {
            throw new VerificationException("the term-start block has no election");
        }
        // Without records or bundles the state is the parent's, which required no handover.
        if (carrier || (records.isEmpty() && bundles.isEmpty())) {
            return new Result(contents, parent.getFrontier(), parent.getHeader().summary(), Handover.NONE);
        }
        LedgerSummary parentSummary = parent.getHeader().summary();
        Gate gate = records.isEmpty()
                ? new Gate(parentSummary.eligible(), parentSummary.banned())
                : contents.computeGate(findExemptLeader());
        Reputation reputation = contents.reputation();
        StateContents next = contents;
        Handover requiredHandover = Handover.NONE;
        // If all members are banned, no successor would do better.
        boolean leaderExcluded = !gate.eligible().isEmpty() && !gate.eligible().contains(leadership.leader());
        int complainant = findComplainant();
        if (closesEpoch()) {
            requiredHandover = Handover.CONFIGURATION;
        } else if (leaderExcluded && gate.banned().contains(leadership.leader())) {
            requiredHandover = Handover.VERDICT;
        } else if (reputation.policy().isHandoverDue(reputation.windows().openWindow(), leaderExcluded)) {
            requiredHandover = Handover.VERDICT;
            next = contents.withReputation(reputation.withVerdictHandover());
        } else if (complainant >= 0) {
            requiredHandover = Handover.VERDICT;
            next = contents.withReputation(reputation.withComplaint(complainant));
        }
        MerkleFrontier frontier =
                Bundle.extendTree(parent.getFrontier(), bundles).end();
        return new Result(next, frontier, next.summarize(frontier, gate), requiredHandover);
    }

    /** Returns the first member whose complaint in this block ends the term, or -1. */
    private int findComplainant() {
        for (ControlRecord record : records) {
            if (record instanceof Report report
                    && report.isComplaintAbout(leadership)
                    && LedgerRule.COMPLAINTS.isActiveIn(contents.version())
                    && contents.reputation().acceptsComplaint(report.observer())) {
                return report.observer();
            }
        }
        return -1;
    }

    /** Returns the leader if it is already leading and eligible, so that an exclusion that frees up does not move to it. */
    private MemberSet findExemptLeader() {
        BlockHeader parentHeader = parent.getHeader();
        return LedgerRule.LEADER_SUSPENSION_EXEMPTION.isActiveIn(contents.version())
                        && (!termStart || parentHeader.isTermRenewedBy(leadership.leader()))
                ? parentHeader.summary().eligible().intersect(MemberSet.of(leadership.leader()))
                : MemberSet.EMPTY;
    }

    private void addElection(Election election) throws VerificationException {
        if (!election.candidacy().toLeadership(leadership.startHeight()).equals(leadership)) {
            throw new VerificationException("the election is for " + election.candidacy() + "; expected " + leadership);
        }
        BlockHeader parentHeader = parent.getHeader();
        boolean firstOfEpoch = parentHeader.height() == 0 || parentHeader.epoch() < leadership.epoch();
        PrepareCertificate lock = election.highestLock();
        if (lock == null ? !firstOfEpoch : !lock.block().equals(parent.getId())) {
            throw new VerificationException("the election's highest lock is not the parent " + parent.getId());
        }
        election.verify(
                validation == Validation.FULL
                        ? committee
                        : new Committee(committee.origin(), committee.configuration(), ACCEPT_ALL));
        if (!carrier) {
            contents = contents.withNewTerm(parentHeader, leadership.leader(), committee.configuration());
        }
        records.add(election);
    }

    private boolean isElectionMissing() {
        return termStart && records.isEmpty();
    }

    private boolean closesEpoch() {
        return leadership.epoch() < contents.configurations().getEpoch();
    }

    private boolean hasAnchor(Origin origin) {
        return records.stream()
                .anyMatch(record -> record instanceof Anchor anchor
                        && anchor.certified().checkpoint().origin().equals(origin));
    }

    private @Nullable String findPositionViolation() {
        if (isElectionMissing()) {
            return "the first record of a term-start block is not its election";
        }
        return closesEpoch()
                ? "a record or bundle follows the configuration that closed epoch " + leadership.epoch()
                : null;
    }

    private static @Nullable String findLeadershipViolation(
            BlockHeader parent, Leadership leadership, boolean termStart) {
        if (!termStart) {
            if (parent.height() == 0 || !leadership.equals(parent.leadership())) {
                return leadership + " neither starts a term nor continues " + parent.leadership();
            }
            return parent.handover() == Handover.NONE
                    ? null
                    : "term " + parent.term() + " ended with handover " + parent.handover();
        }
        if (leadership.term() <= parent.term()) {
            return "the new term is " + leadership.term() + "; expected more than " + parent.term();
        }
        return leadership.epoch() == parent.epoch()
                        || (leadership.epoch() == parent.epoch() + 1 && parent.handover() == Handover.CONFIGURATION)
                ? null
                : "epoch " + leadership.epoch() + " cannot follow a block of epoch " + parent.epoch()
                        + " with handover " + parent.handover();
    }

    private static void checkRule(@Nullable String violation) throws VerificationException {
        if (violation != null) {
            throw new VerificationException(violation);
        }
    }
}

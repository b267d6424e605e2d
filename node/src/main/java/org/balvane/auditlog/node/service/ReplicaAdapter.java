package org.balvane.auditlog.node.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.consensus.ReplicaStatus;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.transport.api.CustodyStatus;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.api.VoteDelays;
import org.jspecify.annotations.Nullable;

/** Presents a {@link Replica} to {@link ClientService}. */
public final class ReplicaAdapter implements ServedReplica {
    private final Replica replica;
    private final boolean wasDiskIntact;
    private final ReplicaHealth health;
    private final Supplier<Response.HistoryStatus> historyStatus;
    private final Supplier<CustodyStatus> custodyStatus;
    private final Executor guard;

    /** The {@code guard} runs each event at once, unless the replica has failed, and takes over its exceptions. */
    public ReplicaAdapter(
            Replica replica,
            boolean wasDiskIntact,
            ReplicaHealth health,
            Supplier<Response.HistoryStatus> historyStatus,
            Supplier<CustodyStatus> custodyStatus,
            Executor guard) {
        this.custodyStatus = custodyStatus;
        this.historyStatus = historyStatus;
        this.health = health;
        this.replica = replica;
        this.wasDiskIntact = wasDiskIntact;
        this.guard = guard;
    }

    @Override
    public LedgerState getState() {
        return replica.getCheckpointedState();
    }

    @Override
    public @Nullable CertifiedHeader getCheckpoint() {
        return replica.getCheckpoint();
    }

    @Override
    public boolean isRecovered() {
        return replica.getStatus().recovered();
    }

    @Override
    public @Nullable RefusalReason submitBundle(ClientCertificate certificate, Bundle bundle) {
        return switch (callGuarded(() -> replica.submitBundle(certificate, bundle), Admission.UNAVAILABLE)) {
            case ACCEPTED -> null;
            case OVERLOADED -> RefusalReason.OVERLOADED;
            case UNAVAILABLE -> RefusalReason.UNAVAILABLE;
        };
    }

    @Override
    public boolean wasDiskIntact() {
        return wasDiskIntact;
    }

    @Override
    public boolean hasSlowUplink() {
        return replica.hasSlowUplink();
    }

    @Override
    public boolean isCongested() {
        return replica.isCongested();
    }

    @Override
    public void withdrawBundles(ProducerId producer) {
        guard.execute(() -> replica.withdrawBundles(producer));
    }

    @Override
    public void submitRecord(ControlRecord record) {
        guard.execute(() -> replica.submitRecord(record));
    }

    @Override
    public boolean requestHandover() {
        return callGuarded(() -> replica.requestHandover(Handover.OPERATOR), false);
    }

    @Override
    public void confirmFreshness(Consumer<Boolean> callback) {
        guard.execute(() -> replica.confirmFreshness(callback));
    }

    @Override
    public NodeStatus getStatus() {
        ReplicaStatus status = replica.getStatus();
        LedgerState state = getState();
        List<TermChange> changes = status.recentTermChanges();
        String votingProblem = health.findVotingProblem();
        return new NodeStatus(
                status.recovered(),
                status.available() && votingProblem == null && !health.isStalled(),
                status.term(),
                status.leader(),
                status.reachablePeers(),
                getCheckpoint(),
                IntStream.range(0, state.getConfigurations().getNewest().getSlotCount())
                        .mapToObj(state::getStanding)
                        .map(standing -> new NodeStatus.Standing(
                                standing.score(),
                                standing.eligible(),
                                standing.banned(),
                                standing.strikes(),
                                standing.reason()))
                        .toList(),
                changes.stream()
                        .skip(Math.max(0, changes.size() - NodeStatus.MAX_TERM_END_COUNT))
                        .filter(change -> change.previousTerm() > 0)
                        .map(change -> new NodeStatus.TermEnd(
                                change.previousTerm(), change.previousLeader(), describeTermEnd(change)))
                        .toList(),
                votingProblem);
    }

    @Override
    public VoteDelays getVoteDelays() {
        return new VoteDelays(
                IntStream.range(0, getState().getConfigurations().getNewest().getSlotCount())
                        .mapToObj(replica::getVoteDelayMillis)
                        .toList());
    }

    @Override
    public CustodyStatus getCustodyStatus() {
        return custodyStatus.get();
    }

    @Override
    public Response.HistoryStatus getHistoryStatus() {
        return historyStatus.get();
    }

    @Override
    public List<Evidence> getEvidence() {
        return replica.getStatus().evidence();
    }

    private static String describeTermEnd(TermChange change) {
        return switch (change.cause()) {
            case NO_LEADER -> "the term had no leader";
            case NO_PROGRESS -> "the leader produced no checkpoint in time";
            case CANDIDATE_SILENT -> "the candidate was silent";
            case CANDIDATE_UNAVAILABLE -> "the candidate was not ready to lead";
            case NO_ELECTION -> "the candidate delivered no term-start block in time";
            case TERM_START_NOT_CHECKPOINTED -> "the term-start block was not checkpointed in time";
            case LEADER_RESTARTED -> "the leader restarted";
            case CENSORSHIP -> "the leader left an escalated bundle or record out of the log";
            case INVALID_BLOCK -> "the leader signed an invalid block";
            case EQUIVOCATION -> "the leader signed conflicting headers";
            case HANDOVER ->
                change.handover() == Handover.ROLLBACK
                        ? "the leader renewed its term, because a node reported a restored or empty disk"
                        : "the leader handed over (" + change.handover().name().toLowerCase(Locale.ROOT) + ")";
            case UNKNOWN -> "unknown: the node learned of a later term";
        };
    }

    private <T> T callGuarded(Supplier<T> event, T resultAfterFailure) {
        List<T> results = new ArrayList<>(1);
        guard.execute(() -> results.add(event.get()));
        return results.isEmpty() ? resultAfterFailure : results.getFirst();
    }
}

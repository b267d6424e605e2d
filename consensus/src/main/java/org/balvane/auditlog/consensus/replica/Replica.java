package org.balvane.auditlog.consensus.replica;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.ReplicaListener;
import org.balvane.auditlog.consensus.ReplicaStatus;
import org.balvane.auditlog.consensus.ReplicaStore;
import org.balvane.auditlog.consensus.StoredState;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.congestion.BlockWindow;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.dissemination.BlockReceiver;
import org.balvane.auditlog.consensus.dissemination.ChunkRepairer;
import org.balvane.auditlog.consensus.dissemination.ChunkState;
import org.balvane.auditlog.consensus.dissemination.CodeRatePolicy;
import org.balvane.auditlog.consensus.dissemination.Dissemination;
import org.balvane.auditlog.consensus.dissemination.EarlyBlocks;
import org.balvane.auditlog.consensus.dissemination.RelayBudget;
import org.balvane.auditlog.consensus.dissemination.RelayCoalescer;
import org.balvane.auditlog.consensus.dissemination.VoteParityPolicy;
import org.balvane.auditlog.consensus.leader.BlockSchedule;
import org.balvane.auditlog.consensus.leader.Proposer;
import org.balvane.auditlog.consensus.mempool.BundlePool;
import org.balvane.auditlog.consensus.mempool.CensorshipDetector;
import org.balvane.auditlog.consensus.mempool.Escalator;
import org.balvane.auditlog.consensus.mempool.Forwarder;
import org.balvane.auditlog.consensus.mempool.InclusionTimers;
import org.balvane.auditlog.consensus.mempool.MemberShares;
import org.balvane.auditlog.consensus.mempool.RecordPool;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.DisseminationMessage;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.EscrowPads;
import org.balvane.auditlog.consensus.message.EvidenceRequest;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.ForwardRequest;
import org.balvane.auditlog.consensus.message.HeaderOffer;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.LockReply;
import org.balvane.auditlog.consensus.message.LockRequest;
import org.balvane.auditlog.consensus.message.LotteryTicket;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.RecoveryRequest;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.message.VoteRequest;
import org.balvane.auditlog.consensus.pacemaker.CandidateLottery;
import org.balvane.auditlog.consensus.pacemaker.ComplaintPolicy;
import org.balvane.auditlog.consensus.pacemaker.HandoverPolicy;
import org.balvane.auditlog.consensus.pacemaker.Pacemaker;
import org.balvane.auditlog.consensus.pacemaker.Reporter;
import org.balvane.auditlog.consensus.pacemaker.Retransmitter;
import org.balvane.auditlog.consensus.pacemaker.StragglerDetector;
import org.balvane.auditlog.consensus.pacemaker.VoteRequester;
import org.balvane.auditlog.consensus.progress.Debouncer;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.progress.StageMeter;
import org.balvane.auditlog.consensus.progress.VoteDelayMeter;
import org.balvane.auditlog.consensus.read.FreshnessCheck;
import org.balvane.auditlog.consensus.recovery.BranchSelector;
import org.balvane.auditlog.consensus.recovery.Learner;
import org.balvane.auditlog.consensus.recovery.MarginGuard;
import org.balvane.auditlog.consensus.recovery.Recovery;
import org.balvane.auditlog.consensus.recovery.ShardRestart;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.BlockValidator;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.CheckpointTally;
import org.balvane.auditlog.consensus.safety.CheckpointVoter;
import org.balvane.auditlog.consensus.safety.CommitVoter;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.Convictions;
import org.balvane.auditlog.consensus.safety.Elector;
import org.balvane.auditlog.consensus.safety.EquivocationDetector;
import org.balvane.auditlog.consensus.safety.EscrowTally;
import org.balvane.auditlog.consensus.safety.EscrowVoter;
import org.balvane.auditlog.consensus.safety.HeaderRegistry;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.PrepareTally;
import org.balvane.auditlog.consensus.safety.PrepareVoter;
import org.balvane.auditlog.consensus.safety.StoredStateLoader;
import org.balvane.auditlog.consensus.safety.TermKeeper;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.sync.BlockServer;
import org.balvane.auditlog.consensus.sync.EvidenceSync;
import org.balvane.auditlog.consensus.sync.StateSync;
import org.balvane.auditlog.consensus.sync.StatusExchange;
import org.balvane.auditlog.consensus.timing.LoadMeter;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in one shard, as a deterministic state machine without threads, sockets, files or clocks. This class
 * wires the parts together and routes events to them; docs/protocol.md gives the rules. Not thread-safe.
 */
public final class Replica {

    private final Context context;
    private final ReplicaHost host;
    private final Peers peers;
    private final StageMeter stages;
    private final VoteDelayMeter voteDelays;
    private final BlockTree tree;
    private final HealthClock health;
    private final ProgressTracker progress;
    private final NetworkEstimator estimator;
    private final Uplink uplink;
    private final BlockWindow window;
    private final Timeouts timeouts;
    private final LoadMeter loadMeter;
    private final VoteParityPolicy voteParity;
    private final RelayBudget relayBudget;
    private final RelayCoalescer relayCoalescer;
    private final Dissemination dissemination;

    /** A client's change of node costs several round trips, so a short lag is not worth it. */
    private final Debouncer lagging = new Debouncer(ProgressTracker.SILENCE_MILLIS / 4);

    private final VoteJournal votes;
    private final CertifiedHead head;
    private final InclusionTimers inclusion;
    private final RecordPool records;
    private final Convictions convictions;
    private final EvidenceSync evidenceSync;
    private final EquivocationDetector equivocations;
    private final HeaderRegistry headers;
    private final BlockServer server;
    private final StatusExchange status;
    private final BlockValidator validator;
    private final BlockReceiver receiver;
    private final Committer committer;
    private final StateSync stateSync;
    private final PrepareTally prepareTally;
    private final PrepareVoter prepareVoter;
    private final EscrowVoter escrowVoter;
    private final EscrowTally escrowTally;
    private final CommitVoter commitVoter;
    private final CheckpointTally checkpointTally;
    private final CheckpointVoter checkpointVoter;
    private final TermKeeper terms;
    private final Recovery recovery;
    private final CandidateLottery lottery;
    private final Elector elector;
    private final Pacemaker pacemaker;
    private final StragglerDetector stragglers;
    private final BundlePool pool;
    private final Forwarder forwarder;
    private final Proposer proposer;
    private final MemberShares shares;
    private final CensorshipDetector censorship;
    private final Escalator escalator;
    private final ComplaintPolicy complaints;
    private final Reporter reporter;
    private final HandoverPolicy handoverPolicy;
    private final Retransmitter retransmitter;
    private final VoteRequester voteRequester;
    private final FreshnessCheck freshness;
    private final Learner learner;
    private final ShardRestart restart;
    private final BranchSelector branches;
    private final MarginGuard margin;
    private @Nullable StoredState unloaded;

    @SuppressWarnings("NullAway") // The method references are only called after construction.
    public Replica(
            ReplicaConfig config, ReplicaHost host, ReplicaStore store, ReplicaListener listener, StoredState stored) {
        context = new Context(config, host, store, listener);
        Snapshot snapshot = stored.snapshot();
        tree = new BlockTree(context, restoreState(config, snapshot), snapshot == null ? null : snapshot.certified());
        unloaded = stored;
        this.host = host;
        progress = new ProgressTracker(context::getOtherVoters, context::getTimeMillis);
        estimator = new NetworkEstimator(context::getVoterCount, config.bootId());
        health = new HealthClock(context, progress);
        votes = new VoteJournal(context, stored);
        head = new CertifiedHead(context, tree, votes, health::getMillis);
        window = new BlockWindow(
                context::getVoterCount, context::getTimeMillis, context::getLeastWriteMillis, estimator);
        stages = new StageMeter(context);
        voteDelays = new VoteDelayMeter(context, tree);
        peers = new Peers(context, progress, head, voteDelays, window::computeTransferMillis);
        uplink = new Uplink(context, host, tree, peers, estimator, window);
        timeouts = new Timeouts(context, estimator, uplink);
        loadMeter = new LoadMeter(context, estimator, uplink, tree, votes, health, timeouts);
        inclusion = new InclusionTimers(context, tree, votes, health, timeouts, loadMeter);
        branches = new BranchSelector(context, tree, votes, head);
        margin = new MarginGuard(context, tree, branches);
        records = new RecordPool(context, tree, votes, inclusion, margin::isRecordWithheld);
        convictions = new Convictions(context, tree, votes, records::publish);
        evidenceSync = new EvidenceSync(context, peers, votes, convictions);
        equivocations = new EquivocationDetector(context, tree, convictions, timeouts::getRetransmissionMillis);
        equivocations.loadHeaders(stored.retainedHeaders(), votes.get().earlyHeaders());
        headers = new HeaderRegistry(context, convictions, equivocations);
        server = new BlockServer(context, peers, tree, headers, uplink::hasRoom, timeouts::getTransferMillis);
        status = new StatusExchange(context, timeouts, peers, tree, votes, head, server);
        validator = new BlockValidator(context, tree, this::isBlockWithheld);
        BlockTable<ChunkState> chunkStates = tree.createTable(ChunkState::new);
        CodeRatePolicy codeRate = new CodeRatePolicy(context, progress, estimator, uplink);
        relayBudget = new RelayBudget(context, estimator, uplink);
        receiver = new BlockReceiver(
                context,
                progress,
                uplink,
                peers,
                chunkStates,
                tree,
                votes,
                head,
                headers,
                validator,
                status,
                codeRate,
                relayBudget);
        tree.addObserver(receiver);
        voteParity = new VoteParityPolicy(context, peers, uplink::isSaturated);
        dissemination = new Dissemination(
                context,
                uplink,
                codeRate,
                chunkStates,
                receiver,
                new ChunkRepairer(context, peers, tree, votes, estimator, timeouts, codeRate, chunkStates),
                new EarlyBlocks(context, votes, receiver));
        committer = new Committer(context, tree, head, this::recordCommit, this::onCheckpoint);
        stragglers = new StragglerDetector(context, peers, progress, estimator, tree, votes, head, committer, timeouts);
        stateSync = new StateSync(
                context,
                peers,
                estimator,
                tree,
                votes,
                head,
                committer,
                dissemination::isReceiving,
                branches::admitSnapshot);

        prepareTally = new PrepareTally(context, peers, tree, votes, head, headers, status::probe);
        prepareVoter = new PrepareVoter(
                context, block -> chunkStates.get(block).isCollecting(), tree, votes, head, convictions, prepareTally);
        relayCoalescer = new RelayCoalescer(context, progress, prepareVoter, voteParity, uplink::send);
        context.setOutlet(relayCoalescer::send);
        checkpointTally = new CheckpointTally(context, peers, tree, head, headers, status::probe);
        escrowVoter = new EscrowVoter(context, tree, votes, head);
        escrowTally = new EscrowTally(context, tree, votes, head, checkpointTally);
        commitVoter = new CommitVoter(context, peers, tree, votes, convictions, escrowVoter, escrowTally);
        checkpointVoter = new CheckpointVoter(
                context, tree, head, checkpointTally, escrowTally, () -> progress.getPeers(PeerState.CURRENT));
        terms = new TermKeeper(context, peers, tree, votes, head, status::probe, this::onTermChange);
        recovery = new Recovery(
                context, timeouts, peers, tree, votes, head, health, terms, prepareVoter, status, branches);
        lottery = new CandidateLottery(context, tree, votes, head, convictions, timeouts);
        elector = new Elector(
                context,
                peers,
                tree,
                stateSync::requestFromLockHolder,
                votes,
                head,
                terms,
                convictions,
                recovery::isInRecoveredTerm,
                lottery::getWinner);

        pool = new BundlePool(context, estimator, tree, votes, elector::getCandidate);
        forwarder =
                new Forwarder(context, estimator, uplink, window, tree, votes, timeouts, pool, elector::getCandidate);
        proposer = new Proposer(
                context,
                timeouts,
                dissemination,
                tree,
                votes,
                headers,
                validator,
                pool,
                records,
                branches::isRestarting,
                new BlockSchedule(context, progress, estimator, tree, uplink, window, codeRate::getDataChunkCount));
        shares = new MemberShares(context, loadMeter);
        censorship = new CensorshipDetector(context, peers, tree, votes, shares, forwarder, inclusion);
        escalator = new Escalator(
                context, uplink, tree, head, health, timeouts, progress, loadMeter, shares, forwarder, censorship);
        complaints = new ComplaintPolicy(
                context, progress, tree, head, health, timeouts, loadMeter, forwarder, escalator, inclusion);
        reporter = new Reporter(context, progress, tree, votes, health, records, complaints, recovery);
        pacemaker = new Pacemaker(
                context,
                peers,
                progress,
                tree,
                votes,
                head,
                health,
                timeouts,
                loadMeter,
                terms,
                elector,
                lottery,
                recovery,
                convictions,
                validator,
                inclusion,
                status);
        handoverPolicy = new HandoverPolicy(context, uplink, committer, progress, tree, votes, estimator, proposer);
        retransmitter = new Retransmitter(
                context,
                window,
                peers,
                tree,
                head,
                timeouts,
                status,
                prepareVoter,
                commitVoter,
                checkpointVoter,
                elector);
        voteRequester = new VoteRequester(
                context,
                estimator,
                progress,
                head,
                committer,
                prepareVoter,
                prepareTally,
                commitVoter,
                checkpointVoter,
                checkpointTally);
        restart = new ShardRestart(context, timeouts, tree, votes, terms, recovery, branches, records::publish);
        learner = new Learner(context, timeouts, progress, tree);
        freshness = new FreshnessCheck(context, timeouts, tree, votes);
    }

    /** Loads the stored blocks and begins recovery. Call it once, before any other method that takes an event. */
    public void start() {
        StoredState stored = Objects.requireNonNull(unloaded, "the replica has started already");
        unloaded = null;
        activateConfigurations();
        new StoredStateLoader(tree, head, headers, committer).load(stored, votes.get());
        if (votes.get().epoch() > context.getEpoch()) {
            votes.discard();
        }
        CertifiedHeader checkpoint = tree.getRootCheckpoint();
        if (checkpoint != null) {
            terms.enterEpoch(checkpoint);
        }
        TermProof proof = votes.get().proof();
        if (proof instanceof TermProof.Elected) {
            terms.adopt(proof);
        }
        convictions.refresh();
        recovery.start(stored);
        context.setAdvance(this::advance);
        context.asEvent(this::tick).run();
    }

    public void onMessage(int sender, Message message) {
        if (!context.getOtherVoters().contains(sender)) {
            if (sender == context.self || !message.isAcceptedFromGuest()) {
                return;
            }
            context.addGuests(MemberSet.of(sender));
        }
        if (context.isMuted(sender)) {
            // A leader must not escape its ban this way. Any peer can cause as many checks with authentic headers.
            listSignedHeaders(message).forEach(header -> headers.compare(sender, header));
            context.finishEvent();
            return;
        }
        progress.recordMessage(sender);
        estimator.recordReceived(sender, message);
        if (message.isRequest()) {
            uplink.serveRequest(sender, () -> routeMessage(sender, message));
        } else {
            routeMessage(sender, message);
        }

        // Advancing visits every pending block. A node with more than a leader sends is behind, and advances once for
        // all queued messages.
        if (tree.getBlocks().size() <= BlockSchedule.MAX_WINDOW_BLOCK_COUNT) {
            context.finishEvent();
        } else {
            context.finishEventLater();
        }
    }

    private static List<SignedHeader> listSignedHeaders(Message message) {
        return switch (message) {
            case Proposal proposal -> List.of(proposal.header());
            case Chunk chunk -> List.of(chunk.header());
            case HeaderOffer offer -> List.of(offer.header());
            case PayloadReply reply -> List.of(reply.header());
            case HeaderReply reply -> reply.headers();
            default -> List.of();
        };
    }

    private void routeMessage(int sender, Message message) {
        // Requests change nothing, and the frequent messages mark a change themselves when they cross a threshold.
        switch (message) {
            case DisseminationMessage part -> dissemination.onMessage(sender, part);
            case Heartbeat heartbeat -> {
                estimator.recordHeartbeat(sender, heartbeat, host.getPacketCounts(sender), context.getTimeMillis());
                peers.recordStatus(sender, heartbeat.bootId(), heartbeat.committedHeight());
            }
            case Prepare vote -> {
                restart.onPrepare(sender, vote);
                prepareTally.onVote(sender, vote, true);
            }
            case EarlyPrepare vote -> prepareTally.onVote(sender, new Prepare(vote.block(), vote.signature()), false);
            case EscrowPads pads -> escrowVoter.onPads(sender, pads);
            case CommitVote vote -> commitVoter.onCommit(sender, vote);
            case CheckpointVote vote -> {
                checkpointVoter.onPeerVote(sender, vote.checkpoint().height());
                checkpointTally.onVote(sender, vote);
            }
            case VoteRequest _ -> retransmitter.onVoteRequest(sender);
            case ForwardRequest request -> forwarder.onForwardRequest(sender, request);
            case LockRequest request -> freshness.onRequest(sender, request);
            case EvidenceRequest request -> evidenceSync.onRequest(sender, request);
            case HeaderRequest request -> server.onHeaderRequest(sender, request);
            case RangeRequest request -> server.onRangeRequest(sender, request);
            case PayloadRequest request -> server.onPayloadRequest(sender, request);
            case SnapshotRequest request -> server.onSnapshotRequest(sender, request);

            case Forward forward when elector.getCandidate() == context.self -> pool.add(sender, forward);
            case Forward forward -> censorship.onProxyForward(sender, forward);
            default -> {
                onStateMessage(sender, message);
                context.markChanged();
            }
        }
    }

    /** Repeats what {@code member} may have missed while it was disconnected. */
    public void onPeerConnected(int member) {
        recovery.onPeerConnected(member);
        stateSync.onPeerConnected(member);
        escrowVoter.onPeerConnected(member);
        retransmitter.resend(MemberSet.of(member));
    }

    /** A process that ends closes its connections and refuses new ones, long before its silence would show. */
    public void onPeerDisconnected(int member) {
        context.asEvent(() -> progress.recordDisconnection(member)).run();
    }

    /**
     * Queues a bundle whose signature, size and keys the caller has verified. The replica forwards it until it is
     * checkpointed, superseded, or 30 s old while the log takes nothing of its producer; the result appears only through {@link ReplicaListener#onCheckpoint}.
     */
    public Admission submitBundle(ClientCertificate certificate, Bundle bundle) {
        Admission admission = isAvailable() ? forwarder.submit(certificate, bundle) : Admission.UNAVAILABLE;
        if (admission == Admission.ACCEPTED) {
            stages.recordSubmission(bundle);
        }
        context.finishEvent();
        return admission;
    }

    /** Stops forwarding the bundles of {@code producer}. Those that the leader holds may still reach the log. */
    public void withdrawBundles(ProducerId producer) {
        forwarder.removeProducer(producer);
        context.finishEvent();
    }

    /** Offers evidence, a configuration or an anchor. A record that the log cannot take is ignored. */
    public void submitRecord(ControlRecord submitted) {
        ControlRecord record = submitted instanceof SignedConfiguration successor
                ? tree.getRoot().createSuccessorRecord(successor)
                : submitted;
        if (acceptRecord(context.self, record)) {
            if (submitted instanceof SignedConfiguration || !context.isVoter()) {
                context.broadcast(new RecordOffer(record));
            } else if (votes.getLeader() >= 0) {
                context.send(votes.getLeader(), new RecordOffer(record));
            }
        }
        context.finishEvent();
    }

    /** Tells the replica of signed configurations that the caller has verified, for their recovery points. It may precede {@link #start}. */
    public void addConfigurations(ConfigurationChain configurations) {
        branches.addConfigurations(configurations);
    }

    /** Restarts the shard from the recovery point of {@code order}, which {@link #addConfigurations} has supplied. Only the operator may cause this. */
    public void restartShard(SignedConfiguration order) {
        restart.setOrder(order);
    }

    /** Makes the next block the last of this term. Returns false unless this node leads. */
    public boolean requestHandover(Handover cause) {
        if (cause == Handover.NONE
                || cause == Handover.VERDICT
                || cause == Handover.CONFIGURATION
                || cause == Handover.REMOTE) {
            throw new IllegalArgumentException("handover cause " + cause + " cannot be requested");
        }
        boolean accepted = proposer.requestHandover(cause);
        context.finishEvent();
        return accepted;
    }

    /** Yields true once {@link #getCheckpointedState} covers every receipt issued before this call, or false after 2 s. */
    public void confirmFreshness(Consumer<Boolean> callback) {
        freshness.confirm(callback);
    }

    public LedgerState getCheckpointedState() {
        return tree.getRoot();
    }

    /** Returns the certified header of {@link #getCheckpointedState}, or null at genesis. */
    public @Nullable CertifiedHeader getCheckpoint() {
        return tree.getRootCheckpoint();
    }

    /** Returns the peers that keep up with the shard. One that is still catching up is connected, but adds no vote. */
    public MemberSet getVotingPeers() {
        return progress.getVoters();
    }

    /** Returns how long the votes of {@code member} have recently taken, or -1 if there were none. */
    public int getVoteDelayMillis(int member) {
        return voteDelays.getMeanMillis(member);
    }

    /** Returns whether lost votes have recently delayed blocks, so that votes are worth their parity. */
    public boolean isLosingVotes() {
        return voteParity.needsVoteParity();
    }

    public boolean isLinkSaturated() {
        return uplink.isSaturated();
    }

    /** Returns the most that this node should send at once, for the buffers on the way to the quorum. */
    public long getMaxBurstBytes() {
        return uplink.getMaxBurstBytes();
    }

    /** Returns whether blocks are so slow that other work should yield processor time and bandwidth. */
    public boolean isCongested() {
        return uplink.isSaturated() || window.isSaturated();
    }

    /** Returns whether another home node would forward bundles faster: they queue here, for a link with under half of the peers' rate. */
    public boolean hasSlowUplink() {
        return uplink.getBacklogMillis(Priority.FORWARD) > Context.TICK_MILLIS
                && 2 * uplink.getRate() < estimator.getPeerRate();
    }

    public ReplicaStatus getStatus() {
        return new ReplicaStatus(
                context.isRecovered(),
                lagging.isSet(),
                isAvailable(),
                context.getEpoch(),
                votes.getTerm(),
                votes.getLeader(),
                progress.getReachable(),
                terms.getHistory(),
                head.getHeight(),
                forwarder.getQueuedBytes() + pool.getQueuedBytes(),
                votes.get().evidence());
    }

    private static LedgerState restoreState(ReplicaConfig config, @Nullable Snapshot snapshot) {
        try {
            return snapshot == null
                    ? LedgerState.createGenesis(config.genesis(), config.shard())
                    : LedgerState.restore(config.genesis(), config.shard(), snapshot);
        } catch (VerificationException e) {
            throw new FormatException("the stored snapshot does not verify: " + e.getMessage(), e);
        }
    }

    /** An honest node that holds the block runs an earlier release or knows other configurations. It may be locked there, so the others follow. */
    private boolean isBlockWithheld(LedgerState parent, Block block) {
        return (margin.isBlockWithheld(parent, block) || branches.isBlockWithheld(parent, block))
                && peers.selectNewestHolders(block.header().computeId()).size()
                        <= context.getCommittee().getFaultLimit();
    }

    private boolean isAvailable() {
        return context.isRecovered()
                && context.isVoter()
                && !restart.isActive()
                && !branches.isRestarting()
                && !lagging.isSet()
                && progress.getReachable().size() + 1 >= context.getQuorum();
    }

    private void onStateMessage(int sender, Message message) {
        switch (message) {
            case Escalation escalation -> censorship.onEscalation(sender, escalation);
            case RecordOffer offer -> acceptRecord(sender, offer.record());
            case HeaderOffer offer -> headers.compare(sender, offer.header());
            case Status peerStatus -> {
                branches.recordStatus(sender, peerStatus);
                status.onStatus(sender, peerStatus);
            }
            case Suspicion suspicion -> terms.onSuspicion(sender, suspicion);
            case TermAnnouncement announcement -> {
                if (branches.admitProof(sender, announcement.proof())) {
                    terms.onProof(sender, announcement.proof());
                }
            }
            case LotteryTicket ticket -> lottery.onTicket(sender, ticket);
            case Ballot ballot -> elector.onBallot(sender, ballot);
            case RecoveryRequest request -> recovery.onRequest(sender, request);
            case RecoveryReply reply -> {
                branches.recordStatus(sender, reply.status());
                if (branches.admitCheckpoint(sender, reply.checkpoint())
                        && branches.admitProof(sender, reply.proof())) {
                    recovery.onReply(sender, reply);
                }
            }
            case LockReply reply -> freshness.onReply(sender, reply);
            case HeaderReply reply -> {
                stateSync.onHeaderReply(sender, reply);
                reply.headers().forEach(header -> receiver.acceptHeader(sender, header));
            }
            case RangeMessage ranged -> {
                if (branches.admitRange(sender, ranged.range())) {
                    stateSync.onRange(sender, ranged);
                } else {
                    // If the shard has kept these blocks, a snapshot gets past them.
                    stateSync.onHistoryMissing(
                            sender,
                            new HistoryMissing(
                                    ranged.range().getHeaders().getFirst().height()));
                }
            }
            case PayloadReply reply -> {
                stateSync.onPayloadReply(sender, reply);
                receiver.onPayload(sender, reply.header(), reply.payload());
            }

            case HistoryMissing missing -> stateSync.onHistoryMissing(sender, missing);
            case SnapshotReply reply -> stateSync.onSnapshotReply(sender, reply);
            default ->
                throw new IllegalStateException(
                        "no handler for " + message.getClass().getSimpleName());
        }
    }

    private boolean acceptRecord(int sender, ControlRecord record) {
        if (record instanceof Evidence evidence) {
            convictions.accept(sender, evidence);
            return false;
        }
        if (margin.acceptSuccessor(sender, record)) {
            return true;
        }
        boolean isAccepted = records.accept(sender, record);
        if (isAccepted && record instanceof Report report) {
            lottery.onReport(report);
        }
        return isAccepted;
    }

    /** Votes come before the commit, so that a node slightly behind the quorum is still seen to vote. */
    private void advance() {
        head.advance();
        terms.advance();
        dissemination.advance();
        validator.advance();
        prepareVoter.advance();
        relayCoalescer.advance();
        escrowVoter.advance();
        commitVoter.advance();
        escrowTally.advance();
        checkpointVoter.advance();
        committer.advance();
        recovery.advance();
        branches.advance();
        lottery.advance();
        elector.advance();
        pacemaker.advance();
        inclusion.advance();
        forwarder.advance();
        proposer.advance();
        stateSync.advance();
        freshness.advance();
        votes.flush();
    }

    private void tick() {
        context.schedule(Context.TICK_MILLIS, this::tick);
        context.selectSigner();
        equivocations.tick();
        evidenceSync.tick();
        estimator.recordTick(context.getTimeMillis());
        boolean isQuorumCatchingUp = stragglers.isQuorumCatchingUp();
        health.tick(isQuorumCatchingUp, stragglers.areVotesLate());
        if (isQuorumCatchingUp) {
            progress.recordStall();
        }
        progress.recordCertified(BlockKey.of(head.getHeader().computeId()));
        progress.update(head.getHeight(), health.getUnpausedMillis(), estimator.getPeerHopMillis());
        progress.getPeers(PeerState.UNREACHABLE).forEach(estimator::discardSample);
        estimator.update(progress.getQuorumCandidates(), context.getWorkMillis());
        uplink.tick();
        lagging.update(progress.classify(tree.getRootHeight()) != PeerState.CURRENT);
        learner.tick();
        records.tick();
        restart.tick();
        boolean wasLosingVotes = isLosingVotes();
        voteParity.tick(prepareVoter.getHighestVoted());
        if (isLosingVotes() && !wasLosingVotes) {
            context.listener.onSendConditions();
        }
        retransmitter.tick();
        voteRequester.tick();
        forwarder.tick();
        proposer.tick();
        loadMeter.tick();
        escalator.tick();

        inclusion.tick();
        complaints.tick();
        reporter.tick();
        lottery.tick();
        pacemaker.tick();
        handoverPolicy.tick();
    }

    private void recordCommit(List<PendingBlock> chain) {
        chain.reversed().forEach(voteParity::recordCommit);
        window.recordCommit(chain);
        stages.recordCommit(chain);
        chain.forEach(block -> progress.recordCertified(block.getKey()));
    }

    private void onTermChange() {

        TermChange change = terms.getHistory().getLast();

        prepareVoter.onTermChange(change.previousTerm());
        prepareTally.onTermChange();
        escrowVoter.onTermChange();
        escrowTally.onTermChange();
        commitVoter.onTermChange();
        lottery.onTermChange();
        elector.onTermChange();
        pacemaker.onTermChange(change);
        proposer.onTermChange(change.handover());
        stateSync.onTermChange();

        inclusion.onTermChange();
        complaints.onTermChange(change.handover());
    }

    private void onCheckpoint(List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        boolean isNewEpoch = state.getConfigurations().getEpoch() > context.getEpoch();
        if (isNewEpoch) {
            activateConfigurations();
            terms.enterEpoch(certified);
            checkpointVoter.onEpochChange();
            checkpointTally.onEpochChange();
            recovery.onEpochChange();
            freshness.onEpochChange();
        }
        timeouts.onCheckpoint(certified.header());
        server.onCheckpoint(blocks);
        stateSync.onCheckpoint(blocks);
        relayBudget.onCheckpoint(blocks);
        prepareTally.onCheckpoint();
        checkpointTally.onCheckpoint();
        escrowTally.onCheckpoint();
        records.onCheckpoint();
        convictions.onCheckpoint(blocks);
        equivocations.onCheckpoint(blocks);
        forwarder.onCheckpoint(isNewEpoch);
        loadMeter.onCheckpoint(blocks);
        shares.onCheckpoint(blocks);
        complaints.onCheckpoint(blocks);
        censorship.onCheckpoint();
        inclusion.onCheckpoint();
        reporter.onCheckpoint(isNewEpoch);
        handoverPolicy.onCheckpoint(blocks);
        if (isNewEpoch) {
            convictions.refresh();
        }
        context.listener.onSendConditions();
        context.listener.onCheckpoint(blocks, certified, state);
    }

    private void activateConfigurations() {
        ConfigurationChain configurations = tree.getRoot().getConfigurations();
        branches.addConfigurations(configurations);
        context.setCommittee(configurations.getCommittee(context.config.shard()));
        context.listener.onConfigurations(configurations);
    }
}

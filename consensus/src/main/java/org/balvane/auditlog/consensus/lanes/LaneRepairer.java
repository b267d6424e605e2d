package org.balvane.auditlog.consensus.lanes;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.message.LaneBatch;
import org.balvane.auditlog.consensus.message.LaneComplaint;
import org.balvane.auditlog.consensus.message.LaneDigests;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.TaggedCodec;

/**
 * Fetches the bundles that a manifest names and this node lacks: from the nearest peer, then from a node that holds the
 * block, then from the leader. Repair thus spreads over all links. What remains is left to the repair of chunks.
 */
final class LaneRepairer {
    private static final int ROUND_COUNT = 3;

    private final Context context;
    private final BlockTree tree;
    private final Peers peers;
    private final ProgressTracker progress;
    private final NetworkEstimator estimator;
    private final Timeouts timeouts;
    private final LaneStore store;
    private final LaneProbation probation;
    private final LaneRates rates;
    private final BlockTable<ManifestState> states;
    private final Alarm alarm;

    /** The peers that have not answered their last request. */
    private MemberSet silentPeers = MemberSet.EMPTY;

    LaneRepairer(
            Context context,
            BlockTree tree,
            Peers peers,
            ProgressTracker progress,
            NetworkEstimator estimator,
            Timeouts timeouts,
            LaneStore store,
            LaneProbation probation,
            LaneRates rates,
            BlockTable<ManifestState> states) {
        this.context = context;
        this.tree = tree;
        this.peers = peers;
        this.progress = progress;
        this.estimator = estimator;
        this.timeouts = timeouts;
        this.store = store;
        this.probation = probation;
        this.rates = rates;
        this.states = states;
        this.alarm = new Alarm(context);
    }

    /** A batch normally arrives before its manifest, which took a detour. The wait covers jitter and queues. */
    void scheduleFirstRound(PendingBlock block) {
        states.get(block).dueMillis = context.getTimeMillis()
                + estimator.getHopMillis() / 4
                + timeouts.getTransferMillis(block.getPayloadLength()) / 8;
    }

    /** An endorsed block of which most bundles are missing is part of a backlog. */
    boolean isRepairing(PendingBlock block) {
        ManifestState state = states.get(block);
        return !state.missingLanes.isEmpty()
                && block.findBlock() == null
                && state.roundCount <= ROUND_COUNT
                && !(block.isEndorsed() && state.missingLanes.size() > state.found.size())
                && !probation.needsCodedRepair(block);
    }

    void advance() {
        for (PendingBlock block : tree.getBlocks()) {
            if (isRepairing(block)) {
                ManifestState state = states.get(block);
                if (context.getTimeMillis() >= state.dueMillis && ++state.roundCount <= ROUND_COUNT) {
                    startRound(block, state);
                }
                alarm.setNoLaterThan(state.dueMillis);
            }
        }
    }

    /** Notes a reply. Returns whether a block still lacks bundles for which {@code sender} was asked. */
    boolean acceptReply(int sender) {
        silentPeers = silentPeers.without(sender);
        return tree.getBlocks().stream()
                .map(states::get)
                .anyMatch(state -> state.askedPeers.contains(sender) && !state.missingLanes.isEmpty());
    }

    void onRequest(int sender, List<BundleDigest> digests) {
        List<LaneBundle> bundles =
                store.findAll(digests).stream().map(stored -> stored.content).toList();
        for (List<LaneBundle> batch : LaneBundle.partition(bundles, TaggedCodec.SHORT_MESSAGE_BYTES)) {
            if (!peers.tryServe(
                    sender,
                    batch.stream().mapToLong(LaneBundle::getEncodedLength).sum())) {
                return;
            }
            context.send(sender, new LaneBatch(context.getEpoch(), LaneBatch.Kind.REPLY, LaneBundle.encodeAll(batch)));
        }
    }

    private void startRound(PendingBlock block, ManifestState state) {
        MemberSet lanes = MemberSet.select(context.getCommittee().getMemberCount(), state.missingLanes::containsValue);
        // On saturated links a batch is often only late, and a coded repair would add to the cause.
        if (state.roundCount == (rates.hasSpareCapacity() ? 1 : ROUND_COUNT) && !block.isEndorsed()) {
            context.broadcast(
                    new LaneComplaint(block.getHeight(), block.getKey().hash(), lanes));
            probation.recordComplaint(context.self, block, lanes);
        }
        int source = selectSource(block, state, lanes);
        state.askedPeers = state.askedPeers.with(source);
        silentPeers = silentPeers.with(source);
        state.dueMillis = context.getTimeMillis()
                + Math.min(
                        estimator.getRoundTripMillis(source) + estimator.getHopMillis() / 2 + Uplink.BURST_MILLIS,
                        timeouts.getRetransmissionMillis())
                + timeouts.getTransferMillis(block.getPayloadLength()) / 2;
        context.send(source, new LaneDigests(LaneDigests.Kind.REQUEST, List.copyOf(state.missingLanes.keySet())));
    }

    private int selectSource(PendingBlock block, ManifestState state, MemberSet lanes) {
        int leader = block.getHeader().leader();
        MemberSet candidates = peers.getUsable()
                .intersect(progress.getPeers(PeerState.CURRENT))
                .subtract(state.askedPeers)
                .subtract(lanes)
                .without(leader);
        if (silentPeers.size() > context.getQuorum() / 2) {
            silentPeers = MemberSet.EMPTY;
        }
        MemberSet sources = switch (state.roundCount) {
            case 1 -> candidates;
            case 2 -> candidates.intersect(block.getHolders());
            default -> MemberSet.EMPTY;
        };
        return Arrays.stream(sources.subtract(silentPeers).toArray())
                .boxed()
                .min(Comparator.comparingLong(estimator::getRoundTripMillis))
                .orElse(leader);
    }
}

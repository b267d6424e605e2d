package org.balvane.auditlog.consensus;

import java.util.List;
import java.util.function.BiConsumer;
import org.balvane.auditlog.consensus.congestion.BlockWindow;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.progress.VoteDelayMeter;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.ledger.TestChain;

/** The measuring parts of member 0, with peers whose figures a test sets. */
public final class MeasuredNode {
    private static final long BOOT_ID = 1;

    public final ManualHost host;
    public final TestChain chain;
    public final Context context;
    public final BlockTree tree;
    public final ProgressTracker progress;
    public final NetworkEstimator estimator;
    public final BlockWindow window;
    public final Peers peers;
    public final Uplink uplink;

    /** {@code pacingRate} is in bytes per millisecond. */
    public record Figures(int roundTripMillis, int workMillis, int loopDelayMicros, int pacingRate) {
        public static Figures ofRoundTrip(int roundTripMillis) {
            return new Figures(roundTripMillis, 0, 0, Integer.MAX_VALUE);
        }
    }

    public MeasuredNode(int memberCount) {
        this(memberCount, (_, _) -> {});
    }

    public MeasuredNode(int memberCount, BiConsumer<MemberSet, Message> network) {
        host = new ManualHost(network);
        TestCluster cluster = new TestCluster(memberCount, 1);
        chain = new TestChain(cluster, 0);
        context = new Context(
                new ReplicaConfig(cluster.chain, 0, 0, List.of(), BOOT_ID, Tuning.DEFAULT, () -> UpgradeConsent.NONE),
                host,
                host,
                host);
        tree = new BlockTree(context, chain.getState(), null);
        progress = new ProgressTracker(context::getOtherVoters, context::getTimeMillis);
        estimator = new NetworkEstimator(context::getVoterCount, BOOT_ID);
        window = new BlockWindow(
                context::getVoterCount, context::getTimeMillis, context::getLeastWriteMillis, estimator);
        CertifiedHead head = new CertifiedHead(
                context, tree, new VoteJournal(context, ScriptedShard.createEmptyState()), context::getTimeMillis);
        peers = new Peers(context, progress, head, new VoteDelayMeter(context, tree), window::computeTransferMillis);
        uplink = new Uplink(context, host, tree, peers, estimator, window);
    }

    /** Runs one exchange of heartbeats with {@code members}. */
    public void measurePeers(MemberSet members, Figures figures) {
        long sentMillis = host.getTimeMillis();
        host.runFor(figures.roundTripMillis());
        Heartbeat heartbeat = new Heartbeat(
                BOOT_ID,
                sentMillis,
                new Heartbeat.Echo(BOOT_ID, sentMillis, sentMillis, 0),
                0,
                0,
                figures.workMillis(),
                figures.loopDelayMicros(),
                figures.pacingRate(),
                false);
        for (int member : members) {
            estimator.recordHeartbeat(member, heartbeat, PacketCounts.NONE, host.getTimeMillis());
        }
        estimator.update(context.getOtherVoters(), 0);
    }
}

package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;

/** The leader and the next f - 1 candidates follow one {@link Strategy}, and never suspect each other. */
final class SlowLeaderRun {
    /** As a delay: the message is dropped, or the leader does not resign. */
    static final int NEVER = -1;

    /** T7's limit on the latency of an honest member. */
    private static final int MAX_LATENCY_MILLIS = 1000;

    private static final int STEP_MILLIS = 10;

    /**
     * @param victimCount the honest members whose bundles are delayed. The first sends ten times as much as any other
     * @param forwardDelayMillis the delay of their home nodes' forwards
     * @param escalationDelayMillis the delay of their escalations, and of the other nodes' offers
     * @param blockDelayMillis the delay of every block
     * @param blockPeriodMillis blocks are held back until the next multiple of this time, unless it is 0
     * @param resignationMillis the age at which a term is handed over
     */
    record Strategy(
            int victimCount,
            int forwardDelayMillis,
            int escalationDelayMillis,
            int blockDelayMillis,
            int blockPeriodMillis,
            int resignationMillis) {}

    /**
     * Times count from the first lie.
     *
     * @param firstReplacementMillis when the first liar's term ended, or {@link #NEVER}
     * @param honestLeaderMillis when an honest member led, or {@link #NEVER}
     * @param lastLateMillis when an honest member last waited for a bundle that was over a second old
     * @param finalLatencyMillis the longest wait in the last quarter of the run
     */
    record Result(
            long firstReplacementMillis,
            long honestLeaderMillis,
            long lastLateMillis,
            long maxLatencyMillis,
            long finalLatencyMillis,
            long termCount) {}

    private final Scenario scenario;
    private final Strategy strategy;
    private final MemberSet liars;
    private final MemberSet victims;
    private final List<SimulatedProducer> honestProducers = new ArrayList<>();

    SlowLeaderRun(Settings settings, Strategy strategy) {
        this.strategy = strategy;
        settings.liars = Scenario.findCandidates(settings, 1, settings.getFaultLimit());
        settings.retainedBlockCount = 64;
        settings.producerCount = 1;
        scenario = new Scenario(settings);
        liars = settings.liars;
        victims = scenario.getFollowers(strategy.victimCount());
        for (int member : MemberSet.ofAll(settings.memberCount).subtract(liars)) {
            honestProducers.add(
                    scenario.shard.getWorkload().addProducer(member, member == scenario.getFollower() ? 40 : 400));
        }
        scenario.assertStableFor(5000);
    }

    /** Returns settings whose bundles have a mean of 20 KB. */
    static Settings createSettings(int memberCount, long seed) {
        Settings settings = new Settings(seed, memberCount);
        settings.network = NetworkProfile.WAN;
        settings.bundleIntervalMillis = 400;
        settings.maxBundleEntryCount = 3;
        settings.maxEntryBytes = 20_000;
        settings.trace = Scenario.createSettings(memberCount).trace;
        return settings;
    }

    Result runFor(long durationMillis) {
        long startMillis = scenario.getTimeMillis();
        long startTerm = scenario.getTerm();
        int follower = scenario.getFollower();
        List<SimulatedProducer.Acknowledgement> receipts = new ArrayList<>();
        honestProducers.forEach(producer -> producer.addListener(receipts::add));
        // Any lie also keeps a leader from resigning for its slowness.
        scenario.shard.setLies(Set.of(Lie.STALE_ANCHORS));
        scenario.network.setFilter(this::shouldDeliver);

        long firstReplacementMillis = NEVER;
        long honestLeaderMillis = NEVER;
        long[] ledMillis = new long[scenario.settings.memberCount];
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
            scenario.runFor(STEP_MILLIS);
            for (int liar : liars) {
                ledMillis[liar] = scenario.getStatus(liar).leader() == liar ? ledMillis[liar] + STEP_MILLIS : 0;
                if (strategy.resignationMillis() != NEVER && ledMillis[liar] > strategy.resignationMillis()) {
                    scenario.shard.getNode(liar).getReplica().requestHandover(Handover.OPERATOR);
                }
            }
            if (firstReplacementMillis == NEVER && scenario.getStatus(follower).term() > startTerm) {
                firstReplacementMillis = elapsedMillis;
            }
            if (honestLeaderMillis == NEVER && !liars.contains(scenario.shard.getLeader())) {
                honestLeaderMillis = elapsedMillis;
            }
        }
        long endMillis = scenario.getTimeMillis();
        long termCount = scenario.getTerm() - startTerm;
        scenario.waitUntil(() -> honestProducers.stream().allMatch(producer -> producer.hasReceiptSince(endMillis)));

        long lastLateMillis = 0;
        long maxLatencyMillis = 0;
        long finalLatencyMillis = 0;
        for (SimulatedProducer.Acknowledgement receipt : receipts) {
            long latencyMillis = receipt.receivedMillis() - receipt.createdMillis();
            maxLatencyMillis = Math.max(maxLatencyMillis, latencyMillis);
            if (latencyMillis > MAX_LATENCY_MILLIS) {
                lastLateMillis = Math.max(lastLateMillis, receipt.receivedMillis() - startMillis);
            }
            if (receipt.receivedMillis() > endMillis - durationMillis / 4) {
                finalLatencyMillis = Math.max(finalLatencyMillis, latencyMillis);
            }
        }
        return new Result(
                firstReplacementMillis,
                honestLeaderMillis,
                lastLateMillis,
                maxLatencyMillis,
                finalLatencyMillis,
                termCount);
    }

    private boolean shouldDeliver(int sender, int recipient, Message message) {
        long delayMillis = switch (message) {
            case Forward forward
            when isTargeted(recipient, forward.bundle()) ->
                sender == forward.bundle().getProducer().member()
                        ? strategy.forwardDelayMillis()
                        : strategy.escalationDelayMillis();
            case Escalation escalation
            when isTargeted(recipient, escalation.bundle()) -> strategy.escalationDelayMillis();
            case Proposal proposal when proposal.header().header().leader() == sender -> getBlockDelayMillis(sender);
            case Chunk chunk when chunk.header().header().leader() == sender -> getBlockDelayMillis(sender);
            case Suspicion _, HeaderReply _, PayloadReply _, ChunkReply _ -> liars.contains(sender) ? NEVER : 0;
            default -> 0;
        };
        if (delayMillis > 0) {
            deliverLater(sender, recipient, message, delayMillis);
        }
        return delayMillis == 0;
    }

    private void deliverLater(int sender, int recipient, Message message, long delayMillis) {
        if (delayMillis != NEVER) {
            // The message bypasses the network, so this adds a typical one-way delay.
            scenario.simulation
                    .getLoop()
                    .schedule(
                            delayMillis + 25,
                            () -> scenario.shard.getNode(recipient).receive(sender, message));
        }
    }

    private boolean isTargeted(int recipient, Bundle bundle) {
        return liars.contains(recipient)
                && victims.contains(bundle.getProducer().member());
    }

    private long getBlockDelayMillis(int leader) {
        if (!liars.contains(leader)) {
            return 0;
        }
        return (long) strategy.blockDelayMillis()
                + (strategy.blockPeriodMillis() == 0
                        ? 0
                        : Math.floorMod(-scenario.getTimeMillis(), strategy.blockPeriodMillis()));
    }
}

package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.balvane.auditlog.consensus.ReplicaStatus;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.message.EscrowedSignature;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.ledger.Standing;

/** A scripted run. The checkers watch it throughout, so a test states only what is particular to it. */
final class Scenario {
    static final Tuning CODING_EVERY_BLOCK =
            new Tuning(0, Tuning.DEFAULT.dataChunkPercent(), 0, Tuning.DEFAULT.snapshotLagBlocks());

    private static final int TIMEOUT_MILLIS = 60_000;

    final Settings settings;
    final Simulation simulation;
    final SimulatedShard shard;
    final SimulatedNetwork network;

    /** Starts a cluster and runs until its first leader has given receipts. */
    Scenario(Settings settings) {
        this(new Simulation(settings));
    }

    Scenario(Simulation simulation) {
        this.settings = simulation.getSettings();
        this.simulation = simulation;
        shard = simulation.getShards().getFirst();
        network = shard.getNetwork();
        waitForReceipt();
        runFor(1000);
    }

    static Tuning createFixedIntervalTuning(int blockIntervalMillis) {
        Tuning defaults = Tuning.DEFAULT;
        return new Tuning(
                blockIntervalMillis,
                defaults.dataChunkPercent(),
                defaults.maxUncodedFanOutBytes(),
                defaults.snapshotLagBlocks());
    }

    static Settings createSettings(int memberCount) {
        return createSettings(memberCount, 1);
    }

    static Settings createSettings(int memberCount, long seed) {
        Settings settings = new Settings(seed, memberCount);
        settings.network = NetworkProfile.WAN;
        settings.bundleIntervalMillis = 400;
        settings.trace = Boolean.getBoolean("simulator.trace") ? System.out::println : null;
        settings.tracesMessages = Boolean.getBoolean("simulator.trace.messages");
        return settings;
    }

    /** Without escrow, no commit vote carries a signature, as before ledger version 4. */
    static Scenario start(Settings settings, boolean usesEscrow) {
        settings.dropsEscrowPads = !usesEscrow;
        return new Scenario(settings);
    }

    static Scenario start(int memberCount) {
        return new Scenario(createSettings(memberCount));
    }

    /** Returns the candidates of terms {@code firstTerm} to {@code firstTerm + count - 1} in shard 0. */
    static MemberSet findCandidates(Settings settings, int firstTerm, int count) {
        SimulatedShard shard = new Simulation(settings).getShards().getFirst();
        return shard.getNextCandidates(firstTerm - 1 + count).subtract(shard.getNextCandidates(firstTerm - 1));
    }

    /** Starts a cluster whose f liars are the candidates from {@code firstTerm} on. They are honest so far. */
    static Scenario startWithLiars(int memberCount, int firstTerm) {
        Settings settings = createSettings(memberCount);
        settings.liars = findCandidates(settings, firstTerm, settings.getFaultLimit());
        return new Scenario(settings);
    }

    /** Prints a figure for docs/performance.md. */
    static void printMeasurement(String name, Object value) {
        System.out.println("simulated: " + name + ": " + value);
    }

    /** Returns whether {@code message} is a vote that helps to commit a block of {@code term}. */
    static boolean isCommitVote(Message message, long term) {
        return message instanceof CommitVote vote && vote.block().term() == term;
    }

    /** Sets {@code filter}, and also removes the signature from each commit vote whose plain checkpoint vote it would drop. */
    void filterSignatures(SimulatedNetwork.MessageFilter filter) {
        network.setFilter((sender, recipient, message) -> {
            if (message instanceof EscrowCommit(BlockId block, Bytes _, EscrowedSignature _)) {
                Checkpoint checkpoint = new Checkpoint(
                        shard.getNewestHeader().origin(), 0, Hash.ZERO, block.epoch(), block.height(), block.hash());
                Signature signature = new Signature(Bytes.wrap(new byte[Signature.LENGTH]));
                if (!filter.accepts(sender, recipient, new CheckpointVote(checkpoint, signature))) {
                    network.send(shard.getNode(sender), MemberSet.of(recipient), new Commit(block));
                    return false;
                }
            }
            return filter.accepts(sender, recipient, message);
        });
    }

    long getTimeMillis() {
        return shard.getTimeMillis();
    }

    long getTerm() {
        return shard.getNewestHeader().term();
    }

    ReplicaStatus getStatus(int member) {
        return shard.getNode(member).getReplica().getStatus();
    }

    Standing getStanding(int member) {
        return shard.getNodes().stream()
                .map(node -> node.getReplica().getCheckpointedState())
                .max(Comparator.comparingLong(state -> state.getHeader().height()))
                .orElseThrow()
                .getStanding(member);
    }

    /** Returns {@code count} honest members other than the leader. */
    MemberSet getFollowers(int count) {
        MemberSet honest = MemberSet.ofAll(settings.memberCount).subtract(settings.liars);
        return MemberSet.of(Arrays.copyOf(honest.without(shard.getLeader()).toArray(), count));
    }

    int getFollower() {
        return getFollowers(1).toArray()[0];
    }

    void runFor(long durationMillis) {
        simulation.runFor(durationMillis);
    }

    /** Returns how long {@code condition} took to hold. */
    long waitUntil(BooleanSupplier condition) {
        long startMillis = getTimeMillis();
        assertThat(simulation.runUntil(condition, TIMEOUT_MILLIS))
                .as("the condition holds within %d ms", TIMEOUT_MILLIS)
                .isTrue();
        return getTimeMillis() - startMillis;
    }

    /** Returns the time until an entry that was created after the last fault has a receipt. */
    long waitForReceipt() {
        return waitUntil(shard::hasNewReceipt);
    }

    /** Returns whether a default read at {@code member} is answered. */
    boolean read(int member) {
        List<Boolean> results = new ArrayList<>();
        shard.getWorkload().read(shard.getNode(member), results::add);
        waitUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    void handOver() {
        assertThat(shard.getNode(shard.getLeader()).getReplica().requestHandover(Handover.OPERATOR))
                .isTrue();
    }

    /** Signs a header with an unknown parent, {@code heightOffset} blocks above the newest one. */
    SignedHeader signOrphanHeader(int heightOffset, PayloadDescriptor payload) {
        BlockHeader newest = shard.getNewestHeader();
        long height = newest.height() + heightOffset;
        return SignedHeader.sign(
                new BlockHeader(
                        newest.origin(),
                        newest.leadership(),
                        height,
                        new Hash(height, 0, 0, 0),
                        payload,
                        newest.summary(),
                        Handover.NONE),
                simulation.getConsortium().getSigningKeys(newest.leader()).getFirst());
    }

    void restartAll() {
        for (SimulatedShard any : simulation.getShards()) {
            MemberSet.ofAll(settings.memberCount).forEach(any::crash);
            MemberSet.ofAll(settings.memberCount).forEach(any::start);
        }
    }

    /** Runs for {@code durationMillis}, and asserts that no node leaves the current term. */
    void assertStableFor(long durationMillis) {
        long term = getTerm();
        runFor(durationMillis);
        assertThat(shard.getNodes())
                .allSatisfy(node -> assertThat(node.getReplica().getStatus().term())
                        .as("term of %s", node)
                        .isEqualTo(term));
    }

    /** Runs for {@code durationMillis}, and asserts that no term ends by suspicions. Returns the number of handovers. */
    long assertNoElectionFor(long durationMillis) {
        long term = getTerm();
        runFor(durationMillis);
        assertThat(listTermEndsSince(term))
                .as("handover flags of the terms from %d on", term)
                .doesNotContain(Handover.NONE);
        return getTerm() - term;
    }

    /** Returns the handover flag of each term from {@code firstTerm} on that has ended, as an honest node saw it. */
    List<Handover> listTermEndsSince(long firstTerm) {
        return getStatus(getFollower()).recentTermChanges().stream()
                .filter(change -> change.previousTerm() >= firstTerm)
                .map(TermChange::handover)
                .toList();
    }

    /** Returns the latency of each later receipt of {@code producers}, in a list that grows. */
    static List<Long> recordLatencies(List<SimulatedProducer> producers) {
        List<Long> latenciesMillis = new ArrayList<>();
        producers.forEach(producer -> producer.addListener(
                receipt -> latenciesMillis.add(receipt.receivedMillis() - receipt.createdMillis())));
        return latenciesMillis;
    }

    static long computePercentile(List<Long> values, int percent) {
        return values.stream().sorted().toList().get((values.size() - 1) * percent / 100);
    }
}

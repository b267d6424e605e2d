package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.PacketCounts;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.ReplicaListener;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.Warning;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.node.relay.SiblingMessage;
import org.balvane.auditlog.testkit.liar.Conspiracy;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.liar.LyingHost;
import org.balvane.auditlog.testkit.simulator.resources.MeshModel;
import org.balvane.auditlog.testkit.simulator.resources.Processor;
import org.balvane.auditlog.testkit.simulator.resources.ResourceModel;
import org.balvane.auditlog.transport.datagram.PathMonitor;
import org.balvane.auditlog.transport.mesh.SendConditions;
import org.jspecify.annotations.Nullable;

/** One process: a production {@link Replica} with a simulated clock, processor, network and disk. */
public final class SimulatedNode implements ReplicaHost, MeshModel.Host {
    private static final long WALL_CLOCK_START_MILLIS = 1_800_000_000_000L;

    private final SimulatedShard shard;
    private final Settings settings;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final int endpoint;
    private final int member;
    private final long bootId;
    private final DiskImage disk;
    private final SimulatedStore store;
    private final @Nullable LyingHost lyingHost;
    private final @Nullable MeshModel mesh;
    private final Replica replica;
    private final SimulatedRelay relay;
    private final long monotonicOffsetMillis;
    private final Deque<Runnable> deferredActions = new ArrayDeque<>();
    private long wallClockOffsetMillis;
    private int pendingCallbackCount;
    private long secretCount;
    private boolean running = true;
    private boolean paused;

    SimulatedNode(SimulatedShard shard, int endpoint, DiskImage disk) {
        Simulation simulation = shard.getSimulation();
        this.shard = shard;
        this.endpoint = endpoint;
        this.disk = disk;
        settings = simulation.getSettings();
        loop = simulation.getLoop();
        random = simulation.getRandom();
        member = endpoint % settings.memberCount;
        monotonicOffsetMillis = random.nextLong(-1L << 40, 1L << 40);
        if (settings.resources == null) {
            mesh = null;
        } else {
            ResourceModel resources = simulation.getResources();
            Processor processor = new Processor(resources, simulation.getConsortium()::getVerifiedSignatureCount);
            mesh = new MeshModel(resources, this, processor, settings.getQuorum());
        }
        store = new SimulatedStore(this, disk, settings, random);
        relay = new SimulatedRelay(this);
        bootId = random.nextLong();
        ReplicaConfig config = new ReplicaConfig(
                simulation.getConsortium().getGenesis(),
                shard.getIndex(),
                member,
                simulation.getConsortium().getSigningKeys(member),
                bootId,
                settings.tuning,
                () -> settings.upgradeConsents.apply(member));
        lyingHost = isHonest()
                ? null
                : new LyingHost(
                        config,
                        settings.memberCount,
                        this,
                        simulation.getConsortium().getAdminKey(member),
                        random);
        replica = new Replica(
                config, lyingHost == null ? this : lyingHost, store, new Listener(), disk.open(random.nextInt(6)));
        replica.addConfigurations(simulation.getConsortium().getNewest());
    }

    public SimulatedShard getShard() {
        return shard;
    }

    @Override
    public int getEndpoint() {
        return endpoint;
    }

    @Override
    public int getMember() {
        return member;
    }

    public long getBootId() {
        return bootId;
    }

    public DiskImage getDisk() {
        return disk;
    }

    public Replica getReplica() {
        return replica;
    }

    /** Requires {@link Settings#resources}. */
    public Processor getProcessor() {
        return getMesh().getProcessor();
    }

    public BlockHeader getCheckpointedHeader() {
        return replica.getCheckpointedState().getHeader();
    }

    public boolean isHonest() {
        return !settings.liars.contains(member);
    }

    @Override
    public boolean isRunning() {
        return running;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Returns whether this process runs, is not paused and has a disk and a link of normal speed. */
    public boolean isResponsive() {
        return running
                && !paused
                && store.getExtraSyncMillis() == 0
                && !shard.getNetwork().isDelayed(endpoint);
    }

    /** Returns the number of timers, computations and disk operations that have not completed. */
    public int getPendingCallbackCount() {
        return pendingCallbackCount;
    }

    /** Stops the process as SIGSTOP does: its clock runs on, and its input queues up. */
    public void pause() {
        paused = true;
        shard.recordChange("pause " + this);
    }

    public void resume() {
        paused = false;
        shard.recordChange("resume " + this);
        while (running && !deferredActions.isEmpty()) {
            Runnable action = deferredActions.remove();
            if (mesh == null) {
                action.run();
            } else {
                execute(action);
            }
        }
    }

    public void setExtraSyncMillis(int extraSyncMillis) {
        store.setExtraSyncMillis(extraSyncMillis);
        shard.recordChange("each sync of " + this + " takes " + extraSyncMillis + " ms extra");
    }

    public void setWallClockOffsetMillis(long offsetMillis) {
        wallClockOffsetMillis = offsetMillis;
        shard.trace("the wall clock of " + this + " is off by " + offsetMillis + " ms");
    }

    /** Runs {@code action} on this node's thread: once that is idle, after a pause, or never if the process has ended. */
    @Override
    public void execute(Runnable action) {
        if (mesh == null) {
            runOrDefer(action);
        } else {
            getProcessor().execute(() -> runOrDefer(action));
        }
    }

    @Override
    public void deliver(int sender, Message message) {
        if (isTrusted(sender) && (lyingHost == null || lyingHost.shouldDeliver(sender, message))) {
            if (message instanceof Chunk chunk) {
                // A real node reuses the buffer of a chunk after the call.
                byte[] buffer = chunk.data().toByteArray();
                replica.onMessage(sender, new Chunk(chunk.header(), chunk.index(), chunk.proof(), Bytes.wrap(buffer)));
                Arrays.fill(buffer, (byte) -1);
            } else {
                replica.onMessage(sender, message);
            }
        }
    }

    @Override
    public boolean canReach(MeshModel.Host recipient) {
        return !shard.getNetwork().isCut(endpoint, recipient.getEndpoint());
    }

    @Override
    public int getExtraDelayMillis() {
        return shard.getNetwork().getExtraDelayMillis(endpoint);
    }

    @Override
    public long getTimeMillis() {
        return monotonicOffsetMillis + loop.getTimeMillis();
    }

    @Override
    public long getWallClockMillis() {
        return WALL_CLOCK_START_MILLIS + wallClockOffsetMillis + loop.getTimeMillis();
    }

    @Override
    public void send(MemberSet recipients, Message message) {
        shard.notifyCheckers(checker -> checker.onSend(this, message));
        shard.getNetwork().send(this, recipients, message);
    }

    @Override
    public Bytes generateSecret() {
        return new Hash(bootId, secretCount++, 0, 0).toBytes();
    }

    @Override
    public void schedule(long delayMillis, Runnable callback) {
        pendingCallbackCount++;
        loop.schedule(delayMillis, () -> {
            pendingCallbackCount--;
            execute(callback);
        });
    }

    @Override
    public <T> void compute(Supplier<T> task, Consumer<T> callback) {
        if (mesh == null) {
            schedule(random.nextInt(settings.maxComputeMillis + 1), () -> callback.accept(task.get()));
        } else {
            getProcessor().compute(task, result -> execute(() -> callback.accept(result)));
        }
    }

    @Override
    public String toString() {
        return "node " + member + (endpoint == member ? "" : "'");
    }

    SimulatedRelay getRelay() {
        return relay;
    }

    void setLies(Set<Lie> lies) {
        Objects.requireNonNull(lyingHost, () -> this + " is not in Settings.liars")
                .setConspiracy(new Conspiracy(
                        lies, Arrays.stream(settings.liars.toArray()).boxed().toList(), shard.getVictimMember()));
    }

    void receive(int sender, Message message) {
        execute(() -> deliver(sender, message));
    }

    MeshModel getMesh() {
        return Objects.requireNonNull(mesh, "Settings.resources is null");
    }

    void receiveFromSibling(int siblingShard, SiblingMessage message) {
        if (lyingHost != null) {
            lyingHost.observeSiblingMessage(message);
        }
        relay.onSiblingMessage(siblingShard, message);
    }

    void losePower() {
        running = false;
        store.losePower();
    }

    @Override
    public PacketCounts getPacketCounts(int peer) {
        SimulatedNode node = shard.findNode(peer);
        if (mesh == null || node == null) {
            return PacketCounts.NONE;
        }
        PathMonitor path = mesh.getPath(node.getMesh());
        return new PacketCounts(path.getReportedPacketCount(), path.getLostPacketCount());
    }

    /** Like the transport of a node whose configurations.json is current. */
    private boolean isTrusted(int sender) {
        LedgerState state = replica.getCheckpointedState();
        return state.getConfigurations().getNewest().isVoter(sender)
                || state.getLearners().contains(sender)
                || shard.getVoters().contains(sender);
    }

    private void runOrDefer(Runnable action) {
        if (running && paused) {
            deferredActions.add(action);
        } else if (running) {
            action.run();
        }
    }

    private final class Listener implements ReplicaListener {
        @Override
        public void onSendConditions() {
            if (mesh != null) {
                mesh.setVotingState(
                        replica.getVotingPeers(),
                        new SendConditions(
                                replica.isLosingVotes(), replica.isLinkSaturated(), replica.getMaxBurstBytes()));
            }
        }

        @Override
        public void onCheckpoint(List<Block> blocks, CertifiedHeader certified, LedgerState state) {
            relay.onCheckpoint(blocks, certified, state);
            shard.onCheckpoint(SimulatedNode.this, blocks, certified, state);
        }

        @Override
        public void onEvidence(Evidence evidence) {
            shard.trace(SimulatedNode.this + " holds evidence against member " + evidence.getAccused());
            shard.notifyCheckers(checker -> checker.onEvidence(SimulatedNode.this, evidence));
        }

        @Override
        public void onConfigurations(ConfigurationChain newestKnown) {
            shard.trace(SimulatedNode.this + " knows epoch " + newestKnown.getEpoch());
        }

        /** A real node keeps its earlier segments. */
        @Override
        public void onLostBranch(ConfigurationChain configurations) {
            boolean isRootLost = !configurations.isRetained(getCheckpointedHeader());
            schedule(0, () -> {
                shard.crash(endpoint);
                if (isRootLost) {
                    shard.wipeDisk(endpoint);
                }
                shard.start(endpoint);
            });
        }

        @Override
        public void onUnavailableBranch() {
            schedule(0, () -> {
                shard.crash(endpoint);
                shard.start(endpoint);
            });
        }

        @Override
        public void onTermChange(TermChange change) {
            shard.onTermChange(SimulatedNode.this, change);
        }

        @Override
        public void onWarning(Warning kind, int peer, String detail) {
            shard.trace(SimulatedNode.this + " warns " + kind + " about member " + peer + ": " + detail);
            shard.notifyCheckers(checker -> checker.onWarning(SimulatedNode.this, kind, peer, detail));
        }
    }
}

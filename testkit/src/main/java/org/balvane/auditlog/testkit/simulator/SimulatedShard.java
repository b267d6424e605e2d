package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.ledger.LeaderRing;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.simulator.checkers.Checker;
import org.jspecify.annotations.Nullable;

/** The processes, disks, network, clients and checkers of one shard. */
public final class SimulatedShard {
    private static final int INTERNED_BLOCK_COUNT = 256;
    private static final int CHECK_INTERVAL_MILLIS = 100;

    private final Simulation simulation;
    private final Settings settings;
    private final int index;
    private final SimulatedNetwork network;
    private final @Nullable SimulatedNode[] nodes;
    private final DiskImage[] disks;
    private final Workload workload;
    private final List<Checker> checkers = new ArrayList<>();
    private final List<ShardObserver> observers = new ArrayList<>();
    private final LinkedHashMap<Signature, Block> internedBlocks = new LinkedHashMap<>();
    private Set<Lie> lies = Set.of();
    private MemberSet membersWithReplacedDisk = MemberSet.EMPTY;
    private BlockHeader newestHeader;
    private int epoch;
    private MemberSet voters;
    private MemberSet reportedMembers = MemberSet.EMPTY;
    private long lastChangeMillis;
    private @Nullable Connectivity connectivity;

    SimulatedShard(Simulation simulation, int index) {
        this.simulation = simulation;
        this.index = index;
        settings = simulation.getSettings();
        network = new SimulatedNetwork(this, settings, simulation.getLoop(), simulation.getRandom());
        nodes = new SimulatedNode[2 * settings.memberCount];
        disks = new DiskImage[nodes.length];
        Arrays.setAll(
                disks,
                endpoint -> new DiskImage(settings, endpoint % settings.memberCount < settings.genesisMemberCount));
        voters = MemberSet.ofAll(settings.genesisMemberCount);
        newestHeader = LedgerState.createGenesis(simulation.getConsortium().getGenesis(), index)
                .getHeader();
        workload = new Workload(this);
        Checker.createAll(this).stream()
                .filter(checker -> settings.properties.contains(checker.getProperty()))
                .forEach(checkers::add);
        simulation.getLoop().repeat(CHECK_INTERVAL_MILLIS, () -> notifyCheckers(Checker::checkPeriodically));
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public Settings getSettings() {
        return settings;
    }

    public int getIndex() {
        return index;
    }

    public long getTimeMillis() {
        return simulation.getLoop().getTimeMillis();
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public Workload getWorkload() {
        return workload;
    }

    /** A disk that has never been used is a lost one if the log shows that its member has taken part. */
    boolean hasIntactDisk(SimulatedNode node) {
        return node.getDisk().isIntact()
                && (node.getDisk().getVoteState().length() > 0 || !reportedMembers.contains(node.getMember()));
    }

    /** Returns the highest header that any node has checkpointed. */
    public BlockHeader getNewestHeader() {
        return newestHeader;
    }

    /** Returns the epoch after {@link #getNewestHeader}. */
    public int getEpoch() {
        return epoch;
    }

    /** Returns the voters of {@link #getEpoch}. */
    public MemberSet getVoters() {
        return voters;
    }

    public MemberSet getVoters(int anyEpoch) {
        return simulation.getConsortium().getVoters(anyEpoch);
    }

    public int getQuorum() {
        return Settings.computeQuorum(voters);
    }

    /** Returns the leader of the newest checkpointed block. */
    public int getLeader() {
        return newestHeader.leader();
    }

    /** Returns the candidates of the next {@code count} terms. */
    public MemberSet getNextCandidates(int count) {
        LeaderRing ring = new LeaderRing(newestHeader.origin(), voters);
        return MemberSet.of(IntStream.rangeClosed(1, count)
                .map(offset -> ring.getCandidate(newestHeader, newestHeader.term() + offset))
                .toArray());
    }

    /** Returns the time at which the last fault began or ended. */
    public long getLastChangeMillis() {
        return lastChangeMillis;
    }

    /** Returns whether an entry created since the last change has a receipt. */
    public boolean hasNewReceipt() {
        return workload.getProducers().stream().anyMatch(producer -> producer.hasReceiptSince(lastChangeMillis));
    }

    /** Returns which nodes could reach each other at the last change. */
    public Connectivity getConnectivity() {
        if (connectivity == null) {
            connectivity = Connectivity.compute(this);
        }
        return connectivity;
    }

    public @Nullable SimulatedNode findNode(int endpoint) {
        return nodes[endpoint];
    }

    public SimulatedNode getNode(int endpoint) {
        return Objects.requireNonNull(nodes[endpoint], () -> "endpoint " + endpoint + " has no process");
    }

    public List<SimulatedNode> getNodes() {
        return Arrays.stream(nodes).filter(Objects::nonNull).toList();
    }

    /** Returns the processes of the honest voters of the newest signed configuration. */
    public List<SimulatedNode> getHonestNodes() {
        Configuration newest = simulation.getConsortium().getNewest().getNewest();
        return getNodes().stream()
                .filter(node -> node.isHonest() && newest.isVoter(node.getMember()))
                .toList();
    }

    public DiskImage getDisk(int endpoint) {
        return disks[endpoint];
    }

    /** Starts a process on the endpoint's disk, unless one runs there. */
    public void start(int endpoint) {
        if (nodes[endpoint] != null) {
            return;
        }
        SimulatedNode node = new SimulatedNode(this, endpoint, disks[endpoint]);
        nodes[endpoint] = node;
        recordChange("start " + node);
        if (!node.isHonest()) {
            node.setLies(lies);
        }
        network.connectToAll(endpoint);
        node.getReplica().start();
        node.getRelay().start();
    }

    /** Cuts the power of the endpoint's process, if one runs. */
    public void crash(int endpoint) {
        SimulatedNode node = nodes[endpoint];
        if (node != null) {
            nodes[endpoint] = null;
            node.losePower();
            recordChange("crash " + node);
        }
    }

    /** Like {@link #crash}, and the peers that it could reach find that it refuses connections. */
    public void kill(int endpoint) {
        SimulatedNode node = nodes[endpoint];
        if (node != null) {
            crash(endpoint);
            network.closeConnections(node);
        }
    }

    /** Crashes the endpoint's process and gives it {@code disk} for its next start. */
    public void replaceDisk(int endpoint, DiskImage disk) {
        crash(endpoint);
        disks[endpoint] = disk;
        recordChange("replace the disk of endpoint " + endpoint
                + (disk.isIntact() ? " by a copy" : " by an empty or damaged one"));
        membersWithReplacedDisk = membersWithReplacedDisk.with(endpoint % settings.memberCount);
    }

    /** Returns whether the member's disk was ever wiped, restored or cloned, so that it may have forgotten a write. */
    public boolean hasReplacedDisk(int member) {
        return membersWithReplacedDisk.contains(member);
    }

    public void wipeDisk(int endpoint) {
        replaceDisk(endpoint, new DiskImage(settings, false));
    }

    /** Starts a second process of {@code member} from a copy of its disk, and returns its endpoint. */
    public int startClone(int member) {
        int endpoint = settings.memberCount + member;
        replaceDisk(endpoint, disks[member].copy());
        start(endpoint);
        return endpoint;
    }

    /** Ends every fault except lies. */
    public void heal() {
        network.setFilter(null);
        network.setProfile(settings.network);
        network.heal();
        for (int member = 0; member < settings.memberCount; member++) {
            crash(settings.memberCount + member);
            start(member);
            if (!getNode(member).isResponsive()) {
                network.setExtraDelayMillis(member, 0);
                getNode(member).setExtraSyncMillis(0);
                getNode(member).resume();
            }
        }
    }

    /** Returns the member of {@link #getVictim}, or the first honest member if the load comes from outside the workload. */
    int getVictimMember() {
        return workload.getProducers().isEmpty()
                ? MemberSet.ofAll(settings.memberCount).subtract(settings.liars).toArray()[0]
                : getVictim().getId().member();
    }

    /** Returns the producer whose member {@link Lie#CENSOR} targets: an honest member's, if there is one. */
    public SimulatedProducer getVictim() {
        return workload.getProducers().stream()
                .filter(producer -> !settings.liars.contains(producer.getId().member()))
                .findFirst()
                .orElse(workload.getProducers().getFirst());
    }

    public Set<Lie> getLies() {
        return lies;
    }

    /** Makes all of {@link Settings#liars} behave in these ways, after restarts too. */
    public void setLies(Set<Lie> newLies) {
        lies = newLies;
        getNodes().stream().filter(node -> !node.isHonest()).forEach(node -> node.setLies(newLies));
        recordChange("members " + settings.liars + " lie: " + new TreeSet<>(newLies));
    }

    /** Throws a {@link Violation} unless {@code condition} holds or {@code property} is not checked. */
    public void require(Property property, boolean condition, Supplier<String> description) {
        if (!condition && settings.properties.contains(property)) {
            throw new Violation(property, this, description.get());
        }
    }

    public void addObserver(ShardObserver observer) {
        observers.add(observer);
    }

    public void trace(String line) {
        if (settings.trace != null) {
            settings.trace.accept("%7d shard %d: %s".formatted(getTimeMillis(), index, line));
        }
    }

    /** Records that a fault began or ended, which restarts the time limits of the liveness checks. */
    void recordChange(String description) {
        lastChangeMillis = getTimeMillis();
        connectivity = null;
        trace(description);
        notifyCheckers(Checker::onFaultChange);
    }

    void notifyCheckers(Consumer<Checker> notification) {
        checkers.forEach(notification);
    }

    /** Returns a shared copy of {@code block}, so that n disks do not hold n decoded payloads. */
    Block intern(Block block) {
        Block shared = internedBlocks.computeIfAbsent(block.signedHeader().signature(), signature -> block);
        if (internedBlocks.size() > INTERNED_BLOCK_COUNT) {
            internedBlocks.pollFirstEntry();
        }
        return shared.encodedPayload().equals(block.encodedPayload()) ? shared : block;
    }

    void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        BlockHeader header = certified.header();
        if (header.height() > newestHeader.height()) {
            newestHeader = header;
            reportedMembers = state.getReportedMembers();
            epoch = state.getConfigurations().getEpoch();
            if (!voters.equals(getVoters(epoch))) {
                voters = getVoters(epoch);
                recordChange("the voters of epoch " + epoch + " are " + voters);
            }
            if (settings.trace != null) {
                trace("%s is first to checkpoint height %d: epoch %d, term %d, leader %d, tree size %d, handover %s"
                        .formatted(
                                node,
                                header.height(),
                                header.epoch(),
                                header.term(),
                                header.leader(),
                                header.treeSize(),
                                header.handover()));
            }
        }
        notifyCheckers(checker -> checker.onCheckpoint(node, blocks, certified, state));
        workload.onCheckpoint(node, certified, state);
        observers.forEach(observer -> observer.onCheckpoint(node, state));
    }

    void onTermChange(SimulatedNode node, TermChange change) {
        trace(node + " " + change);
        observers.forEach(observer -> observer.onTermChange(node, change));
    }
}

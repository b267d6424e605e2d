package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A producer hedges without any budget: it sends overlapping ranges of its entries to random nodes, liars included, while
 * random faults strike. The log must hold each entry once, in order.
 */
class HedgedBundleScenarioTest {
    private static final int ENTRY_COUNT = 300;
    private static final int ENTRY_INTERVAL_MILLIS = 20;
    private static final int MAX_JOINED_ENTRY_COUNT = 20;

    private final List<Bundle> bundles = new ArrayList<>();

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("simulator.hedgeSeedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void logHoldsEachEntryOnceAndInOrder(long seed) {
        Scenario scenario = new Scenario(createSettings(seed));
        RandomGenerator random = scenario.simulation.getRandom();
        ProducerId producer = new ProducerId(scenario.getFollower(), 100, 0);
        Signer key = new SimulatedKey(random);
        ClientCertificate certificate =
                scenario.simulation.getConsortium().issueCertificate(producer.getClientId(), key);
        scenario.shard.setLies(Set.of(Lie.REPLAY_BUNDLES, Lie.FORWARD_GAPS, Lie.PRETEND_LAG));

        for (int index = 0; index < ENTRY_COUNT; index++) {
            ProducerState start =
                    index == 0 ? ProducerState.INITIAL : bundles.getLast().getEnd();
            Entry entry = new Entry(Bytes.EMPTY, Bytes.fromUtf8("entry " + index));
            bundles.add(Bundle.sign(scenario.shard.getNewestHeader().origin(), producer, start, List.of(entry), key));
            submitRange(scenario, certificate, bundles.size());
            submitRange(scenario, certificate, 1 + random.nextInt(bundles.size()));
            injectRandomFault(scenario);
            scenario.runFor(ENTRY_INTERVAL_MILLIS);
        }
        scenario.simulation.healAndVerify();
        Replica home = scenario.shard.getNode(producer.member()).getReplica();
        scenario.waitUntil(() -> home.submitBundle(certificate, Bundle.concatenate(bundles)) == Admission.ACCEPTED);
        scenario.runFor(10_000);

        for (SimulatedNode node : scenario.shard.getHonestNodes()) {
            assertThat(node.getDisk().getCommittedBlocks().stream()
                            .flatMap(block -> block.payload().bundles().stream())
                            .filter(bundle -> bundle.getProducer().equals(producer))
                            .flatMap(bundle -> bundle.getEntries().stream()))
                    .containsExactlyElementsOf(Bundle.concatenate(bundles).getEntries());
        }
    }

    private static Settings createSettings(long seed) {
        Settings settings = new Settings(seed, 7);
        settings.network = NetworkProfile.WAN;
        settings.retainedBlockCount = 10_000;
        settings.liars = MemberSet.ofAll(settings.getFaultLimit());
        // A snapshot would leave a gap in a node's blocks.
        settings.snapshotIntervalBlocks = settings.retainedBlockCount;
        return settings;
    }

    /** Submits some entries before {@code endIndex} to a random node, as one bundle. */
    private void submitRange(Scenario scenario, ClientCertificate certificate, int endIndex) {
        RandomGenerator random = scenario.simulation.getRandom();
        int startIndex = Math.max(0, endIndex - 1 - random.nextInt(MAX_JOINED_ENTRY_COUNT));
        Bundle joined = Bundle.concatenate(List.copyOf(bundles.subList(startIndex, endIndex)));
        SimulatedNode node = scenario.shard.findNode(random.nextInt(scenario.settings.memberCount));
        if (node != null) {
            node.execute(() -> node.getReplica().submitBundle(certificate, joined));
        }
    }

    private static void injectRandomFault(Scenario scenario) {
        RandomGenerator random = scenario.simulation.getRandom();
        int member = random.nextBoolean() ? scenario.shard.getLeader() : random.nextInt(scenario.settings.memberCount);
        SimulatedNode node = scenario.shard.findNode(member);
        switch (random.nextInt(100)) {
            case 0 -> scenario.shard.kill(member);
            case 1 -> scenario.network.isolate(MemberSet.of(member));
            case 2 -> Optional.ofNullable(node).ifPresent(SimulatedNode::pause);
            case 3, 4, 5 -> scenario.shard.heal();
            default -> {}
        }
    }
}

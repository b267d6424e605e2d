package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.RangeOffer;
import org.balvane.auditlog.consensus.message.RangeReply;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node catches up while {@code f} liars send it unrequested replies about the blocks that it lacks. */
class ReplyFloodScenarioTest {
    enum Flood {
        NONE,
        VALID_RANGES,
        RANGES_WITH_A_MISSING_HEADER,
        RANGES_WITH_OTHER_SIGNATURES,
        PAYLOADS_WITH_OTHER_SIGNATURES,
        MISSING_HISTORY
    }

    private final Random random = new Random(1);
    private final List<CertifiedHeader> checkpoints = new ArrayList<>();
    private List<Block> blocks = List.of();

    @ParameterizedTest
    @EnumSource
    void laggingNodeCatchesUpAndStoresTheTrueBlocks(Flood flood) {
        Settings settings = Scenario.createSettings(7);
        settings.liars = Scenario.findCandidates(settings, 3, settings.getFaultLimit());
        settings.retainedBlockCount = 100_000;
        Scenario scenario = new Scenario(settings);
        int straggler = scenario.getFollower();
        int leader = scenario.shard.getLeader();
        SimulatedNode node = scenario.shard.getNode(straggler);
        scenario.network.isolate(MemberSet.of(straggler));
        for (int count = 0; count < 200; count++) {
            scenario.runFor(100);
            checkpoints.add(scenario.shard.getNode(leader).getReplica().getCheckpoint());
        }
        blocks = List.copyOf(scenario.shard.getDisk(leader).getCommittedBlocks());
        long targetHeight = blocks.getLast().header().height();
        scenario.network.heal();

        long startMillis = scenario.getTimeMillis();
        while (node.getCheckpointedHeader().height() < targetHeight) {
            assertThat(scenario.getTimeMillis() - startMillis).isLessThan(10_000);
            long height = node.getCheckpointedHeader().height();
            settings.liars.forEach(liar -> createMessages(flood, height).forEach(sent -> node.receive(liar, sent)));
            scenario.runFor(1);
        }

        Scenario.printMeasurement("catch-up under " + flood + ", ms", scenario.getTimeMillis() - startMillis);
        scenario.simulation.healAndVerify();
        assertThat(scenario.shard.getDisk(straggler).getCommittedBlocks().stream()
                        .map(Block::signedHeader))
                .containsAll(blocks.stream().map(Block::signedHeader).toList());
    }

    private List<Message> createMessages(Flood flood, long rootHeight) {
        CertifiedHeader last = selectRandom(checkpoints);
        List<BlockHeader> ancestors = new ArrayList<>(blocks.stream()
                .map(Block::header)
                .filter(header -> header.height() > rootHeight
                        && header.height() < last.header().height())
                .toList());
        return switch (flood) {
            case NONE -> List.of();
            case VALID_RANGES ->
                createRanges(ancestors.subList(random.nextInt(ancestors.size() + 1), ancestors.size()), last);
            case RANGES_WITH_A_MISSING_HEADER -> {
                ancestors.removeIf(header -> header.height() == rootHeight + 2);
                yield createRanges(ancestors, last);
            }
            case RANGES_WITH_OTHER_SIGNATURES ->
                createRanges(
                        ancestors,
                        new CertifiedHeader(
                                last.header(), checkpoints.getFirst().signatures()));
            case PAYLOADS_WITH_OTHER_SIGNATURES -> {
                Block block = selectRandom(blocks);
                yield List.of(new PayloadReply(
                        new SignedHeader(
                                block.header(), blocks.getFirst().signedHeader().signature()),
                        block.encodedPayload()));
            }
            case MISSING_HISTORY -> List.of(new HistoryMissing(rootHeight + 1 + random.nextInt(10)));
        };
    }

    private static List<Message> createRanges(List<BlockHeader> ancestors, CertifiedHeader last) {
        CertifiedRange range = new CertifiedRange(List.copyOf(ancestors), last);
        return List.of(new RangeOffer(range), new RangeReply(range));
    }

    private <T> T selectRandom(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}

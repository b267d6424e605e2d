package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkRequest;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Prepare votes on the header alone, and certificates for blocks that are invalid or that nobody can obtain. */
class EarlyPrepareScenarioTest {
    @ParameterizedTest
    @EnumSource(names = {"CERTIFY_UNOBTAINABLE", "CERTIFY_INVALID"})
    void honestCandidateSkipsAVoteWithAnUnusableLock(Lie lie) {
        Scenario scenario = start(4, 1);
        List<Message> sent = new ArrayList<>();
        int delayed = scenario.getFollowers(3)
                .subtract(scenario.shard.getNextCandidates(1))
                .toArray()[0];
        List<Ballot> delayedBallots = new ArrayList<>();
        // The liar's vote is among the first three, which would be a quorum.
        scenario.network.setFilter((sender, _, message) -> sent.add(message)
                && !(message instanceof Ballot ballot
                        && sender == delayed
                        && delayedBallots.add(ballot)
                        && delayedBallots.size() == 1));

        scenario.shard.setLies(Set.of(lie));
        scenario.waitUntil(() -> scenario.getTerm() > 1);

        BlockHeader unusable = findUnusableHeader(sent);
        assertThat(sent)
                .anyMatch(message -> message instanceof Ballot ballot
                        && unusable.computeId().equals(ballot.vote().lock()));
        assertThat(scenario.getTerm()).isEqualTo(2);
        assertNeverStored(scenario, unusable);
        scenario.simulation.healAndVerify();
    }

    @ParameterizedTest
    @EnumSource(names = {"CERTIFY_UNOBTAINABLE", "CERTIFY_INVALID"})
    void electionOnAnUnusableLockStoresNothing(Lie lie) {
        Scenario scenario = start(7, 2);
        List<Message> sent = new ArrayList<>();
        int uninformed = scenario.getFollower();
        scenario.network.setFilter(
                (_, recipient, message) -> sent.add(message) && !(recipient == uninformed && message instanceof Chunk));

        scenario.shard.setLies(Set.of(lie));
        scenario.waitUntil(() -> !scenario.settings.liars.contains(scenario.shard.getLeader()));

        BlockHeader unusable = findUnusableHeader(sent);
        assertThat(sent)
                .anyMatch(message -> message instanceof TermAnnouncement(TermProof.Elected(Election election))
                        && election.highestLock() != null
                        && election.highestLock().block().equals(unusable.computeId()));
        assertNeverStored(scenario, unusable);
        scenario.simulation.healAndVerify();
    }

    @ParameterizedTest
    @EnumSource(names = {"CERTIFY_UNOBTAINABLE", "CERTIFY_INVALID"})
    void recoveringNodeDoesNotWaitForAnUnusableLock(Lie lie) {
        Scenario scenario = start(7, 2);
        List<Message> sent = new ArrayList<>();
        scenario.network.setFilter((_, _, message) -> sent.add(message) && !(message instanceof Suspicion));
        scenario.shard.setLies(Set.of(lie));
        scenario.runFor(1000);
        BlockHeader unusable = findUnusableHeader(sent);
        int restarted = scenario.getFollower();

        scenario.shard.crash(restarted);
        scenario.shard.start(restarted);

        assertThat(scenario.waitUntil(() -> scenario.getStatus(restarted).recovered()))
                .isLessThan(1000);
        assertThat(sent)
                .anyMatch(message -> message instanceof RecoveryReply reply
                        && reply.lock() != null
                        && reply.lock().block().equals(unusable.computeId()));
        assertNeverStored(scenario, unusable);
        scenario.simulation.healAndVerify();
    }

    /** The liars claim the same lock and serve nobody, so the candidate needs the only honest node that has the block. */
    @ParameterizedTest
    @ValueSource(ints = {4, 45})
    void candidateAndFollowersFetchALockWithOneHonestHolder(int memberCount) {
        Settings settings = createSettings(memberCount);
        int leader = Scenario.findCandidates(settings, 1, 1).toArray()[0];
        settings.liars = Scenario.findCandidates(settings, 4, settings.getFaultLimit() - 1)
                .with(leader);
        Scenario scenario = new Scenario(settings);
        MemberSet liars = settings.liars;
        int holder = scenario.shard
                .getNextCandidates(2)
                .subtract(scenario.shard.getNextCandidates(1))
                .toArray()[0];
        List<BlockId> locks = new ArrayList<>();
        scenario.network.setFilter((sender, recipient, message) -> switch (message) {
            case Chunk chunk ->
                chunk.header().header().term() > 1
                        || sender == leader
                        || recipient == holder
                        || liars.contains(recipient);
            case PayloadRequest _, ChunkRequest _ ->
                scenario.getStatus(sender).term() > 1 && !liars.contains(recipient);
            case Ballot ballot when sender == holder -> locks.add(ballot.vote().lock());
            default -> true;
        });
        scenario.runFor(400);
        long stalledHeight = scenario.shard.getNewestHeader().height();

        scenario.waitUntil(() -> scenario.getTerm() > 1);

        assertThat(scenario.getTerm()).isEqualTo(2);
        assertThat(locks.getFirst().height()).isGreaterThan(stalledHeight);
        scenario.simulation.healAndVerify();
        assertThat(scenario.shard.getDisk(holder).getCommittedBlocks())
                .extracting(block -> block.header().computeId())
                .contains(locks.getFirst());
    }

    /** The checker of vote rules fails the run on a second vote in the slot, and that of honest bans on a rollback warning. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedNodeKeepsToTheChainOfItsEarlyVote(boolean isVoteDelivered) {
        Scenario scenario = start(4, 1);
        int liar = scenario.shard.getLeader();
        int voter = scenario.getFollower();
        List<Chunk> chunks = new ArrayList<>();
        List<BlockId> earlyVotes = new ArrayList<>();
        scenario.network.setFilter((sender, recipient, message) -> switch (message) {
            case Chunk chunk
            when chunks.isEmpty() -> {
                boolean isNext = chunk.header().header().height()
                        == scenario.shard.getNode(voter).getCheckpointedHeader().height() + 1;
                yield !(isNext && sender == liar && recipient == voter) || chunks.add(chunk);
            }
            case Chunk _ -> false;
            case EarlyPrepare vote when sender == voter -> earlyVotes.add(vote.block()) && isVoteDelivered;
            case Prepare _, HeaderRequest _, PayloadRequest _, Suspicion _ -> chunks.isEmpty();
            default -> true;
        });
        scenario.waitUntil(() -> !chunks.isEmpty());
        Chunk chunk = chunks.getFirst();
        BlockHeader header = chunk.header().header();
        scenario.waitUntil(() -> earlyVotes.contains(header.computeId()));
        scenario.shard.crash(voter);
        scenario.shard.start(voter);
        scenario.waitUntil(() -> scenario.getStatus(voter).recovered());
        earlyVotes.clear();
        SignedHeader conflicting = SignedHeader.sign(
                new BlockHeader(
                        header.origin(),
                        header.leadership(),
                        header.height(),
                        header.parentHash(),
                        header.payload(),
                        header.summary(),
                        Handover.OPERATOR),
                scenario.simulation.getConsortium().getSigningKeys(liar).getFirst());

        scenario.shard
                .getNode(voter)
                .getReplica()
                .onMessage(liar, new Chunk(conflicting, chunk.index(), chunk.proof(), chunk.data()));
        scenario.runFor(200);

        assertThat(earlyVotes).isEmpty();
    }

    /** An ordinary vote claims that its sender holds the block. */
    @Test
    void earlyVoteIsNeverSentAsAnOrdinaryOne() {
        Scenario scenario = start(7, 2);
        List<Message> sent = new ArrayList<>();
        List<BlockId> prepared = new ArrayList<>();
        scenario.network.setFilter((sender, _, message) -> {
            if (message instanceof Prepare vote && !scenario.settings.liars.contains(sender)) {
                prepared.add(vote.block());
            }
            return sent.add(message) && !(message instanceof Suspicion);
        });

        scenario.shard.setLies(Set.of(Lie.CERTIFY_INVALID));
        scenario.runFor(2000);

        assertThat(prepared)
                .isNotEmpty()
                .doesNotContain(findUnusableHeader(sent).computeId());
    }

    /** The checker of honest bans fails the run on a rollback warning. */
    @Test
    void earlyVoteOfAnEndedTermIsNoSignOfARollback() {
        Scenario scenario = start(4, 1);
        int voter = scenario.getFollowers(3)
                .subtract(scenario.shard.getNextCandidates(1))
                .toArray()[0];
        List<BlockId> laterVotes = new ArrayList<>();
        scenario.network.setFilter((sender, _, message) -> switch (message) {
            case Prepare vote when sender == voter && vote.block().term() > 1 -> !laterVotes.add(vote.block());
            case EarlyPrepare vote when vote.block().term() > 1 -> false;
            case Prepare vote -> vote.block().term() == 1;
            default -> true;
        });
        scenario.shard.setLies(Set.of(Lie.CERTIFY_UNOBTAINABLE));
        scenario.waitUntil(() -> !laterVotes.isEmpty());
        scenario.runFor(50);

        scenario.shard.crash(voter);
        scenario.shard.start(voter);

        scenario.waitUntil(() -> scenario.getStatus(voter).recovered());
        scenario.simulation.healAndVerify();
    }

    private static Settings createSettings(int memberCount) {
        Settings settings = Scenario.createSettings(memberCount);
        settings.network = NetworkProfile.WAN.withLossRate(0);
        settings.tuning = Scenario.CODING_EVERY_BLOCK;
        settings.snapshotIntervalBlocks = 1000;
        return settings;
    }

    /** Starts a cluster whose first {@code liarCount} candidates are liars. */
    private static Scenario start(int memberCount, int liarCount) {
        Settings settings = createSettings(memberCount);
        settings.liars = Scenario.findCandidates(settings, 1, liarCount);
        return new Scenario(settings);
    }

    /** Returns the highest coded header of the first term, after which its lying leader sent none. */
    private static BlockHeader findUnusableHeader(List<Message> sent) {
        BlockHeader header = sent.stream()
                .filter(Chunk.class::isInstance)
                .map(message -> ((Chunk) message).header().header())
                .filter(other -> other.term() == 1)
                .max(Comparator.comparingLong(BlockHeader::height))
                .orElseThrow();
        assertThat(sent)
                .anyMatch(message ->
                        message instanceof EarlyPrepare vote && vote.block().equals(header.computeId()));
        return header;
    }

    private static void assertNeverStored(Scenario scenario, BlockHeader header) {
        assertThat(scenario.shard.getHonestNodes())
                .noneMatch(node -> node.getDisk().holdsDurably(header));
    }
}

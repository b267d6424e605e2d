package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What each lie achieves, with two liars among seven members. */
class LieTest {
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "FALSE_COMPLAINTS")
    void lyingFollowersCannotEndATermOrLowerAScore(Lie lie) {
        Scenario scenario = Scenario.startWithLiars(7, 2);

        scenario.shard.setLies(Set.of(lie));

        scenario.assertStableFor(15_000);
        assertThat(scenario.shard.hasNewReceipt()).isTrue();
        assertThat(scenario.getFollowers(4))
                .allMatch(member -> scenario.getStanding(member).score() == 100);
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "EQUIVOCATE",
                "EQUIVOCATE_LATE",
                "ORPHAN_BLOCKS",
                "BAD_CODING",
                "CERTIFY_UNOBTAINABLE",
                "CERTIFY_INVALID",
                "FORGE_BUNDLES",
                "CENSOR",
                "STALL_AFTER_TERM_START",
                "SILENCE",
                "DELAY"
            })
    void lyingLeadersAreReplacedByAnHonestOne(Lie lie) {
        Scenario scenario = Scenario.startWithLiars(7, 1);

        scenario.shard.setLies(Set.of(lie));

        scenario.waitUntil(() -> !scenario.settings.liars.contains(scenario.shard.getLeader()));
        scenario.simulation.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 200_000})
    void equivocationOnWholeOrCodedBlocksEndsInABan(int maxEntryBytes) {
        Settings settings = Scenario.createSettings(7);
        settings.maxEntryBytes = maxEntryBytes;
        settings.bundleIntervalMillis = 20;
        settings.liars = Scenario.findCandidates(settings, 1, 1);
        Scenario scenario = new Scenario(settings);

        scenario.shard.setLies(Set.of(Lie.EQUIVOCATE, Lie.VOTE_FOR_ALL));

        assertThat(scenario.waitUntil(() ->
                        scenario.shard.getNewestHeader().summary().banned().equals(settings.liars)))
                .isLessThan(3000);
    }

    @Test
    void equivocationEndsInABanEvenIfTheTermEndsBeforeAnyVote() {
        Scenario scenario = Scenario.startWithLiars(4, 1);
        int liar = scenario.shard.getLeader();
        MemberSet honest = scenario.getFollowers(3);
        BlockHeader parent = scenario.shard.getNewestHeader();
        Signer key = scenario.simulation.getConsortium().getSigningKeys(liar).getFirst();

        for (int member : honest) {
            BlockHeader header = new BlockHeader(
                    parent.origin(),
                    parent.leadership(),
                    parent.height() + 20,
                    new Hash(0, 0, 0, member),
                    parent.payload(),
                    parent.summary(),
                    Handover.NONE);
            scenario.shard.getNode(member).receive(liar, new HeaderReply(List.of(SignedHeader.sign(header, key))));
        }
        scenario.shard.crash(liar);

        scenario.waitUntil(
                () -> scenario.shard.getNewestHeader().summary().banned().contains(liar));
    }

    @Test
    void twinsThatShareAKeyCannotForkTheLog() {
        Scenario scenario = Scenario.startWithLiars(7, 1);
        MemberSet side = scenario.getFollowers(2);
        for (int liar : scenario.settings.liars) {
            side = side.with(scenario.shard.startClone(liar));
        }

        scenario.network.isolate(side);
        scenario.runFor(10_000);

        assertThat(scenario.shard.hasNewReceipt()).isTrue();
        scenario.simulation.healAndVerify();
    }
}

package org.balvane.auditlog.testkit.simulator;

import java.util.Set;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;

/** Lies that need 45 members or a long run to take effect. */
class ClaimLieTest {
    @Test
    void refusedBundlesDoNotDeposeTheLeader() {
        Settings settings = Scenario.createSettings(45);
        settings.liars = Scenario.findCandidates(settings, 30, 4);
        Scenario scenario = new Scenario(settings);

        scenario.shard.setLies(Set.of(Lie.REFUSED_BUNDLES));

        scenario.assertStableFor(15_000);
    }

    @Test
    void inflatedClaimsDoNotKeepADeadMemberEligible() {
        Scenario scenario = Scenario.startWithLiars(7, 2);
        int liar = scenario.settings.liars.toArray()[0];
        scenario.shard.setLies(Set.of(Lie.INFLATE_CLAIMS));
        scenario.runFor(3000);

        scenario.shard.crash(liar);

        scenario.waitUntil(() -> !scenario.getStanding(liar).eligible());
    }
}

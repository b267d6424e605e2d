package org.balvane.auditlog.testkit.simulator;

import java.util.List;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** See journal/restored-disk-and-liar-fork-the-log.md. */
class RestoredDiskScenarioTest {
    /** Member 1 is restored. Member 2 is the liar, whose only lie is to present its earlier state. */
    @Test
    @ExpectedFailure(message = "VOTE_RULES: .* conflicts with an honest signature")
    void restoredNodeAndOneLiarDoNotForkTheLog() {
        Settings settings = Scenario.createSettings(4);
        // A stale read would end the run before the fork.
        settings.readIntervalMillis = 1_000_000;
        Scenario scenario = new Scenario(settings);
        scenario.shard.crash(3);
        List<DiskImage> backups = List.of(
                scenario.shard.getDisk(1).copy(), scenario.shard.getDisk(2).copy());
        scenario.runFor(5000);

        scenario.shard.crash(0);
        scenario.shard.replaceDisk(1, backups.getFirst());
        scenario.shard.replaceDisk(2, backups.getLast());
        MemberSet.of(1, 2, 3).forEach(scenario.shard::start);
        scenario.runFor(10_000);
    }
}

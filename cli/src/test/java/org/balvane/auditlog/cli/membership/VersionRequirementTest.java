package org.balvane.auditlog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.transport.api.ReleaseStatus;
import org.junit.jupiter.api.Test;

final class VersionRequirementTest {
    private final Configuration plain = new TestCluster(4, 1).chain.getNewest();
    private final Configuration extended = plain.withExtension(ConfigurationExtension.ofSettings(Map.of("a", 1L)));

    @Test
    void firstSettingsWaitUntilMoreThanFNodesReportVersion4() {
        VersionRequirement requirement = new VersionRequirement(plain, extended);

        assertThat(requirement.findProblem(createStatus(3, 3, 3, 4)))
                .contains("is at ledger version 3", "upgrade activate");
        assertThat(requirement.findProblem(createStatus(4))).contains("reports no ledger version");
        assertThat(requirement.findProblem(createStatus(3, 4, 3, 4))).isNull();
    }

    @Test
    void otherChangesWaitForNoVersion() {
        assertThat(new VersionRequirement(plain, plain).findProblem(createStatus(3, 3, 3, 3)))
                .isNull();
        assertThat(new VersionRequirement(extended, extended).findProblem(createStatus()))
                .isNull();
    }

    private static ShardStatus createStatus(int... activeVersions) {
        List<ShardStatus.Node> nodes = Arrays.stream(activeVersions)
                .mapToObj(version -> new ReleaseStatus("1.0", 4, version, UpgradeConsent.NONE))
                .map(release -> new ShardStatus.Node(
                        0, "a", ShardStatus.State.FOLLOWER, 100, true, false, 0, "", 0L, 0L, false, null, release))
                .toList();
        return new ShardStatus(0, 0, 1, 0, 0, 0, true, 3, 1, nodes, List.of());
    }
}

package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EmptyArchiveIT {
    @Test
    void theArchiveOfAShardWithoutEntriesPassesTheAudit(@TempDir Path root) throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            Path genesis = cluster.getDirectory().getGenesisFile();
            Path archive = root.resolve("archive");
            Path data = root.resolve("cluster/members/0/shards/0/data");

            assertThat(Auditlog.runSuccessfully("archive", "--genesis", genesis, "--archive", archive, data))
                    .contains("archived 1 segments");

            Auditlog.runSuccessfully("audit", "--genesis", genesis, archive);
        }
    }
}

package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EmptyArchiveIT {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theArchiveOfAShardWithoutEntriesPassesTheAudit(boolean isStopped, @TempDir Path root) throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            Path genesis = cluster.getDirectory().getGenesisFile();
            Path archive = root.resolve("archive");
            Path data = root.resolve("cluster/members/0/shards/0/data");
            if (isStopped) {
                cluster.stop(cluster.getNodes());
            }

            assertThat(Auditlog.runSuccessfully("archive", "--genesis", genesis, "--archive", archive, data))
                    .contains("archived 1 segments");

            Auditlog.runSuccessfully("audit", "--genesis", genesis, archive);
        }
    }
}

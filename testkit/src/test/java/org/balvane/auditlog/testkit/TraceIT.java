package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TraceIT {
    @Test
    void theReportMeasuresEveryStageOfRealAppends(@TempDir Path root) throws Exception {
        Path directory = root.resolve("cluster");
        Auditlog.runSuccessfully("cluster", "generate", "--directory", directory);
        long startSeconds = Instant.now().getEpochSecond();
        try (LocalCluster _ = LocalCluster.open(directory, LaunchHooks.NONE)) {
            Auditlog.runTestkit("trace", "up", "--directory", directory).expectExitCode(0);
            Auditlog.runSuccessfully("bench", "--directory", directory, "--rate", 200, "--duration", 5);
        }

        assertThat(Auditlog.runTestkit(
                                "trace",
                                "report",
                                "--directory",
                                directory,
                                "--start-at",
                                startSeconds,
                                "--duration",
                                3600)
                        .expectExitCode(0)
                        .output())
                .containsPattern("All three \\| \\d+ / \\d+ \\| [1-9]")
                .contains("PAYLOAD_RECEIVED", "CHECKPOINTED")
                .doesNotContain("NaN");
    }
}

package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class DemoIT {
    /** The version names the archive's directory, which an upgrade unpacks beside the running release. */
    @Test
    void versionDiffersFromEveryRelease() throws Exception {
        assertThat(Auditlog.runSuccessfully("--version")).doesNotContain(" 0.1.", " 0.2.", " 0.3.");
    }

    @Test
    void demoRunsTheMainJobAndLeavesNothingBehind() throws Exception {
        String output = Auditlog.runSuccessfully("demo");

        assertThat(output).contains("Kill the leader", "\"index\":5", "the tampering was detected");
        Matcher directory = Pattern.compile("--directory (\\S+)").matcher(output);
        assertThat(directory.find()).isTrue();
        assertThat(Path.of(directory.group(1))).doesNotExist();
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(directory.group(1)));
    }
}

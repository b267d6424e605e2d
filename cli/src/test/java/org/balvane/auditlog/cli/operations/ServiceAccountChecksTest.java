package org.balvane.auditlog.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ServiceAccountChecksTest {
    @TempDir
    Path directory;

    @Test
    void bbrThatOnlyRootMaySelectIsAWarning() throws IOException {
        Path allowedFile = Files.writeString(directory.resolve("allowed"), "reno cubic bbr2\n");

        assertThatThrownBy(() -> ServiceAccountChecks.checkBbr(allowedFile))
                .isInstanceOf(CheckReport.Warning.class)
                .hasMessageContaining("add bbr to net.ipv4.tcp_allowed_congestion_control");
    }

    @Test
    void keyThatIsPrivateToAnotherAccountFails() throws IOException {
        ExternalPrograms.requireRoot();
        Path keys = Files.createDirectory(directory.resolve("keys"));
        AtomicFiles.writePrivate(keys.resolve("a.key"), "");
        Path data = Files.createDirectory(directory.resolve("data"));
        Files.setAttribute(data, "unix:uid", 4321);
        Files.setAttribute(keys, "unix:uid", 4321);

        assertThatThrownBy(() -> ServiceAccountChecks.checkOwnership(data, List.of(keys)))
                .hasMessageContaining("only root can read " + keys.resolve("a.key"));
        Files.setAttribute(keys.resolve("a.key"), "unix:uid", 4321);
        assertThat(ServiceAccountChecks.checkOwnership(data, List.of(keys))).contains("no key");
    }
}

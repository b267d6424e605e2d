package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SourceDirectoryTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "app.log, app.log.1, true",
        "*.log, app.log-2027-01-08, true",
        "app.log, app.log20270108, true",
        "audit-01, audit-01.1, true",
        "db_????, db_5432-20270108, true",
        "10.0.0.5, 10.0.0.5.2, true",
        "10.0.0.5, 10.0.0.51, false",
        "audit-01, audit-02.1, false",
        "app.log, app.log.1.gz, false"
    })
    void recognizesARotatedName(String pattern, String name, boolean isExpected) {
        SourceDirectory directory = new SourceDirectory(
                Path.of("gateway.toml"), new FileSource("source", "logs", pattern, LogFormat.LINES));

        assertThat(directory.isSourceName(Path.of(name))).isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({
        "app.log.1, true",
        "app-20270108.log, true",
        "app.log, false",
        "web.log.1, false",
        "my-app.log, false",
        "app.1.log, true",
        "app-2.log, false"
    })
    void recognizesTheNameOfACopy(String name, boolean isExpected) {
        assertThat(SourceDirectory.isDerivedName(name, "app.log")).isEqualTo(isExpected);
    }

    @Test
    void refusesANetworkFileSystemUnlessItIsAllowed() throws IOException {
        createDirectory(false).checkFileSystem("ext4");
        createDirectory(true).checkFileSystem("nfs4");

        assertThatThrownBy(() -> createDirectory(false).checkFileSystem("nfs4"))
                .hasMessageContainingAll("nfs4", "allow_network_file_system");
    }

    @Test
    void listsTheFilesThatAreNotAppendOnly() throws Exception {
        ExternalPrograms.requireProgram("chattr", "e2fsprogs");
        Files.createFile(root.resolve("ordinary.log"));
        Path appendOnly = Files.createFile(root.resolve("append-only.log"));
        assumeTrue(changeAttributes("+a", appendOnly), "chattr +a needs root and a file system that has the attribute");
        try {
            assertThat(createDirectory(false).listTruncatableFiles()).containsExactly("ordinary.log");
        } finally {
            assertThat(changeAttributes("-a", appendOnly)).isTrue();
        }
    }

    private static boolean changeAttributes(String change, Path file) throws Exception {
        return new ProcessBuilder("chattr", change, file.toString()).start().waitFor() == 0;
    }

    private SourceDirectory createDirectory(boolean allowsNetworkFileSystem) {
        return new SourceDirectory(
                root.resolve("gateway.toml"),
                new FileSource("source", ".", "*.log", LogFormat.LINES, "", "", "", allowsNetworkFileSystem, false));
    }
}

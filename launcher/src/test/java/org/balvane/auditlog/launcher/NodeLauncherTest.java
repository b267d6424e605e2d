package org.balvane.auditlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeLauncherTest {
    @Test
    void usesTheCacheOnlyIfTheJarsOfItsDirectoryAreOlderAndComeFirst(@TempDir Path directory) throws IOException {
        String oldJar = createFile(directory.resolve("old.jar"), 1000);
        assertThat(NodeLauncher.getCacheOptions(List.of(oldJar))).isEmpty();

        String cache = createFile(directory.resolve("node.aot"), 2000);
        String rebuiltJar = createFile(directory.resolve("rebuilt.jar"), 3000);
        String foreignJar =
                createFile(Files.createDirectory(directory.resolve("other")).resolve("old.jar"), 1000);

        assertThat(NodeLauncher.getCacheOptions(List.of(oldJar))).contains("-XX:AOTCache=" + cache);
        assertThat(NodeLauncher.getCacheOptions(List.of(oldJar, rebuiltJar))).isEmpty();
        assertThat(NodeLauncher.getCacheOptions(List.of(oldJar, foreignJar))).contains("-XX:AOTCache=" + cache);
        assertThat(NodeLauncher.getCacheOptions(List.of(foreignJar, oldJar))).isEmpty();
    }

    private static String createFile(Path path, long modifiedMillis) throws IOException {
        return Files.setLastModifiedTime(Files.createFile(path), FileTime.fromMillis(modifiedMillis))
                .toString();
    }
}

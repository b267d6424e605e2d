package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExternalPrograms;
import org.junit.jupiter.api.Test;

final class StateOwnerTest extends ClientTestBase {
    @Test
    void stateThatRootCreatesBelongsToTheOwnerOfTheDirectory() throws Exception {
        ExternalPrograms.requireRoot();
        Path home = Files.setAttribute(shard.getConfigFile().getParent(), "unix:uid", 4321);
        try (Stream<Path> paths = Files.walk(home.resolve("client-state"))) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        }
        shard.moveMember(3);

        var _ = client.fetchStatus(0).join();
        client.append(new Entry(Bytes.fromUtf8("key"), Bytes.fromUtf8("data"))).get();
        client.close();

        try (Stream<Path> paths = Files.walk(home.resolve("client-state"))) {
            assertThat(paths)
                    .anyMatch(path -> path.endsWith("configurations.json"))
                    .allSatisfy(path -> assertThat(Files.getAttribute(path, "unix:uid"))
                            .as("%s", path)
                            .isEqualTo(4321));
        }
    }
}

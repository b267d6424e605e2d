package org.balvane.auditlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewaySetupTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"authority.pem", "authority.crt", "gateway.pem", "sender.pem", "monitor.token"})
    void writesNothingIfATargetFileExists(String name) throws IOException {
        Path existing = Files.writeString(directory.resolve(name), "secret");

        assertThatThrownBy(() -> GatewaySetup.create(
                        directory,
                        directory.resolve("client.toml"),
                        new GatewaySetup.Options("127.0.0.1", 8443, 0, false, false)))
                .isInstanceOf(FileAlreadyExistsException.class);

        assertThat(directory.toFile().list()).containsExactly(name);
        assertThat(existing).hasContent("secret");
    }
}

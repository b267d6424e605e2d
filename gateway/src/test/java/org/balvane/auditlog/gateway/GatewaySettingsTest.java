package org.balvane.auditlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GatewaySettingsTest {
    @ParameterizedTest
    @CsvSource({"false, '', 1024", "true, '', 512", "true, stream = 2000, 2000"})
    void onlyAPlaintextGatewayLeavesTheDefaultStreamOfEarlierReleases(
            boolean isPlaintext, String setting, int expectedStream, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("gateway.toml"),
                "version = 1\nclient = 'client.toml'\nplaintext = " + isPlaintext + "\n" + setting);

        assertThat(GatewaySettings.read(file).stream()).isEqualTo(expectedStream);
    }
}

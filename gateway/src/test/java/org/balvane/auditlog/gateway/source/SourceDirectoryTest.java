package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SourceDirectoryTest {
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
}

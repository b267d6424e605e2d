package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FollowedFileTest {
    @ParameterizedTest
    @CsvSource({"40, 1000", "100, 9000"})
    void aGapAfterARestartCoversTheUnreadBacklog(long savedOffset, long expectedStartMillis) {
        FileCursor cursor = new FileCursor(1);
        cursor.birthNanos = TimeUnit.MILLISECONDS.toNanos(1000);
        cursor.timeMillis = 9000;
        cursor.size = 100;
        cursor.offset = savedOffset;

        FollowedFile file = new FollowedFile(
                new FileSource("source", ".", "*.log", LogFormat.LINES),
                new SourceContext(null, null, null, null, null, null, null, Duration.ZERO, 1),
                Path.of("."),
                new FileCursor(cursor.id, new Decoder(cursor.encode())));

        assertThat(file.getGapStartMillis()).isEqualTo(expectedStartMillis);
    }
}

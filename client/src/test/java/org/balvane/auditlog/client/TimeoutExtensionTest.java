package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TimeoutExtensionTest {
    private final TimeoutExtension extension = new TimeoutExtension(() -> 14);

    @Test
    void faultyMembersAloneExtendNothing() {
        IntStream.range(0, 100).forEach(attempt -> extension.recordExpiry(attempt % 14));

        assertThat(extension.getMillis()).isZero();
    }

    @Test
    void doublesUntilATransferCompletesAndEndsWithAFastOne() {
        IntStream.range(0, 17).forEach(extension::recordExpiry);
        assertThat(extension.getMillis()).isEqualTo(16_000);

        extension.recordCompletion(15_000);
        assertThat(extension.getMillis()).isEqualTo(16_000);
        extension.recordCompletion(5_000);
        assertThat(extension.getMillis()).isEqualTo(10_000);
        extension.recordCompletion(200);
        extension.recordExpiry(0);
        assertThat(extension.getMillis()).isZero();
    }
}

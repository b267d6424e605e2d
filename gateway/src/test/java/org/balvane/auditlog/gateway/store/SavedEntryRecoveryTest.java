package org.balvane.auditlog.gateway.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;

final class SavedEntryRecoveryTest {
    @Test
    void receiptRecoveryIsRetriedAfterAnUnclassifiedReadFailure() {
        IOException failure = new IOException("no answer");

        assertThatThrownBy(() -> SavedEntryRecovery.rethrowUnlessPruned(failure))
                .isInstanceOf(ExecutionException.class)
                .hasCause(failure);
    }
}

package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure(message = "entry count")
    void statedFailureIsAccepted() {
        assertThat(1).as("entry count").isEqualTo(2);
    }

    @Test
    void passingTestFails() {
        assertThatThrownBy(() -> ExpectedFailureExtension.requireFailure(() -> null, "entry count"))
                .hasMessageContaining("the test passed");
    }

    @Test
    void otherFailureFails() {
        assertThatThrownBy(() -> ExpectedFailureExtension.requireFailure(
                        () -> {
                            throw new IllegalStateException("port in use");
                        },
                        "entry count"))
                .hasRootCauseMessage("port in use");
    }
}

package org.balvane.auditlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PolicyOptionsTest {
    @Test
    void aRetentionInYearsCoversEveryLeapDay() {
        assertThat(parseSettings("--retention=6y"))
                .containsEntry("retention_millis", Duration.ofDays(2192).toMillis());
    }

    @Test
    void aRetentionThatMayMeanMonthsIsRefused() {
        assertThatThrownBy(() -> parseSettings("--retention=6m")).hasMessageContaining("minutes or months");
    }

    private static Map<String, Long> parseSettings(String option) {
        return CommandLine.populateCommand(new PolicyOptions(), option)
                .applyTo(ConfigurationExtension.EMPTY)
                .settings();
    }
}

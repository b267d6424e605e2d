package org.balvane.auditlog.node.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.transport.Counters;
import org.junit.jupiter.api.Test;

final class WarningLogTest {
    @Test
    void metricNamesTheMember() {
        NodeMetrics metrics = new NodeMetrics(new Counters());

        new WarningLog(metrics).report("duplicate_node", 2, "detail");

        assertThat(metrics.scrape().stream()
                        .filter(metric -> metric.getMetadata().getName().startsWith("auditlog_warnings"))
                        .flatMap(metric -> metric.getDataPoints().stream())
                        .map(point -> point.getLabels().get("member")))
                .containsExactly("2");
    }
}

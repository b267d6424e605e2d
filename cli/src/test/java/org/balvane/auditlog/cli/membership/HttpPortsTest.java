package org.balvane.auditlog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class HttpPortsTest {
    @Test
    void nodeGetsThePortAfterItsOwn() {
        assertThat(HttpPorts.selectPorts(List.of("a:7000", "b:7000", "b:7002"))).containsExactly(7001, 7001, 7003);
    }

    @Test
    void consecutiveNodePortsStayFree() {
        assertThat(HttpPorts.selectPorts(List.of("a:7000", "a:7001", "a:7002"))).containsExactly(7003, 7004, 7005);
    }
}

package org.balvane.auditlog.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.transport.datagram.Protection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrafficPolicyTest {
    @ParameterizedTest
    @CsvSource({"44, 31, SPARSE", "36, 31, SPARSE", "35, 31, LIGHT", "30, 31, LIGHT", "15, 11, STRONG"})
    void chunksGetMoreParityWithFewerSpareNodes(int livePeerCount, int quorum, Protection expected) {
        assertThat(TrafficPolicy.selectProtection(
                        TrafficClass.CHUNK, 2000, livePeerCount, quorum, SendConditions.NORMAL))
                .isEqualTo(expected);
    }
}

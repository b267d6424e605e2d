package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.transport.api.VoteDelays;
import org.junit.jupiter.api.Test;

final class SlowMemberTest {
    private static final Configuration CONFIGURATION =
            TestCluster.createAtLedgerVersion(LedgerVersion.NEWEST, 4, 1).chain.getNewest();

    @Test
    void memberThatItsPeersMeasureAsSlowIsNamed() {
        assertThat(findSlowMembers(List.of(-1, 40, 60, 300), List.of(40, -1, 60, 320), List.of(40, 40, -1, 310)))
                .containsExactly(new SlowMember(3, 310, 40));
    }

    @Test
    void oneFalseReportNamesNobody() {
        assertThat(findSlowMembers(List.of(-1, 40, 40, 40), List.of(40, -1, 40, 2000)))
                .isEmpty();
    }

    @Test
    void shortReportIsTolerated() {
        assertThat(findSlowMembers(List.of(), List.of(5), List.of(5, 5, 5, 5))).isEmpty();
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private static List<SlowMember> findSlowMembers(List<Integer>... reports) {
        return SlowMember.findAll(Stream.of(reports).map(VoteDelays::new).toList(), CONFIGURATION);
    }
}

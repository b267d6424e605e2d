package org.balvane.auditlog.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.MeasuredNode;
import org.balvane.auditlog.consensus.MeasuredNode.Figures;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

class PeerViewTest {
    private final MeasuredNode node = new MeasuredNode(4);
    private final PeerView view = new PeerView(node.context, node.peers, node.estimator);

    @Test
    void pauseBeforeTheFirstRequestDoesNotRaiseTheLeastRoundTrip() {
        node.measurePeers(MemberSet.of(1), Figures.ofRoundTrip(30));
        node.measurePeers(MemberSet.of(1), Figures.ofRoundTrip(830));

        view.onPause();

        assertThat(view.getLeastRoundTripMillis(1)).isEqualTo(30);
    }

    @Test
    void leastRoundTripIsZeroWithoutASample() {
        assertThat(view.getLeastRoundTripMillis(1)).isZero();
    }
}

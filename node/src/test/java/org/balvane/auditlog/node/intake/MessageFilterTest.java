package org.balvane.auditlog.node.intake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;

class MessageFilterTest {
    private static final int LEADER = 1;
    private static final int CHUNK_TAG = 0;
    private static final int PROPOSAL_TAG = 1;
    private static final int STATUS_TAG = 9;
    private static final int RANGE_REPLY_TAG = 20;
    private static final int PAYLOAD_REPLY_TAG = 22;
    private static final int SNAPSHOT_REPLY_TAG = 26;
    private static final int RANGE_OFFER_TAG = 41;
    private static final int MEBIBYTE = 1 << 20;

    private final MessageFilter filter = new MessageFilter(() -> new TestCluster(7, 1).chain.getNewest(), () -> LEADER);

    @Test
    void requestAdmitsOneReplyFromItsRecipient() {
        assertThat(filter.admitMessage(2, SNAPSHOT_REPLY_TAG, 1000)).isFalse();

        filter.recordSentMessage(MemberSet.of(2), new SnapshotRequest(0));

        assertThat(filter.admitMessage(LEADER, SNAPSHOT_REPLY_TAG, 32 * MEBIBYTE))
                .isFalse();
        assertThat(filter.admitMessage(2, RANGE_REPLY_TAG, MEBIBYTE)).isFalse();
        assertThat(filter.admitMessage(2, SNAPSHOT_REPLY_TAG, 32 * MEBIBYTE)).isTrue();
        assertThat(filter.admitMessage(2, SNAPSHOT_REPLY_TAG, 32 * MEBIBYTE)).isFalse();
    }

    @Test
    void unansweredRequestsDoNotAccumulate() {
        IntStream.range(0, 100).forEach(_ -> filter.recordSentMessage(MemberSet.of(2), new SnapshotRequest(0)));

        assertThat(IntStream.range(0, 100).filter(_ -> filter.admitMessage(2, SNAPSHOT_REPLY_TAG, MEBIBYTE)))
                .hasSize(2);
    }

    @Test
    void shortPayloadReplyClosesItsRequest() {
        filter.recordSentMessage(MemberSet.of(2), new PayloadRequest(1, Hash.ZERO));

        assertThat(filter.admitMessage(2, PAYLOAD_REPLY_TAG, 1000)).isTrue();
        assertThat(filter.admitMessage(2, PAYLOAD_REPLY_TAG, 8 * MEBIBYTE)).isFalse();
    }

    @Test
    void shortRangeReplyClosesItsRequest() {
        filter.recordSentMessage(MemberSet.of(2), new RangeRequest(1));

        assertThat(filter.admitMessage(2, RANGE_REPLY_TAG, 1000)).isTrue();
        assertThat(filter.admitMessage(2, RANGE_REPLY_TAG, MEBIBYTE)).isFalse();
        assertThat(filter.admitMessage(2, RANGE_REPLY_TAG, 1000)).isFalse();
    }

    @Test
    void rangeOfferIsShortAndNeitherNeedsNorClosesARequest() {
        assertThat(filter.admitMessage(2, RANGE_OFFER_TAG, TaggedCodec.SHORT_MESSAGE_BYTES))
                .isTrue();
        assertThatThrownBy(() -> filter.admitMessage(2, RANGE_OFFER_TAG, 65537))
                .hasMessage("message RangeOffer has 65537 bytes; the limit is 65536");

        filter.recordSentMessage(MemberSet.of(2), new RangeRequest(1));

        assertThat(filter.admitMessage(2, RANGE_OFFER_TAG, 1000)).isTrue();
        assertThat(filter.admitMessage(2, RANGE_REPLY_TAG, MEBIBYTE)).isTrue();
    }

    @Test
    void onlyTheLeaderMaySendALongBlockUnrequested() {
        assertThat(filter.admitMessage(LEADER, PROPOSAL_TAG, 8 * MEBIBYTE)).isTrue();
        assertThat(filter.admitMessage(2, PROPOSAL_TAG, 2 * MEBIBYTE)).isFalse();
        assertThat(filter.admitMessage(2, CHUNK_TAG, 8 * MEBIBYTE / 3 + 1000)).isTrue();
        assertThat(filter.admitMessage(2, CHUNK_TAG, 3 * MEBIBYTE)).isFalse();
    }

    @Test
    void unknownOrOverlongMessageIsMalformed() {
        assertThatThrownBy(() -> filter.admitMessage(2, 255, 1)).hasMessage("message tag 255 is unknown");
        assertThatThrownBy(() -> filter.admitMessage(LEADER, STATUS_TAG, 65537))
                .hasMessage("message Status has 65537 bytes; the limit is 65536");
    }
}

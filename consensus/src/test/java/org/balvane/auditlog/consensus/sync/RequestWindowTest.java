package org.balvane.auditlog.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestWindowTest {
    private static final long LARGE_BYTES = 1_000_000;

    @ParameterizedTest
    @CsvSource(textBlock = """
            # byteCount, replyMillis, roundTripMillis, expected direction
            1000000, 100,  10,  1
            1000000, 400,  10, -1
            4000000, 400,  10,  1
            1000000, 400, 310,  1
            """)
    void delayThatSizeOrDistanceExplainsIsNoQueue(
            long byteCount, long replyMillis, long roundTripMillis, int expectedDirection) {
        RequestWindow window = new RequestWindow();
        window.recordReply(LARGE_BYTES, 100, 10, 0, true, false);
        long previousBytes = window.getBytes();

        window.recordReply(byteCount, replyMillis, roundTripMillis, LARGE_BYTES, true, false);

        assertThat(Long.signum(window.getBytes() - previousBytes)).isEqualTo(expectedDirection);
    }

    @Test
    void replyThatWaitedBehindOthersIsNoNewBaseline() {
        RequestWindow window = new RequestWindow();
        window.recordReply(LARGE_BYTES, 100, 10, 0, true, false);
        window.reset();

        window.recordReply(LARGE_BYTES, 1000, 10, 9 * LARGE_BYTES, true, false);

        assertThat(window.getBytes()).isEqualTo(RequestWindow.MIN_BYTES);
    }
}

package org.balvane.auditlog.consensus.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeliveryWindowTest {
    private final DeliveryWindow window = new DeliveryWindow();

    @Test
    void windowIsTheDeliveriesOfOnePeriodPlusTheInitialBytes() {
        deliver(0, 1000, 500);
        assertThat(window.getBytes(7, 100)).isEqualTo(5007);
        assertThat(window.getBytes(7, 50)).isEqualTo(2507);
    }

    @Test
    void maximumIsKeptForOneToTwoPeriods() {
        deliver(0, 1000, 500);
        deliver(1000, 1100, 50);
        assertThat(window.getRate()).isEqualTo(50);
        deliver(1100, 1300, 50);
        assertThat(window.getRate()).isEqualTo(5);
    }

    @Test
    void maximumOutlastsAStall() {
        deliver(0, 1000, 500);
        deliver(9000, 9050, 50);
        assertThat(window.getRate()).isEqualTo(50);
    }

    @Test
    void windowIsBounded() {
        deliver(0, 100, DeliveryWindow.MAX_BYTES);
        assertThat(window.getBytes(1, 100)).isEqualTo(DeliveryWindow.MAX_BYTES);
    }

    private void deliver(long startMillis, long endMillis, long byteCount) {
        for (long now = startMillis; now < endMillis; now += 10) {
            window.recordDelivery(now, byteCount, 100);
        }
    }
}

package org.balvane.auditlog.testkit.simulator.sweep;

import java.math.BigDecimal;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/**
 * The parameters of one run.
 *
 * @param linkMegabits the rate of a narrow link, in Mbit/s
 * @param load the offered rate as a multiple of the saturated resource's {@link Capacity}
 * @param skew member number i, from 1, sends in proportion to i to the power of {@code -skew}
 */
record SweepCase(
        Variant variant,
        int memberCount,
        int linkMegabits,
        int roundTripMillis,
        double lossPercent,
        int queueMillis,
        double load,
        double skew,
        long seed) {
    static final int FAST_LINK_MEGABITS = 10_000;

    SweepCase {
        FormatException.checkRange("--members", memberCount, Limits.MIN_MEMBER_COUNT, Limits.MAX_MEMBER_COUNT);
        FormatException.checkRange("--link", linkMegabits, 1, FAST_LINK_MEGABITS);
        FormatException.checkRange("--rtt", roundTripMillis, 1, 2000);
        // The model moves a millisecond's packets at once, which would overflow a shorter queue.
        FormatException.checkRange("--queue", queueMillis, 5, 60_000);
        checkRange("--loss", lossPercent, 0, 50);
        checkRange("--load", load, 0.01, 100);
        checkRange("--skew", skew, 0, 4);
    }

    static void checkRange(String option, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException("%s is %s; expected %s to %s".formatted(option, value, min, max));
        }
    }

    /** Returns the options that repeat this case. */
    @Override
    public String toString() {
        return "--variant %s --members %d --link %d --rtt %d --loss %s --queue %d --load %s --skew %s --seed %d"
                .formatted(
                        variant,
                        memberCount,
                        linkMegabits,
                        roundTripMillis,
                        formatNumber(lossPercent),
                        queueMillis,
                        formatNumber(load),
                        formatNumber(skew),
                        seed);
    }

    private static String formatNumber(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }
}

package org.balvane.auditlog.consensus.progress;

import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.function.IntToDoubleFunction;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;

/**
 * Adds up the delivery rates that peers report. The f least and the f greatest reports may be false, so they count only
 * as far as the rate at which this node sent to those peers explains them.
 */
final class DeliveryEstimator {
    private final IntSupplier faultLimit;
    private final long[] sentBytes;

    /** A report covers part of what was sent in the previous sample. */
    private final double[] previousSendRates;

    private long sampleMillis = 1;

    DeliveryEstimator(IntSupplier faultLimit) {
        this.faultLimit = faultLimit;
        this.sentBytes = new long[Limits.MAX_MEMBER_COUNT];
        this.previousSendRates = new double[Limits.MAX_MEMBER_COUNT];
    }

    void recordSent(int recipient, int byteCount) {
        sentBytes[recipient] += byteCount;
    }

    void startSample() {
        Arrays.setAll(previousSendRates, this::getSendRate);
        Arrays.fill(sentBytes, 0);
    }

    /** Returns the bytes per millisecond that reached {@code peers} in a sample that has lasted {@code elapsedMillis}. */
    double sumRates(MemberSet peers, IntToDoubleFunction getReportedRate, long elapsedMillis) {
        sampleMillis = Math.max(1, elapsedMillis);
        double[] rates = Arrays.stream(peers.toArray())
                .mapToDouble(getReportedRate)
                .sorted()
                .toArray();
        int trimmedCount = Math.min(faultLimit.getAsInt(), (rates.length - 1) / 2);

        double sum = 0;
        for (int member : peers) {
            double minRate = Math.min(rates[trimmedCount], Math.min(getSendRate(member), previousSendRates[member]));
            double maxRate = Math.max(
                    rates[rates.length - 1 - trimmedCount], Math.max(getSendRate(member), previousSendRates[member]));
            sum += Math.clamp(getReportedRate.applyAsDouble(member), minRate, maxRate);
        }
        return sum;
    }

    private double getSendRate(int member) {
        return (double) sentBytes[member] / sampleMillis;
    }
}

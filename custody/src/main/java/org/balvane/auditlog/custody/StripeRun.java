package org.balvane.auditlog.custody;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;

/** Consecutive stripes of a coded range: the unit in which its content is fetched, decoded and cached. */
record StripeRun(Custody custody, int firstStripe, int stripeCount) {
    static final int MAX_STRIPE_COUNT = 16;
    static final int TARGET_CONTENT_BYTES = 1 << 20;

    StripeRun {
        FormatException.checkRange("stripe count", stripeCount, 1, MAX_STRIPE_COUNT);
        FormatException.checkRange("first stripe", firstStripe, 0, custody.getStripeCount() - stripeCount);
    }

    /** Returns the run that holds the content byte at {@code offset}, in a fixed partition of the stripes. */
    static StripeRun findAt(Custody custody, int offset) {
        int stripeBytes = custody.code().getStripeBytes();
        int count = Math.clamp(TARGET_CONTENT_BYTES / stripeBytes, 1, MAX_STRIPE_COUNT);
        int first = offset / stripeBytes / count * count;
        return new StripeRun(custody, first, Math.min(count, custody.getStripeCount() - first));
    }

    /** Partitions a range into as few runs as possible, since each costs a store or a peer one request. */
    static List<StripeRun> listLongest(Custody custody) {
        return splitStripes(custody, 0, custody.getStripeCount(), MAX_STRIPE_COUNT);
    }

    /** Partitions this run into those whose content is of the usual size. */
    List<StripeRun> listParts() {
        return splitStripes(
                custody,
                firstStripe,
                firstStripe + stripeCount,
                findAt(custody, 0).stripeCount());
    }

    int getContentOffset() {
        return firstStripe * custody.code().getStripeBytes();
    }

    int getContentLength() {
        return Math.min(stripeCount * custody.code().getStripeBytes(), custody.contentLength() - getContentOffset());
    }

    int getContentEnd() {
        return getContentOffset() + getContentLength();
    }

    int getFragmentOffset() {
        return firstStripe * CodeParameters.CELL_BYTES;
    }

    int getFragmentLength() {
        return Math.ceilDiv(getContentLength(), custody.code().dataCount());
    }

    private static List<StripeRun> splitStripes(Custody custody, int firstStripe, int endStripe, int maxCount) {
        return IntStream.iterate(firstStripe, stripe -> stripe < endStripe, stripe -> stripe + maxCount)
                .mapToObj(stripe -> new StripeRun(custody, stripe, Math.min(maxCount, endStripe - stripe)))
                .toList();
    }
}

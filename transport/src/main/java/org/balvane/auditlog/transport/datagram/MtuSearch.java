package org.balvane.auditlog.transport.datagram;

import java.util.List;
import org.balvane.auditlog.transport.Endpoint;

/**
 * Finds the longest datagram that a path carries, and follows it when it shrinks or grows. A datagram of the base length
 * is sent without segmentation offload, and longer ones with it, so a path that refuses offload settles on the base length.
 */
final class MtuSearch {
    /** Fits the smallest IPv6 MTU, and is long enough for the largest batch to stay within the limit of data fragments. */
    static final int BASE_LENGTH = 1200;

    /** This many lost batches, with no datagram of their length acknowledged in between, start a check. */
    private static final int SUSPECT_LOSS_COUNT = 3;

    private static final int CHECK_TICKS = 1500 / Endpoint.TICK_MILLIS;

    /** Probes restart the sample that detects congestion, so checks must leave it time. */
    private static final int CHECK_PAUSE_TICKS = 8000 / Endpoint.TICK_MILLIS;

    private static final int GROWTH_TICKS = 60_000 / Endpoint.TICK_MILLIS;

    /** Descending, so that the acknowledgement of the base length reveals at once which probes were lost. */
    private final List<Integer> candidateLengths;

    private int datagramLength = BASE_LENGTH;
    private int lossCount;
    private int shortestLostLength;
    private int checkTicks;
    private int pauseTicks;
    private int growthTicks;

    /** The longest datagram that a probe of the running check has confirmed, or 0. */
    private int checkedLength;

    /** {@code ascendingLengths} starts with {@link #BASE_LENGTH}. */
    MtuSearch(List<Integer> ascendingLengths) {
        this.candidateLengths = ascendingLengths.reversed();
    }

    /** A check sends at the length that it has confirmed, since its end comes later than the followers' progress timeout. */
    int getDatagramLength() {
        return checkedLength > 0 ? checkedLength : datagramLength;
    }

    void recordOutcome(PathMonitor.SentBatch batch, boolean isLost) {
        if (batch.probeLength() == 0) {
            recordData(FragmentHeader.LENGTH + Math.ceilDiv(batch.length(), computeDataCount(batch.length())), isLost);
        } else if (!isLost && batch.probeLength() >= datagramLength) {
            adoptLength(batch.probeLength());
        } else if (!isLost && checkTicks > 0) {
            checkedLength = Math.max(checkedLength, batch.probeLength());
        }
    }

    int computeDataCount(int batchLength) {
        return Math.ceilDiv(batchLength, getDatagramLength() - FragmentHeader.LENGTH);
    }

    /** Advances by one tick and returns the lengths to probe now. {@code isProbeDue} is the path monitor's request. */
    List<Integer> advanceTick(boolean isOpen, boolean isProbeDue) {
        if (!isOpen) {
            adoptLength(BASE_LENGTH);
            return isProbeDue ? candidateLengths : List.of();
        }
        pauseTicks = Math.max(0, pauseTicks - 1);
        if (checkTicks >= CHECK_TICKS && checkedLength > 0) {
            adoptLength(checkedLength);
        }
        if (checkTicks > 0 || (lossCount >= SUSPECT_LOSS_COUNT && pauseTicks == 0)) {
            checkTicks++;
            return candidateLengths.stream()
                    .filter(length -> length <= datagramLength)
                    .toList();
        }
        growthTicks = (growthTicks + 1) % GROWTH_TICKS;
        if (growthTicks == 0 && datagramLength < candidateLengths.getFirst()) {
            return candidateLengths.stream()
                    .filter(length -> length > datagramLength || length == BASE_LENGTH)
                    .toList();
        }
        return isProbeDue ? List.of(BASE_LENGTH) : List.of();
    }

    private void recordData(int length, boolean isLost) {
        if (isLost && length > BASE_LENGTH) {
            shortestLostLength = lossCount++ == 0 ? length : Math.min(shortestLostLength, length);
        } else if (!isLost && length >= shortestLostLength) {
            lossCount = 0;
        }
    }

    private void adoptLength(int length) {
        datagramLength = length;
        pauseTicks = checkTicks > 0 ? CHECK_PAUSE_TICKS : pauseTicks;
        lossCount = 0;
        checkTicks = 0;
        checkedLength = 0;
    }
}

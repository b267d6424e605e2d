package org.balvane.auditlog.loadgen.result;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;

/** The outcomes of one group of entries. Tallies of different generators can be added. Not thread-safe. */
public final class Tally {
    /** The JSON number that parsers read as infinity. */
    static final BigDecimal INFINITE = new BigDecimal("1e999");

    private static final int SIGNIFICANT_DIGITS = 3;

    private final Histogram latencyMicros = new PackedHistogram(SIGNIFICANT_DIGITS);
    private long errorCount;
    private long arrivalCount;
    private long longestGapMicros;
    private long slowestErrorMicros;

    /** A stored tally; {@code latencies} is the compressed HdrHistogram, in microseconds and base64. */
    public record Encoded(
            String latencies, long errorCount, long arrivalCount, long longestGapUs, long slowestErrorUs) {}

    public static Tally decode(Encoded encoded) {
        Tally tally = new Tally();
        try {
            tally.latencyMicros.add(Histogram.decodeFromCompressedByteBuffer(
                    Bytes.fromBase64(encoded.latencies()).asByteBuffer(), 0));
        } catch (DataFormatException | RuntimeException e) {
            throw new FormatException("invalid histogram: " + e.getMessage(), e);
        }
        tally.errorCount = encoded.errorCount();
        tally.arrivalCount = encoded.arrivalCount();
        tally.longestGapMicros = encoded.longestGapUs();
        tally.slowestErrorMicros = encoded.slowestErrorUs();
        return tally;
    }

    public Encoded encode() {
        ByteBuffer buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity() + 1024);
        int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
        return new Encoded(
                Bytes.wrap(buffer.array(), 0, length).toBase64(),
                errorCount,
                arrivalCount,
                longestGapMicros,
                slowestErrorMicros);
    }

    /** Records the receipt of an entry that was planned in this group's period. */
    void recordLatency(long micros) {
        latencyMicros.recordValue(micros);
    }

    /** Records that an entry planned in this group's period failed after {@code micros}. */
    void recordError(long micros) {
        errorCount++;
        slowestErrorMicros = Math.max(slowestErrorMicros, micros);
    }

    /** Records a receipt that arrived in this group's period, whenever its entry was planned. */
    void recordArrival() {
        arrivalCount++;
    }

    void recordGap(long micros) {
        longestGapMicros = Math.max(longestGapMicros, micros);
    }

    void add(Tally other) {
        latencyMicros.add(other.latencyMicros);
        errorCount += other.errorCount;
        slowestErrorMicros = Math.max(slowestErrorMicros, other.slowestErrorMicros);
        arrivalCount += other.arrivalCount;
        recordGap(other.longestGapMicros);
    }

    long getArrivalCount() {
        return arrivalCount;
    }

    Figures computeFigures(double seconds, long leaderChangeCount) {
        long receiptCount = latencyMicros.getTotalCount();
        return new Figures(
                receiptCount + errorCount,
                receiptCount,
                Math.round(arrivalCount / seconds * 10) / 10.0,
                computeQuantileMillis(500),
                computeQuantileMillis(990),
                computeQuantileMillis(999),
                computeQuantileMillis(1000),
                toMillis(longestGapMicros),
                leaderChangeCount,
                errorCount,
                toMillis(Math.max(slowestErrorMicros, latencyMicros.getMaxValue())));
    }

    /** Ranks each entry without a receipt above all others. */
    private BigDecimal computeQuantileMillis(int perMille) {
        long receiptCount = latencyMicros.getTotalCount();
        long rank = Math.ceilDiv((receiptCount + errorCount) * perMille, 1000);
        if (rank > receiptCount) {
            return INFINITE;
        }
        return toMillis(rank == 0 ? 0 : latencyMicros.getValueAtPercentile(100 * (rank - 0.5) / receiptCount));
    }

    private static BigDecimal toMillis(long micros) {
        return BigDecimal.valueOf((micros + 50) / 100, 1);
    }
}

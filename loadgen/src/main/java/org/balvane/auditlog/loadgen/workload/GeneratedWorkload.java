package org.balvane.auditlog.loadgen.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** Evenly spaced, new, incompressible entries with skewed sizes, keys and members. */
public final class GeneratedWorkload implements Workload {
    /** Member {@code m} has the weight {@code (m+1)^-0.92}, so the busiest of 45 sends a fifth. */
    private static final double MEMBER_EXPONENT = 0.92;

    /** A Zipf-like law with exponent 0.8 over a million keys: the busiest key gets 1% of the entries. */
    private static final double KEY_ROOT_RANGE = Math.pow(1_000_000, 0.2) - 1;

    /** A log-normal body and a log-uniform tail from 4 to 64 KiB, with a mean of 1,024 bytes together. */
    private static final double BODY_MEDIAN_BYTES = 906;

    private static final double BODY_SIGMA = 0.4;
    private static final double TAIL_PROBABILITY = 0.002;
    private static final int MIN_TAIL_BYTES = 4 * 1024;
    private static final int MAX_BYTES = 64 * 1024;
    private static final int MIN_BYTES = 32;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    private final int[] members;
    private final double[] cumulativeWeights;
    private final double intervalNanos;
    private final long entryCount;
    private final @Nullable Bytes fixedKey;
    private final boolean isFlood;
    private IntSupplier lengths = this::drawLength;
    private long nextIndex;

    /**
     * Creates the part that {@code localMembers} send of a load of {@code totalRate} entries per second from {@code
     * senders}.
     *
     * @param fixedKey the key of every entry, or null for skewed keys
     */
    public GeneratedWorkload(
            double totalRate,
            Duration duration,
            MemberSet senders,
            MemberSet localMembers,
            @Nullable Bytes fixedKey,
            boolean isFlood) {
        members = senders.intersect(localMembers).toArray();
        cumulativeWeights =
                IntStream.of(members).mapToDouble(GeneratedWorkload::getWeight).toArray();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        double rate = totalRate * sumWeights(members) / sumWeights(senders.toArray());
        this.intervalNanos = 1e9 / rate;
        this.entryCount = Math.round(rate * duration.toNanos() / 1e9);
        this.fixedKey = fixedKey;
        this.isFlood = isFlood;
    }

    /** Gives every later entry {@code entryBytes} bytes of data. */
    public void setEntryBytes(int entryBytes) {
        FormatException.checkRange("--entry-bytes", entryBytes, MIN_BYTES, Limits.MAX_ENTRY_BYTES);
        lengths = () -> entryBytes;
    }

    @Override
    public @Nullable PlannedEntry takeNext() {
        if (nextIndex == entryCount) {
            return null;
        }
        Entry entry = new Entry(fixedKey == null ? drawKey() : fixedKey, drawData(lengths.getAsInt()));
        return new PlannedEntry((long) (nextIndex++ * intervalNanos), drawMember(), entry, isFlood);
    }

    private static double getWeight(int member) {
        return Math.pow(member + 1, -MEMBER_EXPONENT);
    }

    private static double sumWeights(int[] members) {
        return IntStream.of(members).mapToDouble(GeneratedWorkload::getWeight).sum();
    }

    private int drawMember() {
        int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[members.length - 1]));
        return members[position < 0 ? -position - 1 : position];
    }

    private Bytes drawKey() {
        double root = 1 + random.nextDouble(KEY_ROOT_RANGE);
        return Bytes.fromUtf8("patient-" + (int) (root * root * root * root * root));
    }

    private int drawLength() {
        double length = random.nextDouble() < TAIL_PROBABILITY
                ? MIN_TAIL_BYTES * Math.pow((double) MAX_BYTES / MIN_TAIL_BYTES, random.nextDouble())
                : BODY_MEDIAN_BYTES * Math.exp(BODY_SIGMA * random.nextGaussian());
        return Math.clamp(Math.round(length), MIN_BYTES, MAX_BYTES);
    }

    private Bytes drawData(int length) {
        byte[] data = new byte[length];
        for (int offset = 0; offset < length - Long.BYTES; offset += Long.BYTES) {
            WORD.set(data, offset, random.nextLong());
        }
        WORD.set(data, length - Long.BYTES, random.nextLong());
        return Bytes.wrap(data);
    }
}

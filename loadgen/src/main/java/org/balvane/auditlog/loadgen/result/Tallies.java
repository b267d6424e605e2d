package org.balvane.auditlog.loadgen.result;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.FormatException;

/** The outcomes of a run by shard, member and second. Times are nanoseconds from the end of the warm-up. Thread-safe. */
public final class Tallies {
    private static final long SECOND_NANOS = 1_000_000_000;

    final List<Tally> shards;
    final List<Tally> members;
    final List<Tally> seconds = new ArrayList<>();
    /** Entries of the flood count here and nowhere else. */
    final Tally flood = new Tally();

    /** Per shard, the length of the entries whose receipts arrived in the period, including the flood. */
    final long[] arrivedBytes;

    private final long durationNanos;
    private final long[] lastShardArrivalNanos;
    private final long[] lastMemberArrivalNanos;

    public record Encoded(
            List<Tally.Encoded> shards,
            List<Tally.Encoded> members,
            List<Tally.Encoded> seconds,
            Tally.Encoded flood,
            List<Long> arrivedBytes) {}

    public Tallies(int shardCount, int memberCount, Duration duration) {
        shards = Stream.generate(Tally::new).limit(shardCount).toList();
        members = Stream.generate(Tally::new).limit(memberCount).toList();
        arrivedBytes = new long[shardCount];
        durationNanos = duration.toNanos();
        lastShardArrivalNanos = new long[shardCount];
        lastMemberArrivalNanos = new long[memberCount];
    }

    public int getShardCount() {
        return shards.size();
    }

    public int getMemberCount() {
        return members.size();
    }

    public synchronized void recordReceipt(
            int shard, int member, boolean isFlood, int entryLength, long plannedNanos, long arrivedNanos) {
        boolean hasArrivedInPeriod = arrivedNanos >= 0 && arrivedNanos < durationNanos;
        long latencyMicros = Math.max(0, arrivedNanos - plannedNanos) / 1000;
        arrivedBytes[shard] += hasArrivedInPeriod ? entryLength : 0;
        if (isFlood) {
            record(flood, plannedNanos >= 0, latencyMicros, hasArrivedInPeriod);
            return;
        }
        record(shards.get(shard), plannedNanos >= 0, latencyMicros, hasArrivedInPeriod);
        record(members.get(member), plannedNanos >= 0, latencyMicros, hasArrivedInPeriod);
        if (plannedNanos >= 0) {
            getSecond(plannedNanos).recordLatency(latencyMicros);
        }
        if (hasArrivedInPeriod) {
            getSecond(arrivedNanos).recordArrival();
        }
        recordGaps(shard, member, plannedNanos, arrivedNanos);
        lastShardArrivalNanos[shard] = Math.max(lastShardArrivalNanos[shard], arrivedNanos);
        lastMemberArrivalNanos[member] = Math.max(lastMemberArrivalNanos[member], arrivedNanos);
    }

    public synchronized void recordError(int shard, int member, boolean isFlood, long plannedNanos, long failedNanos) {
        if (plannedNanos < 0) {
            return;
        }
        long micros = Math.max(0, failedNanos - plannedNanos) / 1000;
        if (isFlood) {
            flood.recordError(micros);
            return;
        }
        shards.get(shard).recordError(micros);
        members.get(member).recordError(micros);
        getSecond(plannedNanos).recordError(micros);
        recordGaps(shard, member, plannedNanos, failedNanos);
    }

    public synchronized Encoded encode() {
        return new Encoded(
                encodeAll(shards),
                encodeAll(members),
                encodeAll(seconds),
                flood.encode(),
                Arrays.stream(arrivedBytes).boxed().toList());
    }

    synchronized void add(Encoded other) {
        FormatException.checkRange("shard count", other.shards().size(), shards.size(), shards.size());
        FormatException.checkRange("member count", other.members().size(), members.size(), members.size());
        while (seconds.size() < other.seconds().size()) {
            seconds.add(new Tally());
        }
        addAll(shards, other.shards());
        addAll(members, other.members());
        addAll(seconds, other.seconds());
        Arrays.setAll(
                arrivedBytes,
                shard -> arrivedBytes[shard] + other.arrivedBytes().get(shard));
        flood.add(Tally.decode(other.flood()));
    }

    private static void record(Tally tally, boolean isPlannedInPeriod, long latencyMicros, boolean hasArrivedInPeriod) {
        if (isPlannedInPeriod) {
            tally.recordLatency(latencyMicros);
        }
        if (hasArrivedInPeriod) {
            tally.recordArrival();
        }
    }

    private void recordGaps(int shard, int member, long plannedNanos, long endNanos) {
        shards.get(shard).recordGap((endNanos - Math.max(plannedNanos, lastShardArrivalNanos[shard])) / 1000);
        members.get(member).recordGap((endNanos - Math.max(plannedNanos, lastMemberArrivalNanos[member])) / 1000);
    }

    private Tally getSecond(long nanos) {
        int index = (int) (nanos / SECOND_NANOS);
        while (seconds.size() <= index) {
            seconds.add(new Tally());
        }
        return seconds.get(index);
    }

    private static List<Tally.Encoded> encodeAll(List<Tally> tallies) {
        return tallies.stream().map(Tally::encode).toList();
    }

    private static void addAll(List<Tally> tallies, List<Tally.Encoded> others) {
        for (int index = 0; index < others.size(); index++) {
            tallies.get(index).add(Tally.decode(others.get(index)));
        }
    }
}

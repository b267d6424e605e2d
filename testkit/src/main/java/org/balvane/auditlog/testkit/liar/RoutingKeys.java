package org.balvane.auditlog.testkit.liar;

import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;

/** Finds keys for generated entries. */
public final class RoutingKeys {
    private RoutingKeys() {}

    /** Returns a key that routes to {@code shard}. */
    public static Bytes findKey(int shard, int shardCount) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> Bytes.fromUtf8(Integer.toString(i)))
                .filter(key -> Entry.computeShard(key, shardCount) == shard)
                .findFirst()
                .orElseThrow();
    }
}

package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LookupTest extends ClientTestBase {
    /** Covers the second of three blocks with entries. */
    private static final KeyQuery QUERY =
            new KeyQuery(Bytes.fromUtf8("key"), 3 * MockShard.MILLIS_PER_BLOCK, 4 * MockShard.MILLIS_PER_BLOCK);

    private final List<Long> found = new ArrayList<>();

    @BeforeEach
    void fillLog() {
        shard.addEntries(OTHER_PRODUCER, createEntries("a", "b"));
        shard.addEntries(
                OTHER_PRODUCER,
                List.of(createEntry("c"), new Entry(Bytes.fromUtf8("other"), Bytes.fromUtf8("d")), createEntry("e")));
        shard.addEntries(OTHER_PRODUCER, createEntries("f"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 5, 6})
    void aFalseMatchCostsOnlyAFailover(long falseIndex) throws Exception {
        setLie(
                0,
                Response.KeyMatches.class,
                honest -> new Response.KeyMatches(honest.startIndex(), List.of(falseIndex), honest.nextIndex()));

        client.openLookup(QUERY).searchIndex(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
    }

    @Test
    void aSearchThatMakesNoProgressCostsOnlyAFailover() throws Exception {
        setLie(0, Response.KeyMatches.class, _ -> new Response.KeyMatches(0, List.of(), 0));

        client.openLookup(QUERY).searchIndex(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3, 6, 99})
    void aScanIsCompleteWhereverANodeClaimsThatTheRangeStarts(long falseStart) throws Exception {
        setLie(
                0,
                Response.KeyMatches.class,
                honest -> new Response.KeyMatches(falseStart, List.of(), honest.nextIndex()));

        client.openLookup(QUERY).scanRange(this::collectIndexes);

        assertThat(found).containsExactly(2L, 4L);
    }

    private void collectIndexes(List<LogEntry> entries) {
        entries.forEach(entry -> found.add(entry.getIndex()));
    }
}

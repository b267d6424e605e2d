package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.Test;

/** Every call ends. */
final class CompletionTest extends ClientTestBase {
    @Test
    void closeFailsPendingQueries() throws Exception {
        for (int member = 0; member < MockShard.MEMBER_COUNT; member++) {
            shard.lies.put(member, _ -> null);
        }
        List<CompletableFuture<?>> queries = List.of(client.lockFreeStream().fetchState(0), client.fetchStatus(0));

        client.close();

        assertThat(queries).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(client.fetchStatus(0)).isCompletedExceptionally();
    }

    @Test
    void callbackReadsTheSequenceWhileAnAppendWaitsForTheBuffer() throws Exception {
        shard.receiptDelayMillis = 100;
        ProducerStream stream = shard.openClient(ClientOptions.DEFAULT.withMaxBufferedBytes(1 << 20))
                .lockFreeStream();
        Producer producer = stream.openProducer(0, stream.fetchState(0).get());
        Entry entry = createEntry("x".repeat(200_000));
        List<CompletableFuture<Long>> sequences = new ArrayList<>();
        for (int sequence = 0; sequence < 8; sequence++) {
            sequences.add(producer.append(sequence, entry).thenApply(_ -> producer.getNextSequence()));
        }
        assertThat(sequences.getLast().get()).isEqualTo(8);
    }

    @Test
    void conflictWithAPrunedEntryNeedsMoreThanOneNode() throws Exception {
        ProducerStream stream = client.lockFreeStream();
        ProducerState start = stream.fetchState(0).get();
        setLie(0, Response.Receipts.class, _ -> new Response.PrunedConflict(0));
        try (Producer producer = stream.openProducer(0, start)) {
            assertThat(producer.append(0, createEntry("a")).get().getIndex()).isZero();
        }

        for (int member = 0; member < MockShard.MEMBER_COUNT; member++) {
            setLie(member, Response.Conflict.class, _ -> new Response.PrunedConflict(0));
        }
        assertThatThrownBy(stream.openProducer(0, start).append(0, createEntry("b"))::get)
                .cause()
                .hasFieldOrPropertyWithValue("reason", AppendException.Reason.CONFLICT);
    }
}

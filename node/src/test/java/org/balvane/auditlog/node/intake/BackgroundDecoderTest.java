package org.balvane.auditlog.node.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.tls.Identity;
import org.junit.jupiter.api.Test;

class BackgroundDecoderTest {
    private static final TaggedCodec<Bytes> CODEC = new TaggedCodec<Bytes>("test message")
            .register(0, Bytes.class, decoder -> decoder.readBytes("body", Integer.MAX_VALUE));
    private static final int LONG_LENGTH = BackgroundDecoder.MAX_INLINE_LENGTH;

    private final Queue<Runnable> decodingTasks = new ArrayDeque<>();
    private final List<Integer> deliveredSenders = new ArrayList<>();
    private final Counters counters = new Counters();
    private final BackgroundDecoder decoder =
            new BackgroundDecoder(Runnable::run, decodingTasks::add, _ -> Runnable::run, counters);

    @Test
    void sendersOfLongMessagesTakeTurnsAndShortMessagesDoNotWait() {
        List.of(1, 1, 1, 2).forEach(sender -> submitMessage(sender, encodeMessage(LONG_LENGTH)));
        submitMessage(3, encodeMessage(10));
        assertThat(deliveredSenders).containsExactly(3);

        runDecodingTasks();

        assertThat(deliveredSenders).containsExactly(3, 1, 2, 1, 1);
    }

    @Test
    void fullQueueDropsOnlyItsSendersMessages() {
        List.of(1, 1, 2).forEach(sender -> submitMessage(sender, encodeMessage(BackgroundDecoder.MAX_QUEUED_BYTES)));

        runDecodingTasks();

        assertThat(deliveredSenders).containsExactly(1, 2);
        assertThat(counters.get(Counters.Counter.FILTERED_MESSAGES)).isOne();
    }

    @Test
    void malformedMessageIsCountedAndDoesNotBlockTheNext() {
        submitMessage(1, Bytes.wrap(new byte[LONG_LENGTH + 1]));
        submitMessage(1, encodeMessage(LONG_LENGTH));

        runDecodingTasks();

        assertThat(deliveredSenders).containsExactly(1);
        assertThat(counters.get(Counters.Counter.MALFORMED_MESSAGES)).isOne();
    }

    private static Bytes encodeMessage(int bodyLength) {
        return CODEC.encode(Bytes.wrap(new byte[bodyLength]));
    }

    private void submitMessage(int sender, Bytes encoded) {
        decoder.decode(new Identity.Node(sender, 0), encoded, CODEC, _ -> deliveredSenders.add(sender));
    }

    private void runDecodingTasks() {
        while (!decodingTasks.isEmpty()) {
            decodingTasks.remove().run();
        }
    }
}

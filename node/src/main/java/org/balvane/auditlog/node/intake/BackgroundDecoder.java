package org.balvane.auditlog.node.intake;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.tls.Identity;

/**
 * Decodes long messages on another thread. Each sender has one message in the executor at a time, so senders take turns.
 * Confined to the event loop.
 */
public final class BackgroundDecoder {
    /** Decoding this many bytes takes at most a few milliseconds, whatever they hold. */
    static final int MAX_INLINE_LENGTH = TaggedCodec.SHORT_MESSAGE_BYTES;

    /** A sender with this many undecoded bytes loses its further long messages. */
    static final int MAX_QUEUED_BYTES = 4 << 20;

    private final Executor eventLoop;
    private final Executor decodingExecutor;
    private final Function<Identity, Executor> getAccount;
    private final Counters counters;
    private final Map<Identity, Queue<Task<?>>> tasksBySender = new HashMap<>();

    private record Task<T extends Encodable>(Bytes encoded, TaggedCodec<T> codec, Consumer<T> handler) {}

    /** @param getAccount yields the executor that charges a task on the event loop to a sender */
    public BackgroundDecoder(
            Executor eventLoop, Executor decodingExecutor, Function<Identity, Executor> getAccount, Counters counters) {
        this.eventLoop = eventLoop;
        this.decodingExecutor = decodingExecutor;
        this.getAccount = getAccount;
        this.counters = counters;
    }

    /**
     * Passes the decoded message to {@code handler} on the event loop: a short one at once, and a long one later.
     *
     * @throws FormatException if a short message is malformed; a long one is only counted
     */
    public <T extends Encodable> void decode(
            Identity sender, Bytes encoded, TaggedCodec<T> codec, Consumer<T> handler) {
        if (encoded.length() <= MAX_INLINE_LENGTH) {
            handler.accept(codec.decode(encoded));
            return;
        }

        Queue<Task<?>> tasks = tasksBySender.computeIfAbsent(sender, _ -> new ArrayDeque<>());
        if (tasks.stream().mapToLong(task -> task.encoded().length()).sum() >= MAX_QUEUED_BYTES) {
            counters.add(Counters.Counter.FILTERED_MESSAGES, 1);
            return;
        }
        tasks.add(new Task<>(encoded, codec, handler));
        if (tasks.size() == 1) {
            startFirstTask(tasks, getAccount.apply(sender));
        }
    }

    private void startFirstTask(Queue<Task<?>> tasks, Executor account) {
        Task<?> task = tasks.element();
        decodingExecutor.execute(() -> {
            Runnable delivery = createDelivery(task);
            eventLoop.execute(() -> account.execute(() -> {
                tasks.remove();
                if (!tasks.isEmpty()) {
                    startFirstTask(tasks, account);
                }
                delivery.run();
            }));
        });
    }

    private <T extends Encodable> Runnable createDelivery(Task<T> task) {
        try {
            T message = task.codec().decode(task.encoded());
            return () -> task.handler().accept(message);
        } catch (FormatException _) {
            return () -> counters.add(Counters.Counter.MALFORMED_MESSAGES, 1);
        }
    }
}

package org.balvane.auditlog.node.service;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks for sessions on an executor that consensus uses too, a few at a time, so that clients cannot fill it.
 * Sessions bound the tasks that they have outstanding, and members and auditors take turns. Confined to the event loop.
 */
final class WorkQueue {
    private static final Logger LOG = LoggerFactory.getLogger(WorkQueue.class);

    private final EventLoop loop;
    private final Executor executor;
    private final int maxRunningCount;
    private final SequencedMap<Object, Deque<Runnable>> waiting = new LinkedHashMap<>();
    private int runningCount;

    WorkQueue(EventLoop loop, Executor executor, int maxRunningCount) {
        this.loop = loop;
        this.executor = executor;
        this.maxRunningCount = maxRunningCount;
    }

    /** Runs {@code task} and then, on the event loop, one of the callbacks. Nothing more runs once {@code session} closes. */
    <T> void submit(
            ClientSession session, Supplier<T> task, Consumer<T> onResult, Consumer<Response.Refusal> onRefusal) {
        waiting.computeIfAbsent(session.getPeer().getLimitKey(), _ -> new ArrayDeque<>())
                .addLast(() -> {
                    if (session.isOpen()) {
                        runningCount++;
                        executor.execute(() -> {
                            Runnable callback = runTask(task, onResult, onRefusal);
                            loop.execute(() -> finishTask(session, callback));
                        });
                    }
                });
        startTasks();
    }

    private static <T> Runnable runTask(Supplier<T> task, Consumer<T> onResult, Consumer<Response.Refusal> onRefusal) {
        try {
            T result = task.get();
            return () -> onResult.accept(result);
        } catch (RefusalException e) {
            return () -> onRefusal.accept(e.toRefusal());
        } catch (HistoryUnavailableException e) {
            return () -> onRefusal.accept(new Response.Refusal(
                    switch (e.getReason()) {
                        case PRUNED -> RefusalReason.PRUNED;
                        case UNAVAILABLE -> RefusalReason.UNAVAILABLE;
                        case NOT_COMMITTED, GAP, DAMAGED -> RefusalReason.HISTORY_MISSING;
                    },
                    String.valueOf(e.getMessage())));
        } catch (RuntimeException e) {
            LOG.error("A client's request failed", e);
            return () -> onRefusal.accept(new Response.Refusal(RefusalReason.UNAVAILABLE, "internal error"));
        }
    }

    private void finishTask(ClientSession session, Runnable callback) {
        runningCount--;
        try {
            if (session.isOpen()) {
                callback.run();
            }
        } finally {
            startTasks();
        }
    }

    private void startTasks() {
        while (runningCount < maxRunningCount && !waiting.isEmpty()) {
            Map.Entry<Object, Deque<Runnable>> next = waiting.pollFirstEntry();
            Runnable task = next.getValue().removeFirst();
            if (!next.getValue().isEmpty()) {
                waiting.put(next.getKey(), next.getValue());
            }
            task.run();
        }
    }
}

package org.balvane.auditlog.client;

import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reuses objects that are costly to create and not thread-safe. Unlike a thread-local, it suits virtual threads. */
public final class ObjectPool<T> {
    private static final int STRIPE_COUNT = 32;

    /** A thread uses one stack, so that its object stays in its processor's cache and few threads contend. */
    private final List<Deque<T>> stripes = Stream.<Deque<T>>generate(ConcurrentLinkedDeque::new)
            .limit(STRIPE_COUNT)
            .toList();

    private final Supplier<T> factory;

    public ObjectPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Lends an object to {@code action}, which must not block. The object is discarded if the action throws. */
    public <R extends @Nullable Object> R apply(Function<T, R> action) {
        Deque<T> idle = stripes.get((int) (Thread.currentThread().threadId() % STRIPE_COUNT));
        T instance = Objects.requireNonNullElseGet(idle.poll(), factory);
        R result = action.apply(instance);
        idle.push(instance);
        return result;
    }
}

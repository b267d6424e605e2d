package org.balvane.auditlog.client;

import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reuses objects that are costly to create and not thread-safe. Unlike a thread-local, it suits virtual threads. */
public final class ObjectPool<T> {
    /** A stack, so that the objects in use stay in the processor's cache. */
    private final Deque<T> idle = new ConcurrentLinkedDeque<>();

    private final Supplier<T> factory;

    public ObjectPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Lends an object to {@code action}, which must not block. The object is discarded if the action throws. */
    public <R extends @Nullable Object> R apply(Function<T, R> action) {
        T instance = Objects.requireNonNullElseGet(idle.poll(), factory);
        R result = action.apply(instance);
        idle.push(instance);
        return result;
    }
}

package org.balvane.auditlog.client;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reuses objects that are costly to create and not thread-safe. Unlike a thread-local, it suits virtual threads. */
public final class ObjectPool<T> {
    private final Queue<T> idle = new ConcurrentLinkedQueue<>();
    private final Supplier<T> factory;

    public ObjectPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Lends an object to {@code action}, which must not block. The object is discarded if the action throws. */
    public <R extends @Nullable Object> R apply(Function<T, R> action) {
        T instance = Objects.requireNonNullElseGet(idle.poll(), factory);
        R result = action.apply(instance);
        idle.add(instance);
        return result;
    }
}

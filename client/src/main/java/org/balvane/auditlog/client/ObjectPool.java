package org.balvane.auditlog.client;

import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reuses objects that are costly to create and not thread-safe. Unlike a thread-local, it suits virtual threads. */
public final class ObjectPool<T> {
    private static final int STRIPE_COUNT = 32;
    private static final int SLOT_STRIDE = 32;

    /** A thread uses one stack, so that its object stays in its processor's cache and few threads contend. */
    private final List<Deque<T>> stripes = Stream.<Deque<T>>generate(ConcurrentLinkedDeque::new)
            .limit(STRIPE_COUNT)
            .toList();

    /** The top of each stack, a cache line apart. Taking it costs one atomic operation and no allocation. */
    private final AtomicReferenceArray<@Nullable T> tops = new AtomicReferenceArray<>(STRIPE_COUNT * SLOT_STRIDE);

    private final Supplier<T> factory;

    public ObjectPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Lends an object to {@code action}, which must not block. If the action throws, the object is discarded and, if possible, closed. */
    public <R extends @Nullable Object> R apply(Function<T, R> action) {
        int stripe = (int) (Thread.currentThread().threadId() % STRIPE_COUNT);
        T instance = tops.getAndSet(stripe * SLOT_STRIDE, null);
        if (instance == null) {
            instance = Objects.requireNonNullElseGet(stripes.get(stripe).poll(), factory);
        }
        R result;
        try {
            result = action.apply(instance);
        } catch (RuntimeException e) {
            if (instance instanceof AutoCloseable resource) {
                try {
                    resource.close();
                } catch (Exception closeFailure) {
                    e.addSuppressed(closeFailure);
                }
            }
            throw e;
        }
        T displaced = tops.getAndSet(stripe * SLOT_STRIDE, instance);
        if (displaced != null) {
            stripes.get(stripe).push(displaced);
        }
        return result;
    }
}

package org.balvane.auditlog.audit;

import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Ordered parallel mapping with bounded look-ahead. */
public final class Parallel {
    private Parallel() {}

    /** Twice as many tasks as cores are open, so that one long task does not idle the others. */
    public static <T, R> Stream<R> mapInOrder(Stream<T> inputs, Function<T, R> function) {
        return mapInOrder(inputs, Integer.MAX_VALUE, function);
    }

    static <T, R> Stream<R> mapInOrder(Stream<T> inputs, int maxTaskCount, Function<T, R> function) {
        return inputs.gather(Gatherers.mapConcurrent(
                Math.min(maxTaskCount, 2 * Runtime.getRuntime().availableProcessors()), function));
    }
}

package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class ObjectPoolTest {
    @Test
    void discardedObjectIsClosed() {
        AtomicBoolean isClosed = new AtomicBoolean();
        ObjectPool<AutoCloseable> pool = new ObjectPool<>(() -> () -> isClosed.set(true));

        assertThatThrownBy(() -> pool.apply(_ -> {
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);

        assertThat(isClosed).isTrue();
    }
}

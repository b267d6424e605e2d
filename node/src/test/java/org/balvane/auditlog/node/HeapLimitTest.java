package org.balvane.auditlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import org.balvane.auditlog.format.ExpectedFailure;
import org.junit.jupiter.api.Test;

final class HeapLimitTest {
    private static final int PEER_COUNT = 44;

    /** The -Xmx of conf/node.jvm.options. */
    private static final long HEAP_BYTES = 1L << 30;

    /** A lower bound: it leaves out the queues of consensus and storage. */
    @Test
    @ExpectedFailure(message = "(?s).*sum of the queue limits.*")
    void queueLimitsOf45MembersFitTheHeap() throws ReflectiveOperationException {
        long sharedBytes = readLimit("transport.Server", "OWN_REASSEMBLY_BYTES")
                + readLimit("node.service.AppendBudget", "OWN_MEMBER_BYTES")
                + readLimit("node.service.ResponseBudget", "MAX_BYTES")
                + readLimit("transport.mesh.TrafficPolicy", "TOTAL_CHUNK_QUEUE_BYTES");
        long bytesPerPeer = readLimit("transport.Server", "FOREIGN_REASSEMBLY_BYTES")
                + readLimit("node.service.AppendBudget", "OTHER_MEMBER_BYTES")
                + readLimit("node.intake.BackgroundDecoder", "MAX_QUEUED_BYTES")
                + readLimit("transport.mesh.Peer", "MAX_DEFERRED_BYTES")
                + readLimit("transport.mesh.TrafficPolicy", "CONTROL_QUEUE_BYTES");

        assertThat(sharedBytes + PEER_COUNT * bytesPerPeer)
                .as("sum of the queue limits")
                .isLessThanOrEqualTo(HEAP_BYTES);
    }

    private static long readLimit(String className, String fieldName) throws ReflectiveOperationException {
        Field field = Class.forName("org.balvane.auditlog." + className).getDeclaredField(fieldName);
        field.setAccessible(true);
        return field.getLong(null);
    }
}

package org.balvane.auditlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.datagram.PeerLimits;
import org.balvane.auditlog.transport.mesh.TrafficClass;
import org.balvane.auditlog.transport.mesh.TrafficPolicy;
import org.junit.jupiter.api.Test;

final class HeapLimitTest {
    private static final int PEER_COUNT = 44;

    /** Both ends of an idle connection were measured at 9 KiB together. The rest is for its open requests. */
    private static final long CONNECTION_BYTES = 12 << 10;

    @Test
    void queueLimitsOf45MembersFitTheHeap() throws Exception {
        long windowBytes = readLimit("consensus.congestion.DeliveryWindow", "MAX_BYTES");
        long escalationBytes = readLimit("consensus.mempool.Forwarder", "OTHER_MEMBER_BYTES");
        long foreignOwnerCount = PEER_COUNT + readLimit("format.Configuration", "MAX_AUDITOR_COUNT");
        long connectionCount = readLimit("transport.Server", "MAX_HANDSHAKE_COUNT")
                + readLimit("transport.Server", "MAX_OWN_CLIENT_COUNT")
                + foreignOwnerCount * readLimit("transport.Server", "MIN_FOREIGN_CLIENT_COUNT");
        long sharedBytes = readLimit("transport.Server", "OWN_REASSEMBLY_BYTES")
                + readLimit("transport.Server", "TOTAL_FOREIGN_REASSEMBLY_BYTES")
                + readLimit("transport.Endpoint", "NODE_REASSEMBLY_BYTES")
                + readLimit("node.service.AppendBudget", "OWN_MEMBER_BYTES")
                + readLimit("node.service.AppendBudget", "SHARED_BYTES")
                + readLimit("node.service.ResponseBudget", "MAX_BYTES")
                + readLimit("node.service.PageServer", "BUDGET_BYTES")
                // Forwards, and replies with snapshots, payloads or history.
                + readLimit("transport.mesh.Mesh", "MAX_EXCESS_BULK_BYTES")
                // The snapshot or history reply that is being encoded, and the history reply that is being imported.
                + 3L * Connection.MAX_MESSAGE_BYTES
                + readLimit("storage.RecentBlocks", "MAX_BYTES")
                + Limits.MAX_PAYLOAD_BYTES
                + connectionCount * CONNECTION_BYTES
                // The one configuration or proof that each owner may be submitting.
                + (foreignOwnerCount + 1) * Connection.MAX_REQUEST_BYTES
                + 2 * readLimit("consensus.mempool.BundlePool", "SHARED_BYTES")
                + readLimit("consensus.dissemination.BlockReceiver", "MAX_PROPOSED_BYTES")
                + readLimit("consensus.sync.MemoryBudget", "MAX_RANGE_BYTES")
                // The fetched blocks, and the bundles that a home node holds for its own member and for the others.
                + 3 * windowBytes;
        long bytesPerPeer = readLimit("node.service.AppendBudget", "RESERVED_MEMBER_BYTES")
                + readLimit("node.intake.BackgroundDecoder", "MAX_QUEUED_BYTES")
                + readLimit("transport.mesh.Peer", "MAX_DEFERRED_BYTES")
                + TrafficPolicy.getMaxQueuedBytes(TrafficClass.CONTROL, PEER_COUNT)
                + TrafficPolicy.getMaxQueuedBytes(TrafficClass.BULK, PEER_COUNT)
                + PeerLimits.compute(PEER_COUNT, 1).reliableWindowBytes()
                + readLimit("consensus.mempool.Forwarder", "RESERVED_MEMBER_BYTES")
                // A peer's escalations and relayed chunks, and its blocks that overtake an election.
                + 2 * escalationBytes
                + readLimit("consensus.congestion.DeliveryWindow", "MIN_BYTES");

        assertThat(sharedBytes + PEER_COUNT * bytesPerPeer)
                .as("sum of the queue limits")
                .isLessThanOrEqualTo(readSizeOption("Xmx") - readSizeOption("Xmn"));
    }

    private static long readSizeOption(String name) throws Exception {
        Matcher option = Pattern.compile("(?m)^-" + name + "([0-9]+)([mg])$")
                .matcher(Files.readString(Path.of("../conf/node.jvm.options")));
        assertThat(option.find()).as(name).isTrue();
        return Long.parseLong(option.group(1)) << (option.group(2).equals("m") ? 20 : 30);
    }

    private static long readLimit(String className, String fieldName) throws ReflectiveOperationException {
        Field field = Class.forName("org.balvane.auditlog." + className).getDeclaredField(fieldName);
        field.setAccessible(true);
        return field.getLong(null);
    }
}

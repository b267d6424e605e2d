package org.balvane.auditlog.node.history;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.transport.mesh.Mesh;
import org.balvane.auditlog.transport.mesh.TrafficClass;

/** The connections to the other nodes of the shard. Any thread may call it, and a message may be lost. */
public interface HistoryNetwork {
    CompletableFuture<MemberSet> getConnectedPeers();

    void send(int member, Bytes message);

    /** Returns no peer if the event loop does not answer. */
    default MemberSet awaitConnectedPeers() throws InterruptedException {
        try {
            return getConnectedPeers().get(HistoryClient.MIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            return MemberSet.EMPTY;
        }
    }

    /** Uses {@code channel} of {@code mesh}, and drops a message rather than lengthen a long queue. */
    static HistoryNetwork create(Mesh mesh, int channel, Executor eventLoop) {
        return new HistoryNetwork() {
            @Override
            public CompletableFuture<MemberSet> getConnectedPeers() {
                return CompletableFuture.supplyAsync(mesh::getConnectedPeers, eventLoop);
            }

            @Override
            public void send(int member, Bytes message) {
                eventLoop.execute(() -> {
                    if (mesh.isWritable(member)) {
                        mesh.send(MemberSet.of(member), TrafficClass.BULK, channel, message);
                    }
                });
            }
        };
    }
}

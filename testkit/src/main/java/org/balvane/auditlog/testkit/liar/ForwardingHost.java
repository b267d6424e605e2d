package org.balvane.auditlog.testkit.liar;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.PacketCounts;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.format.Bytes;

/** Forwards everything but {@link #send} to another host. */
public abstract class ForwardingHost implements ReplicaHost {
    protected final ReplicaHost host;

    protected ForwardingHost(ReplicaHost host) {
        this.host = host;
    }

    @Override
    public long getTimeMillis() {
        return host.getTimeMillis();
    }

    @Override
    public long getWallClockMillis() {
        return host.getWallClockMillis();
    }

    @Override
    public Bytes generateSecret() {
        return host.generateSecret();
    }

    @Override
    public void schedule(long delayMillis, Runnable callback) {
        host.schedule(delayMillis, callback);
    }

    @Override
    public <T> void compute(Supplier<T> task, Consumer<T> callback) {
        host.compute(task, callback);
    }

    @Override
    public PacketCounts getPacketCounts(int member) {
        return host.getPacketCounts(member);
    }
}

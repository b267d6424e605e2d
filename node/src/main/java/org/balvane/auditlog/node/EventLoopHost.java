package org.balvane.auditlog.node;

import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.PacketCounts;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.node.intake.MessageFilter;
import org.balvane.auditlog.transport.datagram.PathMonitor;
import org.balvane.auditlog.transport.mesh.Mesh;
import org.balvane.auditlog.transport.mesh.TrafficClass;

/**
 * The real clock, network and processors of one replica. Every call into the replica goes through {@link #runGuarded}:
 * after an exception the replica's state is unknown, so the host deactivates and the replica can no longer act.
 */
final class EventLoopHost implements ReplicaHost, Executor {
    static final int CHANNEL = 0;

    private final EventLoop eventLoop;
    private final Executor computeExecutor;
    private final Mesh mesh;
    private final MessageFilter filter;
    private final Consumer<Throwable> onFailure;
    private final int timerScale;
    private final long startNanos = System.nanoTime();
    private volatile boolean isActive = true;

    EventLoopHost(NodeThreads threads, Mesh mesh, MessageFilter filter, int timerScale, Consumer<Throwable> onFailure) {
        this.timerScale = timerScale;
        this.eventLoop = threads.getEventLoop();
        this.computeExecutor = threads.getComputeExecutor();
        this.mesh = mesh;
        this.filter = filter;
        this.onFailure = onFailure;
    }

    @Override
    public long getTimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / timerScale;
    }

    @Override
    public Bytes generateSecret() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return Bytes.wrap(secret);
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void send(MemberSet recipients, Message message) {
        TrafficClass trafficClass = switch (message.getDelivery()) {
            case CONTROL -> TrafficClass.CONTROL;
            case BULK -> TrafficClass.BULK;
            case VOTE -> TrafficClass.VOTE;
            case PROBE -> TrafficClass.PROBE;
            case CHUNK -> TrafficClass.CHUNK;
            case FORWARD -> TrafficClass.FORWARD;
        };
        if (isActive) {
            filter.recordSentMessage(recipients, message);
            mesh.send(recipients, trafficClass, CHANNEL, Message.CODEC.encode(message));
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // runGuarded reports failures.
    public void schedule(long delayMillis, Runnable callback) {
        eventLoop.schedule(() -> runGuarded(callback), delayMillis * timerScale, TimeUnit.MILLISECONDS);
    }

    @Override
    public <T> void compute(Supplier<T> task, Consumer<T> callback) {
        computeExecutor.execute(() -> runGuarded(() -> {
            T result = task.get();
            if (eventLoop.inEventLoop()) {
                callback.accept(result);
            } else {
                execute(() -> callback.accept(result));
            }
        }));
    }

    /** Runs {@code task} later on the replica's thread, unless the host is inactive by then. */
    @Override
    public void execute(Runnable task) {
        if (isActive) {
            eventLoop.execute(() -> runGuarded(task));
        }
    }

    MessageFilter getFilter() {
        return filter;
    }

    void runGuarded(Runnable task) {
        if (isActive) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                fail(e);
            }
        }
    }

    /** Deactivates the host and reports {@code cause}, from any thread. */
    void fail(Throwable cause) {
        if (isActive) {
            deactivate();
            onFailure.accept(cause);
        }
    }

    void deactivate() {
        isActive = false;
    }

    boolean isActive() {
        return isActive;
    }

    @Override
    public PacketCounts getPacketCounts(int member) {
        PathMonitor path = mesh.findPath(member);
        return path == null
                ? PacketCounts.NONE
                : new PacketCounts(path.getReportedPacketCount(), path.getLostPacketCount());
    }
}

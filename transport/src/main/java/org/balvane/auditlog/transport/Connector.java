package org.balvane.auditlog.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Opens an endpoint's TCP connections, with a timeout that follows each address's round trip. TCP's own backoff would
 * delay an attempt long after a partition has healed, so an attempt fails early and its caller starts a new one. Its
 * socket stays open, to measure a round trip that exceeds the timeout. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connector {
    private static final int MIN_TIMEOUT_MILLIS = 1000;

    /** No handshake completes in time over a longer round trip. */
    private static final int MAX_TIMEOUT_MILLIS = 7000;

    private final EventLoop eventLoop;
    private final Function<InetSocketAddress, ChannelFuture> socketOpener;

    /** The timeouts above {@link #MIN_TIMEOUT_MILLIS}. One that expires is removed. */
    private final Map<InetSocketAddress, Integer> timeoutsMillis = new HashMap<>();

    /** At most one socket per address whose attempt has timed out. */
    private final Map<InetSocketAddress, Channel> measuringChannels = new HashMap<>();

    Connector(EventLoop eventLoop) {
        this(
                eventLoop,
                address -> new Bootstrap()
                        .group(eventLoop)
                        .channelFactory((ChannelFactory<Channel>) Sockets::createChannel)
                        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS + MIN_TIMEOUT_MILLIS)
                        .handler(new ChannelInboundHandlerAdapter())
                        .connect(address));
    }

    Connector(EventLoop eventLoop, Function<InetSocketAddress, ChannelFuture> socketOpener) {
        this.eventLoop = eventLoop;
        this.socketOpener = socketOpener;
    }

    /** Calls either {@code onConnected} or {@code onFailure}, once. */
    void connect(InetSocketAddress address, Consumer<Channel> onConnected, Consumer<Throwable> onFailure) {
        long startNanos = eventLoop.ticker().nanoTime();
        int timeoutMillis = getTimeoutMillis(address);
        ChannelFuture attempt = socketOpener.apply(address);
        Channel channel = attempt.channel();
        AtomicBoolean isReported = new AtomicBoolean();
        Future<?> timer = eventLoop.schedule(
                () -> {
                    isReported.set(true);
                    // A measurement that ended during this attempt stays.
                    timeoutsMillis.remove(address, timeoutMillis);
                    if (measuringChannels.putIfAbsent(address, channel) != null) {
                        channel.close();
                    }
                    onFailure.accept(new ConnectTimeoutException(
                            "connection timed out after " + timeoutMillis + " ms: " + address));
                },
                timeoutMillis,
                TimeUnit.MILLISECONDS);
        attempt.addListener(_ -> {
            timer.cancel(false);
            if (attempt.isSuccess()) {
                recordRoundTrip(
                        address,
                        TimeUnit.NANOSECONDS.toMillis(eventLoop.ticker().nanoTime() - startNanos));
            }
            if (isReported.get()) {
                measuringChannels.remove(address, channel);
                channel.close();
            } else if (attempt.isSuccess()) {
                Sockets.setAcknowledgementTimeout(channel, 2 * getTimeoutMillis(address));
                onConnected.accept(channel);
            } else {
                onFailure.accept(attempt.cause());
            }
        });
    }

    void close() {
        List.copyOf(measuringChannels.values()).forEach(Channel::close);
    }

    private int getTimeoutMillis(InetSocketAddress address) {
        return timeoutsMillis.getOrDefault(address, MIN_TIMEOUT_MILLIS);
    }

    private void recordRoundTrip(InetSocketAddress address, long roundTripMillis) {
        if (2 * roundTripMillis > MIN_TIMEOUT_MILLIS) {
            timeoutsMillis.put(address, (int) Math.min(2 * roundTripMillis, MAX_TIMEOUT_MILLIS));
        } else {
            timeoutsMillis.remove(address);
        }
        // An older socket that connected now would measure the outage that has ended.
        Channel older = measuringChannels.remove(address);
        if (older != null) {
            older.close();
        }
    }
}

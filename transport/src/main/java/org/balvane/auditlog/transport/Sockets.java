package org.balvane.auditlog.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Event loops, channels and socket options: epoll on Linux, NIO elsewhere. */
public final class Sockets {
    private static final Logger LOGGER = LoggerFactory.getLogger(Sockets.class);
    private static final int CONGESTION_NAME_LENGTH = 16;
    private static final RawUnixChannelOption TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, CONGESTION_NAME_LENGTH);
    private static final AtomicBoolean IS_BBR_PROBLEM_LOGGED = new AtomicBoolean();

    /** Bounds the unsent bytes in the kernel, so that a backlog forms in the connection's queue, where it is visible. */
    private static final long MAX_UNSENT_BYTES = 256 * 1024;

    private Sockets() {}

    /** Creates daemon event loop threads. The caller shuts the group down after it has closed its endpoints. */
    public static EventLoopGroup createEventLoops(String threadName, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(threadName, true), createHandlerFactory());
    }

    /** Creates one such thread, which polls its sockets at most once per {@code pollIntervalNanos}. */
    public static EventLoopGroup createCoalescingEventLoop(String threadName, long pollIntervalNanos) {
        return new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory(threadName, true),
                executor -> new CoalescingIoHandler(createHandlerFactory().newHandler(executor), pollIntervalNanos));
    }

    /** Returns why this process cannot select BBR congestion control, or null if it can. */
    public static @Nullable String findBbrProblem() {
        Channel channel = createChannel();
        try {
            return selectBbr(channel);
        } finally {
            channel.unsafe().closeForcibly();
        }
    }

    /** Returns the first address of {@code host:port}, to listen on; blocks on DNS unless the host is an IP address. */
    public static InetSocketAddress resolveAddress(String address) throws UnknownHostException {
        return HostAddresses.resolveAll(address).getFirst();
    }

    public static Channel createChannel() {
        return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    }

    public static ServerChannel createServerChannel() {
        return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /** Returns false if {@code channel} has no such option, and throws if the kernel refuses {@code algorithm}. */
    public static boolean setCongestionControl(Channel channel, String algorithm) {
        ByteBuffer name =
                ByteBuffer.allocate(CONGESTION_NAME_LENGTH).put(0, algorithm.getBytes(StandardCharsets.US_ASCII));
        return channel.config().setOption(TCP_CONGESTION, name);
    }

    static void configureChannel(Channel channel) {
        ChannelConfig config = channel.config();
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
        // One read per turn of the event loop. Longer turns on a busy host overflow the datagram socket and delay
        // timers.
        config.setRecvByteBufAllocator(new FixedRecvByteBufAllocator(64 * 1024).maxMessagesPerRead(1));
        config.setWriteBufferWaterMark(new WriteBufferWaterMark(64 * 1024, 128 * 1024));
        String problem = selectBbr(channel);
        if (problem != null && !IS_BBR_PROBLEM_LOGGED.getAndSet(true)) {
            LOGGER.warn("{}", problem);
        }
    }

    /** Makes the kernel close the connection once data stays unacknowledged for {@code timeoutMillis}; 0 disables it. */
    static void setAcknowledgementTimeout(Channel channel, int timeoutMillis) {
        channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis);
    }

    private static IoHandlerFactory createHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    private static @Nullable String selectBbr(Channel channel) {
        String remedy =
                "; TCP throughput will collapse under packet loss. On Linux, run 'modprobe tcp_bbr' and add bbr to net.ipv4.tcp_allowed_congestion_control";
        try {
            return setCongestionControl(channel, "bbr") ? null : "BBR is unavailable without epoll" + remedy;
        } catch (ChannelException e) {
            return "BBR is unavailable (" + e.getMessage() + ")" + remedy;
        }
    }
}

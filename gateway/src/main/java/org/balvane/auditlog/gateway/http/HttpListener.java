package org.balvane.auditlog.gateway.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.ServerTls;
import org.balvane.auditlog.transport.CoalescingIoHandler;
import org.balvane.auditlog.transport.ConnectionSlots;
import org.jspecify.annotations.Nullable;

/** The HTTP/1.1 server. */
public final class HttpListener {
    private static final int MAX_THREAD_COUNT = 8;
    private static final int IDLE_TIMEOUT_SECONDS = 120;
    /** Under load, the requests of this time share a wake-up. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    /** An unfinished line keeps the whole buffer that it arrived in, outside the {@link MemoryBudget}. */
    private static final int MAX_READ_BYTES = 16 * 1024;

    private static final int MAX_READS_PER_POLL = 64;

    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

    private final MemoryBudget budget = new MemoryBudget();
    private final Channel server;
    private volatile boolean isDraining;

    public HttpListener(
            GatewaySettings.Http settings,
            @Nullable ServerTls tls,
            Callers callers,
            Router router,
            GatewayMetrics metrics)
            throws IOException, InterruptedException {
        InputProblemLog problems = new InputProblemLog(metrics);
        ConnectionSlots slots = new ConnectionSlots(settings.maxConnections());
        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setHeadersFactory(
                        new BoundedHeadersFactory(DefaultHttpHeadersFactory.headersFactory(), callers::hasKnownToken))
                .setTrailersFactory(new BoundedHeadersFactory(DefaultHttpHeadersFactory.trailersFactory(), _ -> false));
        // Netty's epoll transport unregisters a half-closed socket, and then fails the first write that has to wait.
        ChannelFuture bound = new ServerBootstrap()
                .group(new MultiThreadIoEventLoopGroup(
                        Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
                        new DefaultThreadFactory("http", true),
                        executor -> new CoalescingIoHandler(
                                NioIoHandler.newFactory().newHandler(executor), POLL_INTERVAL.toNanos())))
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(
                                        AdaptiveRecvByteBufAllocator.DEFAULT_MINIMUM,
                                        AdaptiveRecvByteBufAllocator.DEFAULT_INITIAL,
                                        MAX_READ_BYTES)
                                .maxMessagesPerRead(MAX_READS_PER_POLL))
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (!slots.tryAdd(channel)) {
                            return;
                        }
                        ChannelPipeline pipeline = channel.pipeline();
                        ConnectionHandler connection = new ConnectionHandler(
                                channel, slots, callers, router, budget, metrics, problems, () -> isDraining);
                        if (tls != null) {
                            pipeline.addLast(
                                    new TlsCloseDelay(connection),
                                    tls.getContext().newHandler(channel.alloc()));
                        }
                        // Only decoded messages restart the idle timeout, so it is also the deadline of a header.
                        pipeline.addLast(
                                new HttpServerCodec(decoderConfig),
                                new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS + settings.timeoutSeconds()),
                                connection);
                    }
                })
                .bind(new InetSocketAddress(settings.host(), settings.port()))
                .await();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + settings.host() + ":" + settings.port() + " (http): " + bound.cause(),
                    bound.cause());
        }
        server = bound.channel();
        metrics.addGauge("connections", "Open HTTP connections", slots::getCount);
        metrics.addGauge("request_bytes", "Memory reserved for requests in progress", budget::getUsedBytes);
    }

    /** Refuses new requests, and waits for the responses to those in progress. */
    public void drain() throws InterruptedException {
        isDraining = true;
        server.close().await();
        long deadline = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        while (budget.getUsedBytes() > 0 && deadline - System.nanoTime() > 0) {
            Thread.sleep(10);
        }
    }
}

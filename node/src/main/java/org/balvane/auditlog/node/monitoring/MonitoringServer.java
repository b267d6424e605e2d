package org.balvane.auditlog.node.monitoring;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.transport.ConnectionSlots;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code /metrics}, {@code /health} and {@code /ready} over HTTP, on threads apart from the replica's. */
public final class MonitoringServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MonitoringServer.class);
    private static final int MAX_THREAD_COUNT = 8;
    private static final int MAX_CONNECTION_COUNT = 64;

    /** From the acceptance to the end of the response. */
    private static final int CONNECTION_TIMEOUT_SECONDS = 15;

    private static final String TEXT = "text/plain; charset=utf-8";

    /** Both methods time out if the replica's thread is blocked. */
    public interface Source {
        Health readHealth() throws InterruptedException, ExecutionException, TimeoutException;

        MetricSnapshots readMetrics() throws InterruptedException, ExecutionException, TimeoutException;
    }

    private record Reply(int status, String contentType, String body) {}

    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("monitoring-io", true), NioIoHandler.newFactory());

    /** Its queue holds at most one request of each open connection. */
    private final ThreadPoolExecutor workers = new ThreadPoolExecutor(
            MAX_THREAD_COUNT,
            MAX_THREAD_COUNT,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("monitoring-", 0).daemon().factory());

    private final Source source;

    public MonitoringServer(InetSocketAddress address, Source source) throws IOException {
        this.source = source;
        workers.allowCoreThreadTimeOut(true);
        ConnectionSlots slots = new ConnectionSlots(MAX_CONNECTION_COUNT);
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (slots.tryAdd(channel)) {
                            Future<?> deadline = channel.eventLoop()
                                    .schedule(
                                            () -> {
                                                var _ = channel.close();
                                            },
                                            CONNECTION_TIMEOUT_SECONDS,
                                            TimeUnit.SECONDS);
                            var _ = channel.closeFuture().addListener(_ -> deadline.cancel(false));
                            channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler());
                        }
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + address + " (http_host, http_port): "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        workers.shutdownNow();
    }

    /** Answers the first request of a connection, and then closes it. */
    private final class RequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
        private boolean hasRequest;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            if (hasRequest) {
                return;
            }
            hasRequest = true;
            Channel channel = context.channel();
            if (request.decoderResult().isFailure()) {
                sendReply(channel, new Reply(HttpURLConnection.HTTP_BAD_REQUEST, TEXT, "invalid HTTP\n"));
                return;
            }
            String method = request.method().name();
            String path = URI.create(request.uri()).getPath();
            Runnable task = () -> {
                try {
                    sendReply(channel, createReply(method, Objects.requireNonNullElse(path, "")));
                } catch (IOException | RuntimeException e) {
                    exceptionCaught(context, e);
                }
            };
            workers.execute(task);
            var _ = channel.closeFuture().addListener(_ -> workers.remove(task));
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent && !hasRequest) {
                var _ = context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug(
                    "Closing the monitoring connection from {}",
                    context.channel().remoteAddress(),
                    cause);
            var _ = context.close();
        }
    }

    private static void sendReply(Channel channel, Reply reply) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(reply.status()),
                Unpooled.wrappedBuffer(reply.body().getBytes(StandardCharsets.UTF_8)));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
        var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    private Reply createReply(String method, String path) throws IOException {
        if (!method.equals("GET")) {
            return new Reply(HttpURLConnection.HTTP_BAD_METHOD, TEXT, "expected GET\n");
        }
        try {
            return switch (path) {
                case "/metrics" -> formatMetrics(source.readMetrics());
                case "/health", "/ready" -> {
                    Health health = source.readHealth();
                    boolean isOk = health.ready() || path.equals("/health");
                    yield new Reply(
                            isOk ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
                            "application/json",
                            Json.format(health));
                }
                default -> new Reply(HttpURLConnection.HTTP_NOT_FOUND, TEXT, "expected /metrics, /health or /ready\n");
            };
        } catch (InterruptedException | ExecutionException | TimeoutException e) {
            return new Reply(HttpURLConnection.HTTP_UNAVAILABLE, TEXT, "the event loop does not respond: " + e + "\n");
        }
    }

    private static Reply formatMetrics(MetricSnapshots metrics) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        writer.write(text, metrics);
        return new Reply(HttpURLConnection.HTTP_OK, writer.getContentType(), text.toString(StandardCharsets.UTF_8));
    }
}

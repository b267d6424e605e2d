package org.balvane.auditlog.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection, on its event loop. Responses keep the order of their requests. */
final class ConnectionHandler extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);
    /** A request's headers, receipt and response buffer. */
    private static final int REQUEST_OVERHEAD_BYTES = 16 * 1024;
    /** Reading pauses at this many pipelined requests without a response. */
    private static final int MAX_PENDING_COUNT = 16;

    /** A request whose body is arriving. After an error the body is discarded, so that the caller can read the response. */
    private static final class Incoming {
        final HttpRequest request;
        final MemoryBudget.Reservation reservation;
        Router.@Nullable Match match;

        @Nullable
        HttpError error;

        Incoming(HttpRequest request, MemoryBudget.Reservation reservation) {
            this.request = request;
            this.reservation = reservation;
        }
    }

    private final Router router;
    private final MemoryBudget budget;
    private final GatewayMetrics metrics;
    private final BooleanSupplier isDraining;
    private @Nullable Incoming incoming;
    private CompletableFuture<Void> lastResponse = CompletableFuture.completedFuture(null);
    private int pendingCount;

    ConnectionHandler(Router router, MemoryBudget budget, GatewayMetrics metrics, BooleanSupplier isDraining) {
        this.router = router;
        this.budget = budget;
        this.metrics = metrics;
        this.isDraining = isDraining;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            incoming = new Incoming(request, budget.createReservation());
        }
        Incoming current = incoming;
        if (current == null) {
            return;
        }
        boolean isMalformed = message.decoderResult().isFailure();
        try {
            if (isMalformed) {
                throw new HttpError(
                        HttpResponseStatus.BAD_REQUEST,
                        "invalid HTTP: " + message.decoderResult().cause().getMessage());
            } else if (message instanceof HttpRequest) {
                admitRequest(context.channel(), current);
            } else if (message instanceof HttpContent content
                    && current.match != null
                    && current.request.method().equals(HttpMethod.POST)) {
                current.match.call().rawBody().append(content.content());
            }
        } catch (HttpError e) {
            current.match = null;
            current.error = e;
            current.reservation.release();
        }
        // A caller that waits for 100 Continue may or may not send its body after an error, so its connection closes.
        boolean endsEarly = isMalformed
                || (message instanceof HttpRequest
                        && current.error != null
                        && HttpUtil.is100ContinueExpected(current.request));
        if (endsEarly || message instanceof LastHttpContent) {
            incoming = null;
            dispatch(
                    context.channel(),
                    current,
                    !endsEarly && HttpUtil.isKeepAlive(current.request) && !isDraining.getAsBoolean());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (incoming != null) {
            incoming.reservation.release();
            incoming = null;
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The message of a TLS error can hold the bytes that a caller sent in the clear.
        LOG.debug(
                "Closing the connection from {}: {}",
                context.channel().remoteAddress(),
                cause.getClass().getName());
        var _ = context.close();
    }

    private void admitRequest(Channel channel, Incoming current) {
        if (isDraining.getAsBoolean()) {
            throw new HttpError(HttpResponseStatus.SERVICE_UNAVAILABLE, "the gateway is stopping");
        }
        Router.Match match = router.match(current.request, current.reservation);
        RequestBody.checkLength(HttpUtil.getContentLength(current.request, 0L));
        // Anonymous callers must not be able to use up the budget, and health checks must pass when it is used up.
        if (!match.call().caller().isEmpty()) {
            current.reservation.add(REQUEST_OVERHEAD_BYTES);
        }
        current.match = match;
        if (HttpUtil.is100ContinueExpected(current.request)) {
            lastResponse = lastResponse.thenRun(() -> {
                var _ = channel.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            });
        }
    }

    private void dispatch(Channel channel, Incoming request, boolean keepsAlive) {
        CompletableFuture<Void> previous = lastResponse;
        CompletableFuture<Void> sent = new CompletableFuture<>();
        lastResponse = sent;
        channel.config().setAutoRead(++pendingCount < MAX_PENDING_COUNT);
        boolean isFhir = request.request.uri().startsWith("/fhir/");
        var _ = startEndpoint(request)
                .exceptionally(
                        failure -> convertFailure(HttpError.unwrap(failure)).toReply(isFhir))
                .thenCombine(previous, (reply, _) -> reply)
                .thenAccept(reply -> {
                    Executor executor = reply.isStreamed() ? Thread::startVirtualThread : channel.eventLoop();
                    executor.execute(() -> {
                        var _ = sendReply(channel, reply, keepsAlive).addListener(written -> {
                            request.reservation.release();
                            channel.config().setAutoRead(--pendingCount < MAX_PENDING_COUNT);
                            if (!keepsAlive || !written.isSuccess()) {
                                var _ = channel.close();
                            }
                            sent.complete(null);
                        });
                    });
                });
    }

    private ChannelFuture sendReply(Channel channel, Reply reply, boolean keepsAlive) {
        metrics.recordResponse(reply.status().code());
        reply.headers()
                .set(HttpHeaderNames.CONNECTION, keepsAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
        try {
            return ResponseStream.send(channel, reply);
        } catch (IOException e) {
            return channel.newFailedFuture(e);
        } catch (RuntimeException e) {
            LOG.error("Cannot produce a response", e);
            return channel.newFailedFuture(e);
        }
    }

    private static CompletableFuture<Reply> startEndpoint(Incoming request) {
        Router.Match match = request.match;
        return match == null
                ? CompletableFuture.failedFuture(Objects.requireNonNull(request.error))
                : CompletableFuture.completedFuture(match.call()).thenCompose(match.endpoint()::serve);
    }

    private static HttpError convertFailure(Throwable failure) {
        return switch (failure) {
            case HttpError e -> e;
            case FormatException e -> new HttpError(HttpResponseStatus.BAD_REQUEST, String.valueOf(e.getMessage()));
            default -> {
                LOG.error("A request failed", failure);
                // Shippers discard a batch after most other statuses.
                yield new HttpError(
                        HttpResponseStatus.SERVICE_UNAVAILABLE, "internal error; see the gateway's log", true);
            }
        };
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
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
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.balvane.auditlog.transport.ConnectionSlots;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection, on its event loop. Responses keep the order of their requests. */
final class ConnectionHandler extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);
    /** A request's headers, receipt and response buffer. */
    private static final int REQUEST_OVERHEAD_BYTES = 16 * 1024;
    /** What the response to a batch can hold once the request's body is dropped: the positions of its records. */
    private static final int MAX_BATCH_RESPONSE_BYTES = 6 << 20;

    /**
     * A batch keeps its whole reservation for this long while its receipts are sent. New batches would otherwise take the processors
     * from those responses, and a slow caller must not keep it.
     */
    private static final int SHRINK_DELAY_SECONDS = 10;

    /** Reading pauses at this many pipelined requests without a response. */
    private static final int MAX_PENDING_COUNT = 16;

    /** A longer body is read only once the memory of its whole request is reserved. */
    private static final int MAX_UNRESERVED_BODY_BYTES = Limits.MAX_ENTRY_BYTES;

    /** A chunked body reserves for this multiple of the length that it has outgrown. */
    private static final int CHUNKED_GROWTH_FACTOR = 8;

    /** A request whose body is arriving. After an error the body is discarded, so that the caller can read the response. */
    private static final class Incoming {
        final boolean expectsErrorPage;
        final HttpRequest request;
        final MemoryBudget.Reservation reservation;
        String caller = "";
        Router.@Nullable Match match;
        long reservedBodyLength = MAX_UNRESERVED_BODY_BYTES;
        long estimatedBytes;
        boolean isWaitingForMemory;

        @Nullable
        HttpError error;

        Incoming(HttpRequest request, MemoryBudget.Reservation reservation) {
            this.expectsErrorPage = ErrorPage.isRequested(request);
            this.request = request;
            this.reservation = reservation;
        }

        void fail(HttpError cause) {
            match = null;
            error = cause;
            reservation.release();
        }

        boolean isPost() {
            return request.method().equals(HttpMethod.POST);
        }
    }

    private final Channel channel;
    private final ConnectionSlots slots;
    private final Callers callers;
    private final Router router;
    private final MemoryBudget.Account account;
    private final GatewayMetrics metrics;
    private final InputProblemLog problems;
    private final BooleanSupplier isDraining;
    private @Nullable Incoming incoming;
    private CompletableFuture<Void> lastResponse = CompletableFuture.completedFuture(null);
    private int pendingCount;
    private long lastRequestNanos;

    /** Until a request has a known token, the first response ends the connection, so it never holds more than one header. */
    private boolean isAuthenticated;

    /** Whether the connection closes after the pending responses. A later request could not be answered, so it is ignored. */
    private boolean isClosing;

    ConnectionHandler(
            Channel channel,
            ConnectionSlots slots,
            Callers callers,
            Router router,
            MemoryBudget budget,
            GatewayMetrics metrics,
            InputProblemLog problems,
            BooleanSupplier isDraining) {
        this.channel = channel;
        this.slots = slots;
        this.callers = callers;
        this.router = router;
        this.metrics = metrics;
        this.problems = problems;
        this.isDraining = isDraining;
        this.account = budget.openAccount(() -> channel.eventLoop().execute(this::closeStalled));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request && !isClosing) {
            if (!isAuthenticated && callers.hasKnownToken(request.headers())) {
                isAuthenticated = slots.markAuthenticated(channel);
                if (!isAuthenticated) {
                    isClosing = true;
                    return;
                }
            }
            incoming = new Incoming(request, account.createReservation());
        }
        Incoming current = incoming;
        if (current == null) {
            return;
        }
        account.upload.finishWait(
                message instanceof HttpContent content ? content.content().readableBytes() : 0);
        boolean isMalformed = message.decoderResult().isFailure();
        try {
            if (isMalformed) {
                // The decoder's message can quote the body, and a failure without a caller is not logged.
                current.caller = "";
                throw new HttpError(
                        HttpResponseStatus.BAD_REQUEST,
                        "invalid HTTP: " + message.decoderResult().cause().getMessage());
            } else if (message instanceof HttpRequest) {
                admitRequest(current);
            } else if (message instanceof HttpContent content && current.match != null && current.isPost()) {
                current.match.call().rawBody().append(content.content());
            }
            if (current.match != null && current.isPost() && !(message instanceof LastHttpContent)) {
                reserveForBody(current, current.match.call().rawBody());
            }
        } catch (HttpError e) {
            current.fail(e);
        }
        // A caller that waits for 100 Continue may or may not send its body after an error, so its connection closes.
        boolean endsEarly = isMalformed
                || (message instanceof HttpRequest
                        && current.error != null
                        && HttpUtil.is100ContinueExpected(current.request));
        if (endsEarly || message instanceof LastHttpContent) {
            dispatch(
                    current,
                    !endsEarly
                            && isAuthenticated
                            && HttpUtil.isKeepAlive(current.request)
                            && !isDraining.getAsBoolean());
        } else if (!current.isWaitingForMemory) {
            account.upload.startWait();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        account.close();
        if (incoming != null) {
            incoming.reservation.release();
            incoming = null;
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            // A search sends nothing for minutes.
            if (findAwaitedResponse() == null
                    || !channel.isWritable()
                    || System.nanoTime() - lastRequestNanos > Searches.MAX_RESPONSE_TIME.toNanos()) {
                var _ = context.close();
            }
        } else if (event instanceof ChannelInputShutdownEvent) {
            abortIncoming(
                    new HttpError(HttpResponseStatus.BAD_REQUEST, "the connection's input ended inside the body"));
            var _ = lastResponse.thenRun(() -> {
                var _ = channel.close();
            });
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

    /** Returns the completion of the last pending response, or null if there is none or a body is arriving. */
    @Nullable
    CompletableFuture<Void> findAwaitedResponse() {
        return pendingCount > 0 && incoming == null ? lastResponse : null;
    }

    private void admitRequest(Incoming current) {
        if (isDraining.getAsBoolean()) {
            throw new HttpError(HttpResponseStatus.SERVICE_UNAVAILABLE, "the gateway is stopping");
        }
        Router.Match match = router.match(current.request, current.reservation);
        current.caller = match.call().caller();
        RequestHeaders.check(current.request);
        match.call().rawBody().expectLength(HttpUtil.getContentLength(current.request, 0L));
        // Anonymous callers must not be able to use up the budget, and health checks must pass when it is used up.
        if (!current.caller.isEmpty()) {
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

    /** Pauses reading while a large request waits for its memory. */
    private void reserveForBody(Incoming current, RequestBody body) {
        long contentLength = HttpUtil.getContentLength(current.request, 0L);
        // The array of a chunked body doubles.
        long neededLength = Math.min(contentLength > 0 ? contentLength : 2L * body.getLength(), RequestBody.MAX_BYTES);
        if (neededLength <= current.reservedBodyLength || current.isWaitingForMemory) {
            return;
        }
        current.reservedBodyLength = contentLength > 0
                ? contentLength
                : Math.min(CHUNKED_GROWTH_FACTOR * current.reservedBodyLength, RequestBody.MAX_BYTES);
        long estimatedBytes = RequestBody.estimateMemoryBytes(current.reservedBodyLength);
        CompletableFuture<MemoryBudget.Reservation> step =
                current.reservation.reserveStep(estimatedBytes - current.estimatedBytes);
        current.estimatedBytes = estimatedBytes;
        current.isWaitingForMemory = true;
        updateAutoRead();
        var _ = step.whenCompleteAsync(
                (granted, failure) -> finishMemoryWait(current, granted, failure),
                step.isDone() ? Runnable::run : channel.eventLoop());
    }

    private void finishMemoryWait(Incoming current, MemoryBudget.Reservation step, @Nullable Throwable failure) {
        current.isWaitingForMemory = false;
        boolean isArriving = current.equals(incoming);
        if (failure != null) {
            if (isArriving && current.error == null) {
                current.fail(convertFailure(HttpError.unwrap(failure)));
            }
        } else if (isArriving && current.error == null) {
            current.reservation.absorb(step);
        } else {
            step.release();
        }
        if (isArriving) {
            account.upload.startWait();
            updateAutoRead();
        }
    }

    private void updateAutoRead() {
        channel.config()
                .setAutoRead(pendingCount < MAX_PENDING_COUNT && (incoming == null || !incoming.isWaitingForMemory));
    }

    private void closeStalled() {
        if (pendingCount > 0 || incoming == null) {
            var _ = channel.close();
        } else {
            abortIncoming(MemoryBudget.createStallError());
        }
    }

    /** Answers the request whose body is arriving, if there is one, and then closes the connection. */
    private void abortIncoming(HttpError cause) {
        Incoming current = incoming;
        if (current != null) {
            current.fail(Objects.requireNonNullElse(current.error, cause));
            dispatch(current, false);
        }
    }

    private void dispatch(Incoming request, boolean keepsAlive) {
        incoming = null;
        isClosing = !keepsAlive;
        account.upload.finishTransfer();
        if (request.match == null || request.caller.isEmpty()) {
            // The budget does not count this request, and its response does not depend on the headers.
            request.request.headers().clear();
        }
        CompletableFuture<Void> previous = lastResponse;
        CompletableFuture<Void> sent = new CompletableFuture<>();
        lastResponse = sent;
        lastRequestNanos = System.nanoTime();
        pendingCount++;
        updateAutoRead();
        var _ = startEndpoint(request).handle((result, failure) -> {
            Reply reply = failure == null ? finishSuccess(request, result) : finishFailure(request, failure);
            reply.headers()
                    .set(HttpHeaderNames.CONNECTION, keepsAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
            Executor executor = reply.isStreamed() ? Thread::startVirtualThread : channel.eventLoop();
            var _ = previous.thenRun(() -> executor.execute(() -> completeRequest(request, reply, sent)));
            return reply;
        });
    }

    private void completeRequest(Incoming request, Reply reply, CompletableFuture<Void> sent) {
        var _ = sendReply(request.request, reply).addListener(written -> {
            request.reservation.release();
            pendingCount--;
            updateAutoRead();
            if (!written.isSuccess()
                    || reply.headers().contains(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE, false)) {
                var _ = channel.close();
            }
            sent.complete(null);
        });
    }

    private Reply finishSuccess(Incoming request, Reply reply) {
        request.reservation.finishParsing();
        String problem = reply.headers().get(InputProblemLog.HEADER);
        if (problem != null) {
            problems.recordProblem(request.caller, reply.status().code(), InputProblemLog.HEADER + ": " + problem);
        }
        if (request.isPost()
                && reply.isStreamed()
                && request.match != null
                && !DisclosureWriter.isRequested(request.match.call())) {
            request.match.call().rawBody().clear();
            MemoryBudget.Reservation reservation = request.reservation;
            if (reservation.getByteCount() > MAX_BATCH_RESPONSE_BYTES) {
                var _ = channel.eventLoop()
                        .schedule(
                                () -> reservation.shrinkTo(MAX_BATCH_RESPONSE_BYTES),
                                SHRINK_DELAY_SECONDS,
                                TimeUnit.SECONDS);
            }
        }
        return reply;
    }

    private Reply finishFailure(Incoming request, Throwable failure) {
        HttpError error = convertFailure(HttpError.unwrap(failure));
        Reply reply = request.expectsErrorPage
                ? ErrorPage.createReply(request.request, error)
                : error.toReply(request.request.uri().startsWith("/fhir"));
        if (request.isPost() && !request.caller.isEmpty() && !error.isTemporary()) {
            problems.recordProblem(request.caller, reply.status().code(), String.valueOf(error.getMessage()));
        }
        return reply;
    }

    private ChannelFuture sendReply(HttpRequest request, Reply reply) {
        metrics.recordResponse(reply.status().code());
        try {
            return ResponseStream.send(channel, reply, request.protocolVersion(), account.download);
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

    static HttpError convertFailure(Throwable failure) {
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

package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Requests and notifications on one connection to a node. Any thread may call {@link #call}, {@link #isOpen} and {@link
 * #close}; the rest runs on the shard's event loop.
 */
final class NodeConnection implements ConnectionHandler {
    /** Above the longest time for which a node holds a read before it answers or refuses. */
    static final long CALL_TIMEOUT_MILLIS = 8_000;

    private static final long SILENCE_CHECK_MILLIS = 500;

    private record Call(CompletableFuture<Response> response, long startMillis, boolean isPage) {}

    private final ShardContext shard;
    private final int member;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private @Nullable Connection connection;
    private BiConsumer<Long, Response> onMessage = (_, _) -> {};
    private Consumer<Throwable> onClose = _ -> {};
    private long lastRequestId;
    private long uploadMillis;
    private volatile @Nullable Exception closeCause;

    NodeConnection(ShardContext shard, int member) {
        this.shard = shard;
        this.member = member;
    }

    NodeConnection open(Connection established) {
        connection = established;
        send(new Request.WatchConfigurations(
                shard.getVerified().getConfigurations().getEpoch()));
        shard.schedule(SILENCE_CHECK_MILLIS, this::checkTimeouts);
        return this;
    }

    int getMember() {
        return member;
    }

    boolean isOpen() {
        return closeCause == null;
    }

    /** Receives the messages that answer no {@link #call}, with their request id, and the cause of the close. */
    void setListener(BiConsumer<Long, Response> newOnMessage, Consumer<Throwable> newOnClose) {
        onMessage = newOnMessage;
        onClose = newOnClose;
        if (closeCause != null) {
            onClose.accept(closeCause);
        }
    }

    /** Sends a request whose answers go to the listener, and returns its id. Ids increase. */
    long send(Request request) {
        Objects.requireNonNull(connection).send(new Envelope<>(++lastRequestId, request).encode(Request.CODEC));
        return lastRequestId;
    }

    /** Fails with an {@code IOException}, or with a {@link VerificationException} if the node breaks the protocol. */
    <T extends Response> CompletableFuture<T> call(Request request, Class<T> responseType) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        shard.runNowOrOnLoop(() -> {
            if (closeCause != null) {
                response.completeExceptionally(closeCause);
            } else {
                calls.put(
                        send(request),
                        new Call(response, Futures.getTimeMillis(), responseType == Response.Page.class));
            }
        });
        return response.thenApply(message -> {
            if (responseType.isInstance(message)) {
                return responseType.cast(message);
            }
            throw new CompletionException(
                    message instanceof Response.Refusal refusal
                            ? new RefusedException(member, refusal)
                            : new VerificationException(
                                    "the answer is " + message.getClass().getSimpleName() + "; expected "
                                            + responseType.getSimpleName()));
        });
    }

    /** Extends the timeout of each call, whose request may wait behind an upload. */
    void setUploadMillis(long millis) {
        uploadMillis = millis;
    }

    /** Returns how long the oldest unanswered call has waited, or 0. */
    long getCallWaitMillis() {
        return calls.isEmpty()
                ? 0
                : Futures.getTimeMillis() - calls.values().iterator().next().startMillis();
    }

    void close() {
        shard.runNowOrOnLoop(() -> fail(new IOException("the client closed the connection")));
    }

    @Override
    public void onMessage(Connection source, int channel, Bytes frame) {
        Envelope<Response> envelope;
        try {
            envelope = Envelope.decode(frame, Response.CODEC);
            if (envelope.message() instanceof Response.NewConfiguration(SignedConfiguration document)) {
                shard.getVerified().addConfiguration(document);
                return;
            }
        } catch (FormatException | VerificationException e) {
            fail(new VerificationException("invalid message: " + e.getMessage(), e));
            return;
        }
        Call call = calls.remove(envelope.requestId());
        if (call != null) {
            if (envelope.message() instanceof Response.Page page && page.excerpt() != null) {
                shard.getPageExtension().recordCompletion(Futures.getTimeMillis() - call.startMillis());
            }
            call.response().complete(envelope.message());
        } else if (!(envelope.message() instanceof Response.Accepted)) {
            onMessage.accept(envelope.requestId(), envelope.message());
        }
    }

    @Override
    public void onClosed(Connection source, String reason) {
        fail(new IOException("lost the connection to member " + member + ": " + reason));
    }

    private void checkTimeouts() {
        if (!isOpen()) {
            return;
        }
        boolean awaitsPage = calls.values().stream().anyMatch(Call::isPage);
        long timeoutMillis = CALL_TIMEOUT_MILLIS
                + uploadMillis
                + (awaitsPage ? shard.getPageExtension().getMillis() : 0);
        if (Objects.requireNonNull(connection).isSilent()) {
            fail(new IOException("the connection to member " + member + " is silent"));
        } else if (getCallWaitMillis() > timeoutMillis) {
            if (awaitsPage) {
                shard.getPageExtension().recordExpiry(member);
            }
            fail(new IOException("member " + member + " did not answer within " + timeoutMillis + " ms"));
        } else {
            shard.schedule(SILENCE_CHECK_MILLIS, this::checkTimeouts);
        }
    }

    private void fail(Exception cause) {
        if (closeCause != null) {
            return;
        }
        closeCause = cause;
        if (connection != null) {
            connection.close(String.valueOf(cause.getMessage()));
        }
        List<Call> failed = List.copyOf(calls.values());
        calls.clear();
        failed.forEach(call -> call.response().completeExceptionally(cause));
        onClose.accept(cause);
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;
import org.balvane.auditlog.gateway.store.ReceiptStore;
import org.balvane.auditlog.gateway.store.Spool;
import org.balvane.auditlog.gateway.store.SpoolRefusal;
import org.jspecify.annotations.Nullable;

/** Seals and appends the entries of one request, and waits for their stored receipts. */
public final class Appender {
    private static final String IDEMPOTENCY_KEY = "Idempotency-Key";
    private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 256;

    private final GatewayFiles files;
    private final AuditLogClient client;
    private final Spool spool;
    private final ReceiptStore receipts;

    public Appender(GatewayFiles files, AuditLogClient client, Spool spool, ReceiptStore receipts) {
        this.files = files;
        this.client = client;
        this.spool = spool;
        this.receipts = receipts;
    }

    /** Returns the receipts in the order of {@code entries}. Those of a batch are loaded as they are iterated. */
    Iterator<Receipt> append(Call call, List<Entry> entries) throws HttpError, InterruptedException {
        String key = call.headers().get(IDEMPOTENCY_KEY);
        if (key != null) {
            FormatException.checkRange("the length of " + IDEMPOTENCY_KEY, key.length(), 1, MAX_IDEMPOTENCY_KEY_LENGTH);
        }
        List<Entry> sealed = entries.stream().map(files.sealing()).toList();
        try {
            // Nothing about a single entry without a key has to survive a restart, so it skips the spool's disk sync.
            return key == null && sealed.size() == 1
                    ? List.of(client.append(sealed.getFirst(), Duration.ZERO)
                                    .thenCompose(receipts::store)
                                    .get())
                            .iterator()
                    : appendThroughSpool(sealed, key == null ? null : Idempotency.compute(call.caller(), key, entries));
        } catch (ExecutionException e) {
            throw convertFailure(e);
        } catch (IOException e) {
            throw new HttpError(HttpResponseStatus.SERVICE_UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    private Iterator<Receipt> appendThroughSpool(List<Entry> sealed, @Nullable Idempotency idempotency)
            throws HttpError, ExecutionException, InterruptedException {
        int timeoutSeconds = files.settings().http().timeoutSeconds();
        List<Position> positions = spool.offer(sealed, idempotency).get();
        try {
            spool.awaitSaved(positions).get(timeoutSeconds, TimeUnit.SECONDS);
        } catch (TimeoutException e) {
            throw new HttpError(
                    HttpResponseStatus.SERVICE_UNAVAILABLE,
                    "no receipt within " + timeoutSeconds + " s; the entries stay spooled and will be saved. "
                            + (idempotency == null
                                    ? "A retry appends them again, because the request has no " + IDEMPOTENCY_KEY
                                    : "Retry with the same " + IDEMPOTENCY_KEY + " to get their receipts"),
                    true);
        }
        return positions.stream().map(spool::getReceipt).iterator();
    }

    private static HttpError convertFailure(ExecutionException failure) {
        return switch (failure.getCause()) {
            case SpoolRefusal e ->
                new HttpError(
                        switch (e.getReason()) {
                            case FULL -> HttpResponseStatus.TOO_MANY_REQUESTS;
                            case STALLED -> HttpResponseStatus.SERVICE_UNAVAILABLE;
                            case KEY_REUSED -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
                        },
                        e.getMessage() + "; nothing was appended");
            case AppendException e ->
                new HttpError(
                        e.getReason() == AppendException.Reason.OVERLOADED
                                ? HttpResponseStatus.TOO_MANY_REQUESTS
                                : HttpResponseStatus.SERVICE_UNAVAILABLE,
                        String.valueOf(e.getMessage()),
                        e.mayBeSaved());
            case null, default -> throw new IllegalStateException("an append failed unexpectedly", failure);
        };
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.ReceiptStore;
import org.balvane.auditlog.gateway.store.Spool;
import org.balvane.auditlog.gateway.store.SpoolRefusal;
import org.jspecify.annotations.Nullable;

/** Seals and appends the entries of one request. It never blocks; a result fails with an {@link HttpError}. */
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

    CompletableFuture<Receipt> appendOne(Call call, Entry entry) {
        Idempotency idempotency = computeIdempotency(call, List.of(entry));
        Entry sealed = files.sealing().apply(entry);
        // Nothing about a single entry without a key has to survive a restart, so it skips the spool's disk sync.
        return convertFailure(
                idempotency == null
                        ? appendDirectly(sealed).thenCompose(receipts::store)
                        : spool.offer(List.of(sealed), idempotency)
                                .thenCompose(positions -> limitWait(spool.awaitReceipt(positions.getFirst()))),
                idempotency);
    }

    /** The receipts are in the order of {@code entries}, and are read from the disk as they are iterated. */
    CompletableFuture<Iterator<Receipt>> appendAll(Call call, List<Entry> entries) {
        Idempotency idempotency = computeIdempotency(call, entries);
        return convertFailure(
                spool.offer(entries.stream().map(files.sealing()).toList(), idempotency)
                        .thenCompose(positions -> limitWait(spool.awaitSaved(positions))
                                .thenApply(_ -> positions.stream()
                                        .map(spool::getReceipt)
                                        .iterator())),
                idempotency);
    }

    private CompletableFuture<SavedEntry> appendDirectly(Entry sealed) {
        try {
            return client.append(sealed, Duration.ZERO);
        } catch (IOException | InterruptedException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Retries of one request share {@code result}, so the timeout applies to a copy. */
    private <T> CompletableFuture<T> limitWait(CompletableFuture<T> result) {
        return result.copy().orTimeout(files.settings().http().timeoutSeconds(), TimeUnit.SECONDS);
    }

    private static @Nullable Idempotency computeIdempotency(Call call, List<Entry> entries) {
        String key = call.headers().get(IDEMPOTENCY_KEY);
        if (key == null) {
            return null;
        }
        FormatException.checkRange("the length of " + IDEMPOTENCY_KEY, key.length(), 1, MAX_IDEMPOTENCY_KEY_LENGTH);
        return Idempotency.compute(call.caller(), key, entries);
    }

    private <T> CompletableFuture<T> convertFailure(CompletableFuture<T> result, @Nullable Idempotency idempotency) {
        return result.exceptionally(failure -> {
            throw switch (HttpError.unwrap(failure)) {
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
                case TimeoutException _ ->
                    new HttpError(
                            HttpResponseStatus.SERVICE_UNAVAILABLE,
                            "no receipt within " + files.settings().http().timeoutSeconds()
                                    + " s; the entries stay spooled and will be saved. "
                                    + (idempotency == null
                                            ? "A retry appends them again, because the request has no "
                                                    + IDEMPOTENCY_KEY
                                            : "Retry with the same " + IDEMPOTENCY_KEY + " to get their receipts"),
                            true);
                case Throwable other -> new CompletionException(other);
            };
        });
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.client.seal.EntryKeys;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.json.UnkeyedNotice;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.RecordRouter;
import org.balvane.auditlog.gateway.store.DeliveryRejection;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;
import org.balvane.auditlog.gateway.store.ReceiptStore;
import org.balvane.auditlog.gateway.store.ReceiptUnavailable;
import org.balvane.auditlog.gateway.store.ReplacedTokens;
import org.balvane.auditlog.gateway.store.Spool;
import org.balvane.auditlog.gateway.store.SpoolRefusal;
import org.jspecify.annotations.Nullable;

/** Seals and appends the entries of one request. It never blocks; a result fails with an {@link HttpError}. */
public final class Appender {
    static final String IDEMPOTENCY_KEY = "Idempotency-Key";
    static final String SEALED_PREFIX_PROBLEM =
            "a plaintext entry starts with the bytes " + Entry.SEALED_PREFIX.toHex() + ", which mark a sealed entry";

    private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 256;
    private static final int TYPICAL_KEY_BYTES = 48;
    private static final String UNSAFE_RETRY_ADVICE =
            "A retry appends the records without an id again, because the request has no " + IDEMPOTENCY_KEY;

    /** Bounds the work of sealing one request, whose records are copied for each routing key. */
    private static final long MAX_COPIED_BYTES = 256 << 20;

    /** Sealing more copies than this would delay the other connections of the event loop. */
    private static final long MAX_INLINE_COPIED_BYTES = 32 * 1024;

    /** Newest first. */
    private static final List<ParserVersion> EARLIER_PARSERS = Stream.of(ParserVersion.values())
            .filter(version -> version != ParserVersion.CURRENT)
            .toList()
            .reversed();

    /** Unlike the JDK's scheduler, it wakes no thread for each request. */
    private static final Timer TIMEOUTS = new HashedWheelTimer(new DefaultThreadFactory("timeouts", true));

    private final GatewayFiles files;
    private final AuditLogClient client;
    private final Spool spool;
    private final ReceiptStore receipts;
    private final ReplacedTokens replacedTokens;
    private final Bytes authorId;
    private final AppendFailures failures = new AppendFailures();

    public Appender(
            GatewayFiles files,
            AuditLogClient client,
            Spool spool,
            ReceiptStore receipts,
            ReplacedTokens replacedTokens) {
        this.replacedTokens = replacedTokens;
        this.files = files;
        this.client = client;
        this.spool = spool;
        this.receipts = receipts;
        this.authorId = client.getConfig().getAuthor().computeId();
    }

    AppendFailures getFailures() {
        return failures;
    }

    BatchParser.Context createParserContext(Call call) {
        return new BatchParser.Context(
                new Batch.StorageLimits(
                        Math.min(MAX_COPIED_BYTES, spool.getMaxBytes()),
                        files.settings().plaintext()),
                files.callers().findFhirServer(call.caller()),
                spool::hasRequest);
    }

    /** Returns the receipt of each of the record's entries. */
    CompletableFuture<List<Receipt>> appendRecord(Call call, KeyedRecord record, ParserVersion version) {
        Idempotency idempotency = computeIdempotency(call, List.of(record));
        // Nothing about a single entry without a key or an id has to survive a restart, so it skips the spool's disk
        // sync.
        return idempotency == null
                        && record.identity() == null
                        && record.entries().size() == 1
                        && call.hasValidRoutingKey()
                ? appendUnspooled(record).thenApply(List::of)
                : appendSpooled(call, List.of(record), List.of(), idempotency, version, positions -> positions)
                        .thenApply(Appender::collectReceipts);
    }

    /**
     * Completes once every entry is saved, with the receipt of each record's first entry. Those of a large batch are read from the
     * disk as they are iterated.
     */
    CompletableFuture<Iterator<Receipt>> appendBatch(Call call, Batch batch, ParserVersion version) {
        Idempotency idempotency = computeIdempotency(call, batch.records());
        List<Spool.Group> notices = version == ParserVersion.CURRENT && call.hasValidRoutingKey()
                ? createNotices(batch.unkeyedRecords(), idempotency)
                : List.of();
        return appendSpooled(
                call,
                batch.records(),
                notices,
                idempotency,
                version,
                positions ->
                        selectFirstPositions(batch.records(), positions.subList(0, positions.size() - notices.size())));
    }

    /**
     * Runs {@code append} with the current parser. If that refuses a request whose idempotency key is stored, it may be the retry of one
     * that was parsed by other rules. {@code respond} then gets the receipts that are stored for the same bytes, and their count.
     */
    CompletableFuture<Reply> appendOrReplay(
            Call call,
            Function<ParserVersion, CompletableFuture<Reply>> append,
            BiFunction<Iterator<Receipt>, Integer, CompletableFuture<Reply>> respond) {
        CompletableFuture<Reply> result =
                CompletableFuture.completedFuture(ParserVersion.CURRENT).thenCompose(append);
        if (!call.headers().contains(IDEMPOTENCY_KEY)) {
            return result;
        }
        return result.exceptionallyCompose(failure -> isTemporary(failure)
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(call)
                        .thenComposeAsync(
                                _ -> {
                                    Idempotency key = Objects.requireNonNull(computeIdempotency(call, List.of()));
                                    List<Position> selected = spool.hasRequest(key)
                                            ? spool.findPositions(key.computeForResponse(call.computeRequestHash()))
                                            : null;
                                    return selected == null
                                            ? replayRequest(call, append, failure)
                                            : awaitStoredResponse(key, selected)
                                                    .thenCompose(stored -> respond.apply(stored, selected.size()));
                                },
                                Thread::startVirtualThread));
    }

    private CompletableFuture<Iterator<Receipt>> awaitStoredResponse(Idempotency key, List<Position> selected) {
        List<Position> positions = spool.listPositions(key);
        return convertFailure(
                limitWait(
                        spool.awaitReceipts(positions.isEmpty() ? selected : positions, selected),
                        admitRequest(),
                        () -> describeSpooled(selected)),
                () -> describeRetry(List.of(), key));
    }

    private String describeSpooled(List<Position> positions) {
        return "the entries stay spooled, and the gateway keeps sending them" + spool.describeLastProblem(positions);
    }

    /** Releases up to 4850d3b2 stored only the hash of their parse, so the earlier parsers are tried too. */
    private CompletableFuture<Reply> replayRequest(
            Call call, Function<ParserVersion, CompletableFuture<Reply>> append, Throwable firstFailure) {
        CompletableFuture<Reply> result = CompletableFuture.failedFuture(firstFailure);
        for (ParserVersion version : EARLIER_PARSERS) {
            result = result.exceptionallyComposeAsync(
                    refusal -> isTemporary(refusal)
                                    || !spool.hasRequest(Objects.requireNonNull(computeIdempotency(call, List.of())))
                            ? CompletableFuture.failedFuture(refusal)
                            : CompletableFuture.completedFuture(version)
                                    .thenCompose(append)
                                    .exceptionallyCompose(failure ->
                                            CompletableFuture.failedFuture(isTemporary(failure) ? failure : refusal)),
                    Thread::startVirtualThread);
        }
        return result;
    }

    private static boolean isTemporary(Throwable failure) {
        return HttpError.unwrap(failure) instanceof HttpError error && error.isTemporary();
    }

    /** Returns the entries that qualify a lookup's verdict. A retry that repeats none of {@code unkeyedRecords} does not repeat them. */
    private List<Spool.Group> createNotices(List<KeyedRecord> unkeyedRecords, @Nullable Idempotency idempotency) {
        if (unkeyedRecords.isEmpty()) {
            return List.of();
        }
        Idempotency identity = idempotency != null || !hasIds(unkeyedRecords)
                ? idempotency
                : unkeyedRecords.stream()
                        .flatMap(record -> Stream.ofNullable(record.identity()))
                        .reduce((first, second) ->
                                first.computeSuccessor(second.keyHash().toBytes()))
                        .orElse(null);
        return UnkeyedNotice.createEntries(client.getShardCount()).stream()
                .map(entry ->
                        new Spool.Group(List.of(entry), identity == null ? null : identity.computeForKey(entry.key())))
                .toList();
    }

    private CompletableFuture<Receipt> appendUnspooled(KeyedRecord record) {
        Entry entry = record.entries().getFirst();
        long deadlineNanos = admitRequest();
        return convertFailure(
                appendDirectly(SpooledSeal.bindAuthor(sealEntry(record, entry, null), authorId))
                        .whenComplete((_, failure) -> failures.recordResult(client.computeShard(entry.key()), failure))
                        .thenCompose(saved -> limitWait(
                                receipts.store(saved),
                                deadlineNanos,
                                () -> "the entry is in the log, but the gateway's disk has not stored its receipt")),
                () -> UNSAFE_RETRY_ADVICE);
    }

    private CompletableFuture<Iterator<Receipt>> appendSpooled(
            Call call,
            List<KeyedRecord> records,
            List<Spool.Group> notices,
            @Nullable Idempotency idempotency,
            ParserVersion version,
            UnaryOperator<List<Position>> responseSelector) {
        long deadlineNanos = admitRequest();
        CompletableFuture<List<Position>> spooled = version == ParserVersion.CURRENT
                ? spoolRecords(call, records, notices, idempotency, responseSelector)
                : findStoredPositions(Objects.requireNonNull(idempotency), version);
        CompletableFuture<Void> ended = new CompletableFuture<>();
        CompletableFuture<Iterator<Receipt>> result = spooled.thenCompose(positions -> {
            CompletableFuture<Iterator<Receipt>> wait =
                    spool.awaitReceipts(positions, responseSelector.apply(positions));
            // A timeout fails only the result. The spool would retain the request until its shard saves the entries.
            var _ = ended.thenRun(() -> wait.cancel(false));
            return wait;
        });
        var _ = result.whenComplete((_, _) -> ended.complete(null));
        return convertFailure(
                limitWait(
                        result,
                        deadlineNanos,
                        () -> spooled.state() == Future.State.SUCCESS
                                ? describeSpooled(spooled.resultNow())
                                : "the entries still wait for the gateway's disk"),
                () -> describeRetry(records, idempotency));
    }

    /** Returns the deadline of a new request. Refuses it while the disk is stalled, since its writes would pile up. */
    private long admitRequest() {
        spool.findDiskStall().ifPresent(stall -> {
            throw new HttpError(HttpResponseStatus.SERVICE_UNAVAILABLE, stall + "; nothing was appended");
        });
        return System.nanoTime()
                + TimeUnit.SECONDS.toNanos(files.settings().http().timeoutSeconds());
    }

    /** {@code identity} is null unless the entry can be retried. */
    private Entry sealEntry(KeyedRecord record, Entry entry, @Nullable Hash identity) {
        RecordRouter.checkUnreserved(entry.key());
        if (files.settings().plaintext() && Entry.isSealed(entry.data())) {
            throw new FormatException(SEALED_PREFIX_PROBLEM);
        }
        try {
            Sealer sealer = files.sealer();
            return sealer == null
                    ? files.sealEntry(entry, EntryClass.UNDECLARED)
                    : sealer.sealForSpool(
                            entry, record.classifier().apply(entry), identity == null ? null : identity.toBytes());
        } catch (UncheckedIOException e) {
            throw new HttpError(
                    HttpResponseStatus.SERVICE_UNAVAILABLE,
                    "cannot seal the entries: " + e.getMessage() + "; nothing was appended");
        }
    }

    private static List<Position> selectFirstPositions(List<KeyedRecord> records, List<Position> positions) {
        // Also true for a retry of a request that release 0.2.0 stored, with one entry for each record.
        if (positions.size() == records.size()) {
            return positions;
        }
        List<Position> firstPositions = new ArrayList<>(records.size());
        int index = 0;
        for (KeyedRecord record : records) {
            firstPositions.add(positions.get(index));
            index += record.entries().size();
        }
        return firstPositions;
    }

    static List<Receipt> collectReceipts(Iterator<Receipt> iterator) {
        List<Receipt> collected = new ArrayList<>(1);
        iterator.forEachRemaining(collected::add);
        return collected;
    }

    private CompletableFuture<List<Position>> findStoredPositions(Idempotency idempotency, ParserVersion version) {
        List<Position> positions = spool.findPositions(
                version == ParserVersion.SINGLE_KEY ? idempotency.withOnlyEarlierHash() : idempotency);
        if (positions == null) {
            throw new HttpError(HttpResponseStatus.UNPROCESSABLE_ENTITY, "the stored request has other entries");
        }
        return CompletableFuture.completedFuture(positions);
    }

    /** Earlier releases took any bytes as a routing key, so a retry of what they stored gets its receipts. Nothing new is appended. */
    private List<Position> findPositionsUnderInvalidKey(List<KeyedRecord> records, @Nullable Idempotency idempotency) {
        List<@Nullable Idempotency> identities = new ArrayList<>();
        if (idempotency != null) {
            identities.add(idempotency);
        } else {
            records.forEach(record -> record.entries().forEach(entry -> identities.add(record.identifyEntry(entry))));
        }
        List<Position> positions = new ArrayList<>();
        for (Idempotency identity : identities) {
            List<Position> stored = identity == null ? null : spool.findPositions(identity);
            if (stored == null) {
                throw new HttpError(HttpResponseStatus.BAD_REQUEST, Call.ROUTING_KEY + " is not valid UTF-8");
            }
            positions.addAll(stored);
        }
        return positions;
    }

    /** Writes all entries of {@code records} and {@code notices} to the spool atomically. */
    private CompletableFuture<List<Position>> spoolRecords(
            Call call,
            List<KeyedRecord> records,
            List<Spool.Group> notices,
            @Nullable Idempotency idempotency,
            UnaryOperator<List<Position>> responseSelector) {
        if (!call.hasValidRoutingKey()) {
            return CompletableFuture.supplyAsync(
                    () -> findPositionsUnderInvalidKey(records, idempotency), Thread::startVirtualThread);
        }
        long copiedBytes = 0;
        for (KeyedRecord record : records) {
            copiedBytes += record.computeCopiedLength();
        }
        if (copiedBytes > MAX_COPIED_BYTES) {
            throw new HttpError(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "a record is stored once for each routing key, which adds " + copiedBytes
                            + " bytes to this request; the limit is " + MAX_COPIED_BYTES);
        }
        call.reservation().add(copiedBytes);
        call.reservation().finishParsing();
        Supplier<CompletableFuture<List<Position>>> submission = () -> {
            List<Spool.Group> groups = new ArrayList<>(notices);
            groups.addFirst(sealRecords(call, records, idempotency));
            return spool.offer(
                    groups,
                    idempotency == null
                            ? null
                            : new Spool.Response(
                                    idempotency.computeForResponse(call.computeRequestHash()), responseSelector));
        };
        return copiedBytes > MAX_INLINE_COPIED_BYTES
                ? CompletableFuture.completedFuture(submission)
                        .thenComposeAsync(Supplier::get, Thread::startVirtualThread)
                : submission.get();
    }

    /** A record with an id is saved once, also if requests with different idempotency keys hold it. */
    private Spool.Group sealRecords(Call call, List<KeyedRecord> records, @Nullable Idempotency idempotency) {
        Hash tokenHash = files.callers().getTokenHash(call.caller());
        Hash replacedTokenHash = replacedTokens.findTokenHash(call.caller());
        Sealer sealer = files.sealer();
        MaskedEntryKeys maskedKeys = sealer != null && DisclosureWriter.isRequested(call)
                ? new MaskedEntryKeys(call.computeRequestHash())
                : null;
        List<Spool.Group> entryGroups = new ArrayList<>(records.size());
        for (KeyedRecord record : records) {
            int firstOrdinal = entryGroups.size();
            for (Entry entry : record.entries()) {
                Idempotency ownIdentity = record.identifyEntry(entry);
                Idempotency retry = ownIdentity != null ? ownIdentity : idempotency;
                int ordinal = ownIdentity != null ? 0 : entryGroups.size();
                Hash identity = retry == null ? null : retry.identifyEntry(tokenHash, ordinal);
                Entry sealed = sealEntry(record, entry, identity);
                Spool.Group group = new Spool.Group(List.of(sealed), null);
                if (retry != null && identity != null && sealer != null && replacedTokenHash != null) {
                    group = group.withIdentity(ReplacedTokens.createSaltAlias(
                            sealer.computeSalt(entry, identity.toBytes()),
                            sealer.computeSalt(
                                    entry,
                                    retry.identifyEntry(replacedTokenHash, ordinal)
                                            .toBytes())));
                }
                // Only a record's first entry is disclosed.
                if (retry != null && maskedKeys != null && entryGroups.size() == firstOrdinal) {
                    group = group.withIdentity(maskEntryKey(maskedKeys, sealed));
                }
                entryGroups.add(record.identifyGroup(entry, group, ownIdentity));
            }
        }
        return new Spool.Group(List.of(), entryGroups, idempotency);
    }

    /** Returns null if the recipients have changed since {@code spooled} was sealed. */
    private @Nullable Idempotency maskEntryKey(MaskedEntryKeys maskedKeys, Entry spooled) {
        Bytes storedEntry = SpooledSeal.bindAuthor(spooled, authorId).data();
        try {
            Bytes entryKey =
                    new EntryKeys(files.sealer(), client.getConfig().getSealingDirectory()).findEntryKey(storedEntry);
            return entryKey == null ? null : maskedKeys.createRow(storedEntry, entryKey);
        } catch (IOException e) {
            throw new HttpError(
                    HttpResponseStatus.SERVICE_UNAVAILABLE,
                    "cannot seal the entries: " + e.getMessage() + "; nothing was appended");
        }
    }

    private CompletableFuture<SavedEntry> appendDirectly(Entry sealed) {
        try {
            return client.append(sealed, Duration.ZERO);
        } catch (IOException | InterruptedException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Fails {@code result}, which no other request may share, at {@code deadlineNanos}. */
    private <T> CompletableFuture<T> limitWait(
            CompletableFuture<T> result, long deadlineNanos, Supplier<String> cause) {
        Timeout timeout = TIMEOUTS.newTimeout(
                _ -> result.completeExceptionally(new TimeoutException(
                        "no receipt within " + files.settings().http().timeoutSeconds() + " s; " + cause.get())),
                deadlineNanos - System.nanoTime(),
                TimeUnit.NANOSECONDS);
        return result.whenComplete((_, _) -> timeout.cancel());
    }

    private static @Nullable Idempotency computeIdempotency(Call call, List<KeyedRecord> records) {
        String key = call.headers().get(IDEMPOTENCY_KEY);
        if (key == null) {
            return null;
        }
        FormatException.checkRange("the length of " + IDEMPOTENCY_KEY, key.length(), 1, MAX_IDEMPOTENCY_KEY_LENGTH);
        Encoder routingKeys = new Encoder(TYPICAL_KEY_BYTES * records.size());
        List<Entry> hashedEntries = new ArrayList<>(records.size());
        for (KeyedRecord record : records) {
            routingKeys.writeU32(record.entries().size());
            record.entries().forEach(entry -> routingKeys.write(entry.key()));
            hashedEntries.add(record.hashedEntry());
        }
        return Idempotency.compute(call.caller(), key, hashedEntries, routingKeys.toBytes());
    }

    private <T> CompletableFuture<T> convertFailure(CompletableFuture<T> result, Supplier<String> adviceSupplier) {
        return result.exceptionally(failure -> {
            String retryAdvice = adviceSupplier.get();
            throw switch (HttpError.unwrap(failure)) {
                case SpoolRefusal e ->
                    new HttpError(
                            switch (e.getReason()) {
                                case FULL -> HttpResponseStatus.TOO_MANY_REQUESTS;
                                case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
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
                case DeliveryRejection e ->
                    createSpooledError(
                            e.getMessage()
                                    + "; the entries stay spooled, and cannot be saved until an operator removes the cause",
                            retryAdvice);
                case ReceiptUnavailable e ->
                    e.isExpired()
                            ? new HttpError(HttpResponseStatus.GONE, String.valueOf(e.getMessage()), true)
                            : createSpooledError(String.valueOf(e.getMessage()), retryAdvice);
                case TimeoutException e -> createSpooledError(String.valueOf(e.getMessage()), retryAdvice);
                case Throwable other -> new CompletionException(other);
            };
        });
    }

    private static String describeRetry(List<KeyedRecord> records, @Nullable Idempotency idempotency) {
        if (idempotency != null) {
            return "Retry with the same " + IDEMPOTENCY_KEY + " to get their receipts";
        }
        return hasIds(records) ? "Retry with the same records to get their receipts" : UNSAFE_RETRY_ADVICE;
    }

    private static boolean hasIds(List<KeyedRecord> records) {
        return records.stream().allMatch(record -> record.identity() != null);
    }

    private static HttpError createSpooledError(String detail, String retryAdvice) {
        return new HttpError(HttpResponseStatus.SERVICE_UNAVAILABLE, detail + ". " + retryAdvice, true);
    }
}

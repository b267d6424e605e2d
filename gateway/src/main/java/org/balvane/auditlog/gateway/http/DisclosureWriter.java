package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.seal.EntryKeys;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/**
 * Answers an append with disclosures, which link each receipt to the bytes that the caller sent. It reads the stored entries back
 * from the log, so a retry gets the same answer, and the gateway's disk holds only {@link MaskedEntryKeys}. Thread-safe.
 */
public final class DisclosureWriter {
    static final String PARAMETER = "disclose";
    /** Bounds the receipts in memory. Their entries are no larger than the request. */
    private static final int WINDOW_RECEIPT_COUNT = 4096;
    /** A page, and the one that the reader prefetches. */
    private static final int READ_RESERVATION_BYTES = 8 << 20;

    private record Window(List<Receipt> receipts, Map<Hash, Link> linksByEntryHash) {}

    private record Link(Bytes storedEntry, Bytes entryKey) {}

    private final AuditLogClient client;
    private final ReceiptWriter receiptWriter;
    private final @Nullable Sealer sealer;
    private final Spool spool;

    /** {@code sealer} is null if the gateway appends plaintext. */
    public DisclosureWriter(AuditLogClient client, ReceiptWriter receiptWriter, @Nullable Sealer sealer, Spool spool) {
        this.spool = spool;
        this.client = client;
        this.receiptWriter = receiptWriter;
        this.sealer = sealer;
    }

    static boolean isRequested(Call call) {
        return call.getBooleanParameter(PARAMETER, false);
    }

    CompletableFuture<Reply> createReply(Call call, HttpResponseStatus status, Receipt receipt) {
        return fetchFirstWindow(
                        new MaskedEntryKeys(call.computeRequestHash()),
                        List.of(receipt).iterator())
                .thenApply(window -> Reply.create(status, Reply.JSON, output -> writeWindow(window, output)));
    }

    /** A failure after the first window aborts the response. */
    CompletableFuture<Reply> createListReply(Call call, Iterator<Receipt> receipts) {
        try {
            call.reservation().add(READ_RESERVATION_BYTES);
        } catch (HttpError e) {
            throw createError(HttpResponseStatus.SERVICE_UNAVAILABLE, e.getMessage());
        }
        MaskedEntryKeys maskedKeys = new MaskedEntryKeys(call.computeRequestHash());
        return fetchFirstWindow(maskedKeys, receipts)
                .thenApply(first -> Reply.createStreamed(Reply.NDJSON, output -> {
                    writeWindow(first, output);
                    while (receipts.hasNext()) {
                        try {
                            writeWindow(fetchWindow(maskedKeys, receipts), output);
                        } catch (InterruptedException _) {
                            throw new InterruptedIOException();
                        }
                    }
                }));
    }

    private CompletableFuture<Window> fetchFirstWindow(MaskedEntryKeys maskedKeys, Iterator<Receipt> receipts) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return fetchWindow(maskedKeys, receipts);
                    } catch (InterruptedException e) {
                        throw new CompletionException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    private Window fetchWindow(MaskedEntryKeys maskedKeys, Iterator<Receipt> remaining) throws InterruptedException {
        Window window = new Window(new ArrayList<>(), new HashMap<>());
        while (window.receipts().size() < WINDOW_RECEIPT_COUNT && remaining.hasNext()) {
            window.receipts().add(remaining.next());
        }
        EntryKeys keys = new EntryKeys(sealer, client.getConfig().getSealingDirectory());
        try {
            for (List<Receipt> ofShard : window.receipts().stream()
                    .collect(Collectors.groupingBy(Receipt::getShard))
                    .values()) {
                for (Bytes storedEntry : fetchStoredEntries(ofShard)) {
                    Bytes entryKey = keys.findEntryKey(storedEntry);
                    if (entryKey == null) {
                        entryKey = maskedKeys.findEntryKey(spool, storedEntry);
                    }
                    if (entryKey == null) {
                        throw createError(
                                HttpResponseStatus.FORBIDDEN,
                                "they were sealed by another gateway, or earlier for another request, and this one has no"
                                        + " identity that opens them");
                    }
                    window.linksByEntryHash().put(Hash.compute(storedEntry), new Link(storedEntry, entryKey));
                }
            }
        } catch (IOException | VerificationException | FormatException e) {
            throw createError(
                    e instanceof PrunedException pruned && pruned.isPermanent()
                            ? HttpResponseStatus.GONE
                            : HttpResponseStatus.SERVICE_UNAVAILABLE,
                    e.getMessage());
        }
        return window;
    }

    /** Reads the entries of one shard's {@code receipts}. A retry's may lie far apart, so no page starts at another entry. */
    private List<Bytes> fetchStoredEntries(List<Receipt> receipts)
            throws IOException, VerificationException, InterruptedException {
        NavigableMap<Long, Receipt> missing = new TreeMap<>();
        receipts.forEach(receipt -> missing.put(receipt.index(), receipt));
        Receipt last =
                receipts.stream().max(Comparator.comparingLong(Receipt::index)).orElseThrow();
        // The spools have their own client, so this one may not have seen the receipt's epoch.
        if (last.certified().checkpoint().epoch() > client.getConfigurations().getEpoch()) {
            var _ = client.fetchCheckpoint(last.getShard());
        }
        List<Bytes> storedEntries = new ArrayList<>();
        while (!missing.isEmpty()) {
            long firstIndex = missing.firstKey();
            try (LogReader reader =
                    client.read(last.getShard(), ReadOptions.from(firstIndex).withCheckpoint(last.certified()))) {
                for (LogEntry entry : missing.size() == 1
                        ? Stream.ofNullable(reader.readSingleEntry()).toList()
                        : reader.readNext()) {
                    if (missing.remove(entry.getIndex()) != null) {
                        storedEntries.add(entry.getData().copy());
                    }
                }
            }
            if (missing.containsKey(firstIndex)) {
                throw new IOException("shard " + last.getShard() + " returned no entry at index " + firstIndex);
            }
        }
        return storedEntries;
    }

    private void writeWindow(Window window, OutputStream output) throws IOException {
        for (Receipt receipt : window.receipts()) {
            Link link = Objects.requireNonNull(
                    window.linksByEntryHash().get(receipt.leaf().entryHash()));
            output.write(Bytes.fromUtf8("{\"version\":" + Domain.FORMAT_VERSION + ",\"stored_entry\":\""
                            + link.storedEntry().toBase64() + "\",\"entry_key\":\""
                            + link.entryKey().toBase64() + "\",\"receipt\":" + receiptWriter.formatJson(receipt)
                            + "}\n")
                    .toByteArray());
        }
    }

    private static HttpError createError(HttpResponseStatus status, @Nullable String cause) {
        return new HttpError(status, "the entries are saved, but cannot be disclosed: " + cause, true);
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.client.seal.EntryPrinter;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.ReceiptStore;

/** The endpoints that return verified entries from the cluster, and receipts from the gateway's store. */
public final class ReadEndpoints {
    private static final int DEFAULT_LIMIT = 1000;
    private static final int MAX_LIMIT = 10_000;
    private static final long MAX_INDEX = (1L << 62) - 1;
    private static final int MAX_PAGE_BYTES = 16 << 20;
    /** The entries of a response, and the pages that the reader holds beyond them. */
    private static final int READ_RESERVATION_BYTES = 2 * MAX_PAGE_BYTES;

    private static final int RECEIPT_RESERVATION_BYTES = 8 * 1024;

    private final AuditLogClient client;
    private final ReceiptStore receipts;
    private final ReceiptWriter receiptWriter;
    private final LookupSessions lookups;
    private final AccessLog accessLog;

    public ReadEndpoints(
            AuditLogClient client, ReceiptStore receipts, ReceiptWriter receiptWriter, AccessLog accessLog) {
        this.accessLog = accessLog;
        this.client = client;
        this.receipts = receipts;
        this.receiptWriter = receiptWriter;
        lookups = new LookupSessions(client);
    }

    Reply listEntries(Call call) throws InterruptedException {
        List<LogEntry> entries = fetchEntries(call, getFirstIndex(call), getLimit(call));
        Opener opener = loadOpener();
        // Otherwise a caller that reads to the end of the log would never reach it.
        if (!entries.stream().allMatch(entry -> opener.open(entry).key().equals(AccessLog.KEY))) {
            accessLog.recordAccess(
                    call,
                    "read",
                    "shard",
                    getShard(call),
                    "first_index",
                    entries.getFirst().getIndex(),
                    "last_index",
                    entries.getLast().getIndex());
        }
        return Reply.createStreamed(Reply.NDJSON, output -> new EntryPrinter(output, opener).print(entries));
    }

    Reply readEntry(Call call) throws InterruptedException {
        return createContentReply("application/octet-stream", fetchContent(call));
    }

    Reply readAuditEvent(Call call) throws InterruptedException {
        Bytes content = Fhir.findAuditEvent(fetchContent(call));
        if (content == null) {
            throw new HttpError(HttpResponseStatus.NOT_FOUND, "the entry is not an AuditEvent");
        }
        return createContentReply(Fhir.MEDIA_TYPE, content);
    }

    Reply findEntries(Call call) throws InterruptedException {
        call.reservation().addForRead(READ_RESERVATION_BYTES);
        accessLog.recordAccess(call, "lookup");
        return lookups.readPage(call, getLimit(call));
    }

    Reply readDisclosure(Call call) throws InterruptedException {
        LogEntry entry = fetchEntry(call);
        try {
            return Reply.createText(
                    HttpResponseStatus.OK,
                    Reply.JSON,
                    Disclosure.format(entry, loadOpener(), client.getConfigurations()) + "\n");
        } catch (FormatException | VerificationException e) {
            throw createSealedError();
        }
    }

    Reply listReceipts(Call call) throws InterruptedException {
        int limit = getLimit(call);
        call.reservation().addForRead((long) limit * RECEIPT_RESERVATION_BYTES);
        return receiptWriter.createListReply(
                receipts.list(getShard(call), getFirstIndex(call), limit).iterator());
    }

    Reply listConfigurations(Call call) {
        return receiptWriter.createConfigurationsReply();
    }

    Reply readReceipt(Call call) {
        Receipt receipt = receipts.find(getShard(call), call.getPathNumber("index"));
        if (receipt == null) {
            throw new HttpError(HttpResponseStatus.NOT_FOUND, "this gateway holds no receipt for that index");
        }
        return receiptWriter.createReply(HttpResponseStatus.OK, receipt);
    }

    private LogEntry fetchEntry(Call call) throws InterruptedException {
        List<LogEntry> entries = fetchEntries(call, call.getPathNumber("index"), 1);
        if (entries.isEmpty()) {
            throw new HttpError(HttpResponseStatus.NOT_FOUND, "the log ends before that index");
        }
        accessLog.recordAccess(
                call,
                "read",
                "shard",
                getShard(call),
                "index",
                entries.getFirst().getIndex());
        return entries.getFirst();
    }

    private Bytes fetchContent(Call call) throws InterruptedException {
        LogEntry entry = fetchEntry(call);
        EntryView view = loadOpener().open(entry);
        return switch (view.seal()) {
            case NONE, OPENED, AUTHOR_UNVERIFIED -> view.data();
            case CLOSED, INVALID -> throw createSealedError();
        };
    }

    private List<LogEntry> fetchEntries(Call call, long firstIndex, int limit) throws InterruptedException {
        int shard = getShard(call);
        call.reservation().addForRead(READ_RESERVATION_BYTES);
        List<LogEntry> entries = new ArrayList<>();
        try (LogReader reader = client.read(shard, ReadOptions.from(firstIndex))) {
            if (limit == 1) {
                return Stream.ofNullable(reader.readSingleEntry()).toList();
            }
            long byteCount = 0;
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                for (LogEntry entry : page) {
                    entries.add(entry);
                    byteCount += entry.getData().length();
                    if (entries.size() == limit || byteCount >= MAX_PAGE_BYTES) {
                        return entries;
                    }
                }
            }
            return entries;
        } catch (IOException | VerificationException e) {
            throw createReadError(e);
        }
    }

    /** Reads the identities again, since new entries follow a rotation of the recipients without a restart. */
    private Opener loadOpener() {
        try {
            return client.getConfig().getSealingDirectory().createOpener();
        } catch (IOException | FormatException e) {
            throw createReadError(e);
        }
    }

    private int getShard(Call call) {
        long shard = call.getPathNumber("shard");
        if (shard >= client.getShardCount()) {
            throw new HttpError(
                    HttpResponseStatus.NOT_FOUND,
                    "shard is " + shard + "; expected 0 to " + (client.getShardCount() - 1));
        }
        return (int) shard;
    }

    private static HttpError createSealedError() {
        return new HttpError(HttpResponseStatus.FORBIDDEN, "the gateway has no identity that opens this sealed entry");
    }

    static HttpError createReadError(Exception cause) {
        return new HttpError(
                cause instanceof PrunedException pruned && pruned.isPermanent()
                        ? HttpResponseStatus.GONE
                        : HttpResponseStatus.SERVICE_UNAVAILABLE,
                String.valueOf(cause.getMessage()));
    }

    private static long getFirstIndex(Call call) {
        return call.getNumberParameter("from", 0, 0, MAX_INDEX);
    }

    private static int getLimit(Call call) {
        return (int) call.getNumberParameter("limit", DEFAULT_LIMIT, 1, MAX_LIMIT);
    }

    private static Reply createContentReply(String contentType, Bytes content) {
        return Reply.create(
                HttpResponseStatus.OK,
                contentType,
                output -> output.write(content.array(), content.offset(), content.length()));
    }
}

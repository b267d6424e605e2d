package org.balvane.auditlog.node.service;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Serves pages within one memory budget for all readers. A session gets its next page only after the previous one has
 * left the process, and pages grow only for a reader that keeps up. While stalled readers hold the budget, the others
 * get small pages instead of waiting. A page has at least one entry, so at twice the budget the members and auditors that hold
 * pages wait after all. Confined to the event loop.
 */
final class PageServer {
    private static final int MIN_PAGE_BYTES = 32 << 10;
    private static final int FIRST_PAGE_BYTES = 128 << 10;
    private static final int MAX_PAGE_BYTES = 4 << 20;
    private static final long BUDGET_BYTES = 16 << 20;
    private static final long MAX_HELD_BYTES = 2 * BUDGET_BYTES;
    /** A page's last entry can exceed its size by this much. */
    private static final int MAX_EXCESS_BYTES = Limits.MAX_SEALED_ENTRY_BYTES;

    private static final long RETRY_MILLIS = 5;

    /** Each reader's rate while the shard is congested, about 500 KB/s: appends come first. */
    private static final long CONGESTED_NANOS_PER_BYTE = 2000;

    /** How long a reader may take to receive one page while others need the budget. */
    private static final long CONTENDED_SEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long SEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private record PageRequest(
            long requestId, Request.Read read, @Nullable Integer member, CertifiedHeader checkpoint) {}

    private static final class Reader {
        final Object owner;
        final Deque<PageRequest> requests = new ArrayDeque<>();
        int pageBytes = FIRST_PAGE_BYTES;

        /** The size of the page that is being built or sent. */
        long heldBytes;

        boolean building;
        long sentNanos;

        Reader(Object owner) {
            this.owner = owner;
        }
    }

    private final LogHistory history;
    private final BooleanSupplier isShardCongested;
    private final EventLoop loop;
    private final WorkQueue builds;

    /** These wait for peers, so they take neither the turn nor the thread of another read. */
    private final WorkQueue codedBuilds;

    private final LongSupplier codedSize;
    private final Map<ClientSession, Reader> readers = new HashMap<>();
    private final Set<ClientSession> sendingSessions = new LinkedHashSet<>();
    /** Their next page waits for the budget. */
    private final Set<ClientSession> waitingSessions = new LinkedHashSet<>();

    private final Map<Object, Long> heldBytesByOwner = new HashMap<>();
    private BlockBuffer buffer = new BlockBuffer();

    private long heldBytes;
    private boolean retryScheduled;

    PageServer(LogHistory history, ServiceHost host, BooleanSupplier isShardCongested, LongSupplier codedSize) {
        this.codedSize = codedSize;
        this.isShardCongested = isShardCongested;
        this.history = history;
        this.loop = host.loop();
        this.builds = new WorkQueue(loop, host.blockingExecutor(), 1);
        this.codedBuilds = new WorkQueue(loop, host.codedReadExecutor(), ServiceHost.CODED_READ_COUNT);
    }

    void serve(
            ClientSession session,
            long requestId,
            Request.Read read,
            @Nullable Integer member,
            CertifiedHeader checkpoint) {
        Reader reader = readers.computeIfAbsent(
                session, _ -> new Reader(session.getPeer().getLimitKey()));
        reader.requests.addLast(new PageRequest(requestId, read, member, checkpoint));
        advanceReader(session, reader);
    }

    void removeSession(ClientSession session) {
        Reader reader = readers.remove(session);
        if (reader != null) {
            sendingSessions.remove(session);
            waitingSessions.remove(session);
            holdBytes(reader, 0);
        }
        if (readers.isEmpty()) {
            buffer = new BlockBuffer();
        }
    }

    /** Releases the budget of pages that were sent, and disconnects readers that do not take theirs. */
    void checkSends() {
        long timeoutNanos = heldBytes >= BUDGET_BYTES ? CONTENDED_SEND_TIMEOUT_NANOS : SEND_TIMEOUT_NANOS;
        long now = System.nanoTime();
        for (ClientSession session : List.copyOf(sendingSessions)) {
            Reader reader = Objects.requireNonNull(readers.get(session));
            if (session.hasQueuedResponses() && now - reader.sentNanos > timeoutNanos) {
                session.close(
                        "the client did not read a page within " + TimeUnit.NANOSECONDS.toSeconds(timeoutNanos) + " s");
            } else {
                advanceReader(session, reader);
            }
        }
        for (ClientSession session : List.copyOf(waitingSessions)) {
            advanceReader(session, Objects.requireNonNull(readers.get(session)));
        }
    }

    private void advanceReader(ClientSession session, Reader reader) {
        if (reader.building) {
            return;
        }
        if (sendingSessions.contains(session)) {
            if (session.hasQueuedResponses()) {
                if (!reader.requests.isEmpty()
                        && System.nanoTime() - reader.sentNanos
                                < TimeUnit.MILLISECONDS.toNanos(ClientService.TICK_MILLIS)) {
                    scheduleRetry();
                }
                return;
            }
            long pacedBytes = Math.min(reader.heldBytes, FIRST_PAGE_BYTES);
            if (isShardCongested.getAsBoolean()
                    && System.nanoTime() - reader.sentNanos < pacedBytes * CONGESTED_NANOS_PER_BYTE) {
                return;
            }
            sendingSessions.remove(session);
            holdBytes(reader, 0);
        }
        if (reader.requests.isEmpty()) {
            return;
        }
        if (heldBytes >= MAX_HELD_BYTES && heldBytesByOwner.containsKey(reader.owner)) {
            waitingSessions.add(session);
        } else {
            waitingSessions.remove(session);
            buildPage(session, reader, reader.requests.removeFirst());
        }
    }

    private void buildPage(ClientSession session, Reader reader, PageRequest request) {
        if (isShardCongested.getAsBoolean()) {
            reader.pageBytes = FIRST_PAGE_BYTES;
        }
        int maxBytes = Math.min(
                request.read().maxBytes(), Math.clamp(BUDGET_BYTES - heldBytes, MIN_PAGE_BYTES, reader.pageBytes));
        reader.pageBytes = Math.min(4 * reader.pageBytes, MAX_PAGE_BYTES);
        reader.building = true;
        holdBytes(reader, (long) maxBytes + MAX_EXCESS_BYTES);
        Request.Read read = request.read();
        // The proof of consistency starts at the reader's tree.
        long knownTreeSize = read.freshness().knownTreeSize();
        boolean isCoded = read.firstIndex() < codedSize.getAsLong()
                || (knownTreeSize > 0 && knownTreeSize < codedSize.getAsLong());
        BlockBuffer currentBuffer = isCoded ? new BlockBuffer() : buffer;
        (isCoded ? codedBuilds : builds)
                .submit(
                        session,
                        () -> session.encode(
                                request.requestId(),
                                limitData(
                                        PageBuilder.buildPage(
                                                history,
                                                currentBuffer,
                                                request.checkpoint(),
                                                knownTreeSize,
                                                read.firstIndex(),
                                                maxBytes),
                                        request.member())),
                        frame -> sendPage(session, reader, frame),
                        refusal -> sendPage(session, reader, session.encode(request.requestId(), refusal)));
    }

    private static Response.Page limitData(Response.Page page, @Nullable Integer member) {
        return member == null || page.excerpt() == null
                ? page
                : new Response.Page(page.head(), page.excerpt().hashOtherMembers(member));
    }

    private void sendPage(ClientSession session, Reader reader, Bytes frame) {
        session.respond(frame);
        reader.building = false;
        reader.sentNanos = System.nanoTime();
        holdBytes(reader, frame.length());
        sendingSessions.add(session);
        scheduleRetry();
    }

    private void holdBytes(Reader reader, long byteCount) {
        long addedBytes = byteCount - reader.heldBytes;
        heldBytes += addedBytes;
        heldBytesByOwner.merge(reader.owner, addedBytes, Long::sum);
        heldBytesByOwner.remove(reader.owner, 0L);
        reader.heldBytes = byteCount;
    }

    /** A connection has no event for an empty queue, so it is polled: soon after a send, and later on each tick. */
    private void scheduleRetry() {
        if (!retryScheduled) {
            retryScheduled = true;
            var _ = loop.schedule(
                    () -> {
                        retryScheduled = false;
                        checkSends();
                    },
                    RETRY_MILLIS,
                    TimeUnit.MILLISECONDS);
        }
    }
}

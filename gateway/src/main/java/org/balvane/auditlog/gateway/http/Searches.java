package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.lookup.LocalIndex;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Match;
import org.balvane.auditlog.client.lookup.Omission;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.gateway.http.SearchResult.Event;

/** Runs searches for audit events to their end, and keeps their results for later pages. Thread-safe. */
public final class Searches {
    /** Each may hold about 200 MiB. */
    private static final int MAX_RUNNING_COUNT = 2;

    private static final long MAX_RESULT_BYTES = 96 << 20;
    private static final long MAX_KEPT_BYTES = 256 << 20;
    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(5);

    /** No endpoint takes longer to start its response. */
    static final Duration MAX_RESPONSE_TIME = ADMISSION_TIMEOUT.plus(SEARCH_TIMEOUT);

    private static final Duration RESULT_LIFETIME = Duration.ofHours(1);

    private final AuditLogClient client;
    private final AccessLog accessLog;
    private final AgentIndex agentIndex;
    private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT, true);
    /** By id, the least recently used first. */
    private final SequencedMap<String, SearchResult> results = new LinkedHashMap<>(16, 0.75f, true);

    private long keptBytes;

    public Searches(AuditLogClient client, AccessLog accessLog, AgentIndex agentIndex) {
        this.agentIndex = agentIndex;
        this.client = client;
        this.accessLog = accessLog;
    }

    private String getOwnMemberName() {
        return client.getConfigurations()
                .getNewest()
                .members()
                .get(client.getConfig().getHomeMember())
                .name();
    }

    /** A {@code query} without members means the gateway's own organization, because the others' entries are sealed. */
    SearchResult runSearch(Call call, LookupQuery query) throws InterruptedException {
        if (!permits.tryAcquire(ADMISSION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new HttpError(
                    HttpResponseStatus.TOO_MANY_REQUESTS, MAX_RUNNING_COUNT + " other searches are running");
        }
        String id = UUID.randomUUID().toString();
        FutureTask<SearchResult> search = new FutureTask<>(() -> collectResult(id, call.caller(), query));
        try {
            accessLog.recordAccess(call, "search", "search", id);
            Thread.startVirtualThread(search);
            return keepResult(search.get(SEARCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause
                    ? cause
                    : ReadEndpoints.createReadError(e.getCause() instanceof Exception cause ? cause : e);
        } catch (TimeoutException _) {
            throw new HttpError(
                    HttpResponseStatus.UNPROCESSABLE_ENTITY,
                    "the search took over " + SEARCH_TIMEOUT.toMinutes()
                            + " minutes; leave out the entries saved before a later day (_lastUpdated)");
        } finally {
            search.cancel(true);
            permits.release();
        }
    }

    /** Returns the kept result {@code id} of the same caller. */
    SearchResult readResult(Call call, String id, String operation) throws InterruptedException {
        SearchResult result;
        synchronized (this) {
            result = results.get(id);
        }
        if (result == null || !result.caller().equals(call.caller())) {
            throw new HttpError(
                    HttpResponseStatus.GONE, "the gateway no longer has this search's result; repeat the search");
        }
        accessLog.recordAccess(call, operation, "search", id);
        return result;
    }

    private SearchResult collectResult(String id, String caller, LookupQuery request)
            throws IOException, VerificationException, InterruptedException {
        Instant time = Instant.now();
        LookupQuery query = request.members().isEmpty()
                ? request.withOwnMember(
                        client.getConfigurations(), client.getConfig().getHomeMember())
                : request;
        EventSink sink = new EventSink();
        LocalIndex index = agentIndex.findIndex(query, getOwnMemberName());
        LookupVerdict verdict =
                index == null ? client.findMatches(query, sink) : client.findIndexedMatches(query, index, sink);
        if (verdict.omissions().stream().anyMatch(omission -> omission.kind() == Omission.Kind.OVER_LIMIT)) {
            throw createSizeError();
        }
        sink.events.sort(Comparator.comparing(Event::time, Comparator.nullsLast(Comparator.naturalOrder())));
        return new SearchResult(id, caller, time, sink.events, sink.otherMatchCount, verdict);
    }

    private synchronized SearchResult keepResult(SearchResult result) {
        String id = result.id();
        results.put(id, result);
        keptBytes += result.computeByteCount();
        while (keptBytes > MAX_KEPT_BYTES) {
            removeResult(results.firstEntry().getKey());
        }
        CompletableFuture.delayedExecutor(RESULT_LIFETIME.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> removeResult(id));
        return result;
    }

    private synchronized void removeResult(String id) {
        SearchResult removed = results.remove(id);
        keptBytes -= removed == null ? 0 : removed.computeByteCount();
    }

    private static HttpError createSizeError() {
        return new HttpError(
                HttpResponseStatus.UNPROCESSABLE_ENTITY,
                "the matches exceed " + (MAX_RESULT_BYTES >> 20) + " MiB; search shorter periods");
    }

    private static final class EventSink implements Match.Sink {
        private final List<Event> events = new ArrayList<>();
        private long otherMatchCount;
        private long byteCount;

        @Override
        public void accept(Match match) {
            Bytes data = match.view().data().copy();
            Extraction extraction = EventExtractor.extractEvents(data);
            if (!match.view().isReadable() || EventTree.parseOnlyEvent(extraction) == null) {
                otherMatchCount++;
                return;
            }
            byteCount += data.length() + SearchResult.EVENT_OVERHEAD_BYTES;
            if (byteCount > MAX_RESULT_BYTES) {
                throw createSizeError();
            }
            TimeSpan time = extraction.events().getFirst().time();
            events.add(new Event(match.metadata(), data, time == null ? null : time.start()));
        }
    }
}

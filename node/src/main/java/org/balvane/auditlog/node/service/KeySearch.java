package org.balvane.auditlog.node.service;

import java.util.List;
import java.util.OptionalLong;
import org.balvane.auditlog.custody.index.LookupIndex;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.transport.api.IndexRequest;
import org.balvane.auditlog.transport.api.IndexResponse;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Answers one step of a lookup from the lookup index, or the segments' key and time indexes. Blocks on the disk. */
public final class KeySearch {
    /** Bounds the segments that one request opens. */
    private static final long MAX_SEARCHED_ENTRY_COUNT = 1 << 20;

    private KeySearch() {}

    static Response.KeyMatches findMatches(LogHistory history, Request.FindKey request) {
        long endIndex = Math.min(request.treeSize(), history.findFirstIndexAt(request.untilMillis()));
        long startIndex = Math.max(request.firstIndex(), history.findFirstIndexAt(request.sinceMillis()));
        long searchedEnd = Math.min(endIndex, startIndex + MAX_SEARCHED_ENTRY_COUNT);
        List<Long> indexes = request.keys().stream()
                .flatMap(key ->
                        history.findKey(key, startIndex, searchedEnd, Response.KeyMatches.MAX_INDEX_COUNT).stream())
                .sorted()
                .limit(Response.KeyMatches.MAX_INDEX_COUNT)
                .toList();
        long nextIndex = indexes.size() == Response.KeyMatches.MAX_INDEX_COUNT ? indexes.getLast() + 1 : searchedEnd;
        return new Response.KeyMatches(startIndex, indexes, nextIndex >= endIndex ? request.treeSize() : nextIndex);
    }

    static IndexResponse queryIndex(LookupIndex index, IndexRequest request) {
        return switch (request) {
            case IndexRequest.ListRuns list ->
                new IndexResponse.Runs(index.listRuns(list.firstIndex(), list.endIndex(), IndexRequest.MAX_ITEM_COUNT));
            case IndexRequest.GetHashes get -> new IndexResponse.Hashes(index.listHashes(get.runs()));
            case IndexRequest.FindPostings find -> new IndexResponse.Proofs(index.provePostings(find.queries()));
        };
    }

    static Response.KeyMatches findProducerMatch(LogHistory history, Request.FindProducerKey request) {
        long startIndex = Math.min(request.firstIndex(), request.treeSize());
        long searchedEnd = Math.min(request.treeSize(), startIndex + MAX_SEARCHED_ENTRY_COUNT);
        OptionalLong match = history.findProducerKey(request.key(), request::isSelected, startIndex, searchedEnd);
        return new Response.KeyMatches(
                startIndex, match.stream().boxed().toList(), match.isPresent() ? match.getAsLong() + 1 : searchedEnd);
    }

    public static Response.TimeBoundary findTimeBoundary(
            LogHistory history, CertifiedHeader checkpoint, long timeMillis) {
        if (checkpoint.header().summary().timeMillis() < timeMillis) {
            return new Response.TimeBoundary(new CertifiedRange(List.of(), checkpoint));
        }
        long height = history.findFirstHeightAt(timeMillis);
        CertifiedRange range = history.readHeaders(height, 1);
        return new Response.TimeBoundary(height == 1 ? range : range.withParent(history.readParentHeader(height)));
    }
}

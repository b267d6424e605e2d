package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/** Proves an old header of one shard with one node, by the hash chain up to a header that current keys certify. Thread-safe. */
final class HeaderChain {
    /** One node's linked headers, which have not reached one that current keys certify. */
    private record PartialProof(BlockHeader first, Map<Long, Hash> hashesByHeight, BlockHeader last) {}

    private final ShardContext shard;

    /** A proof that timed out continues with the same node only, since a forged one would make an honest node's headers look false. */
    private final Map<Integer, PartialProof> partialProofsByMember = new ConcurrentHashMap<>();

    /** The ends of the ranges of earlier proofs, at which a later proof can stop. */
    private final NavigableMap<Long, Hash> provenHashesByHeight = new ConcurrentSkipListMap<>();

    HeaderChain(ShardContext shard) {
        this.shard = shard;
    }

    /** Returns whether an earlier proof has passed {@code height}, so that another takes at most one request. */
    boolean hasPassed(long height) {
        return provenHashesByHeight.floorKey(height) != null && provenHashesByHeight.ceilingKey(height) != null;
    }

    /** Returns false if it stopped without a proof because {@code cancellation} completed. */
    boolean proveHeader(
            QuerySession session, NodeConnection connection, BlockHeader header, CompletableFuture<?> cancellation)
            throws IOException, VerificationException, InterruptedException {
        PartialProof earlier = partialProofsByMember.remove(connection.getMember());
        PartialProof start = earlier != null && earlier.first().equals(header)
                ? earlier
                : new PartialProof(header, new HashMap<>(Map.of(header.height(), header.computeHash())), header);
        Map<Long, Hash> hashesByHeight = start.hashesByHeight();
        BlockHeader last = start.last();
        for (boolean isProven = wasProven(header); !isProven; ) {
            CertifiedRange range;
            try {
                range = fetchHeaders(session, connection, last.height() + 1, cancellation);
            } catch (IOException e) {
                partialProofsByMember.put(connection.getMember(), new PartialProof(header, hashesByHeight, last));
                throw e;
            }
            if (range == null) {
                return false;
            }
            range.verifyLinks();
            if (!range.getHeaders().getFirst().parentHash().equals(last.computeHash())) {
                throw new VerificationException("the headers do not continue that of height " + last.height());
            }
            last = range.last().header();
            isProven = !RetiredKeyCheck.isForgeable(shard, range.last().toCertifiedCheckpoint());
            BlockHeader known = range.getHeaders().stream()
                    .filter(this::wasProven)
                    .findFirst()
                    .orElse(null);
            if (known != null) {
                last = known;
                isProven = true;
            }
            hashesByHeight.put(last.height(), last.computeHash());
        }
        provenHashesByHeight.putAll(hashesByHeight);
        return true;
    }

    /** Returns null once {@code cancellation} completes. */
    private static @Nullable CertifiedRange fetchHeaders(
            QuerySession session, NodeConnection connection, long firstHeight, CompletableFuture<?> cancellation)
            throws IOException, VerificationException, InterruptedException {
        if (cancellation.isDone()) {
            return null;
        }
        CompletableFuture<Response.TimeBoundary> response =
                connection.call(new Request.GetHeaders(firstHeight), Response.TimeBoundary.class);
        session.await(CompletableFuture.anyOf(response, cancellation));
        return response.isDone() ? session.await(response).headers() : null;
    }

    private boolean wasProven(BlockHeader header) {
        Hash proven = provenHashesByHeight.get(header.height());
        return proven != null && proven.equals(header.computeHash());
    }
}

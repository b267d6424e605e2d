package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Proves an old header of one shard with one node, by the hash chain up to a header that current keys certify. Thread-safe. */
final class HeaderChain {
    private final ShardContext shard;

    /** The ends of the ranges of earlier proofs, at which a later proof can stop. */
    private final NavigableMap<Long, Hash> provenHashesByHeight = new ConcurrentSkipListMap<>();

    HeaderChain(ShardContext shard) {
        this.shard = shard;
    }

    /** Returns whether an earlier proof has passed {@code height}, so that another takes at most one request. */
    boolean hasPassed(long height) {
        return provenHashesByHeight.floorKey(height) != null && provenHashesByHeight.ceilingKey(height) != null;
    }

    /** Returns false if it stopped without a proof because {@code isCancelled} held. */
    boolean proveHeader(
            QuerySession session, NodeConnection connection, BlockHeader header, BooleanSupplier isCancelled)
            throws IOException, VerificationException, InterruptedException {
        Map<Long, Hash> hashesByHeight = new HashMap<>(Map.of(header.height(), header.computeHash()));
        BlockHeader last = header;
        for (boolean isProven = wasProven(header); !isProven; ) {
            if (isCancelled.getAsBoolean()) {
                return false;
            }
            CertifiedRange range = session.await(
                            connection.call(new Request.GetHeaders(last.height() + 1), Response.TimeBoundary.class))
                    .headers();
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

    private boolean wasProven(BlockHeader header) {
        Hash proven = provenHashesByHeight.get(header.height());
        return proven != null && proven.equals(header.computeHash());
    }
}

package org.balvane.auditlog.node;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the per-byte code of an append on dummy data, so that it is compiled before real load arrives. Until then
 * SHA-256 and the erasure code run at a tenth of their speed, and a restarted node joins a shard at full load.
 */
final class AppendPathWarmup {
    private static final int ROUND_COUNT = 40;
    private static final int BUNDLE_COUNT = 16;
    private static final int ENTRIES_PER_BUNDLE = 16;
    private static final int CHUNK_COUNT = 12;
    private static final int DATA_CHUNK_COUNT = 8;

    private AppendPathWarmup() {}

    static void start() {
        Thread.ofPlatform().daemon().name("append-warmup").start(AppendPathWarmup::run);
    }

    private static void run() {
        Bytes encoded = createPayload().encode();
        List<Bytes> chunks = ReedSolomon.encode(encoded, DATA_CHUNK_COUNT, CHUNK_COUNT);
        @Nullable Bytes[] received = chunks.toArray(Bytes[]::new);
        received[0] = null;
        MerkleFrontier frontier = MerkleFrontier.EMPTY;
        for (int round = 0; round < ROUND_COUNT; round++) {
            Payload payload = Decoder.decode(
                    ReedSolomon.decode(received, DATA_CHUNK_COUNT, encoded.length()), Payload::readAndHash);
            payload.computeHash();
            frontier = Bundle.extendTree(frontier, payload.bundles()).end();
        }
    }

    private static Payload createPayload() {
        Signer signer = Ed25519.generate();
        List<Entry> entries = IntStream.range(0, ENTRIES_PER_BUNDLE)
                .mapToObj(index -> new Entry(Bytes.wrap(new byte[index]), Bytes.wrap(new byte[1 + 67 * index])))
                .toList();
        Bundle bundle =
                Bundle.sign(new Origin(Hash.ZERO, 0), new ProducerId(0, 0, 0), ProducerState.INITIAL, entries, signer);
        return new Payload(List.of(), Collections.nCopies(BUNDLE_COUNT, bundle));
    }
}

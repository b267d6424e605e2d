package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** One producer's waiting bundles. They may overlap, conflict or leave gaps, since retries are re-bundled and reordered. */
final class ProducerQueue {
    @Nullable
    ClientCertificate certificate;

    /** The producer's next sequence number in the newest block, and when it last rose. */
    private long proposedSequence = Long.MAX_VALUE;

    long proposedMillis = Context.NEVER;

    /** At a home node: the end of the bundles that the last timeout sent again. */
    long resentSequence = -1;

    /** At a home node: the bytes that the leader may still request again. */
    long requestCreditBytes;

    /** At the leader: when it last asked this queue's sender to fill a gap. Another sender's gap may be forged. */
    long gapRequestedMillis = Context.NEVER;

    /** At a home node: when the first bundle was last behind a gap or the end of a run, where no leader could take it. */
    long blockedMillis = Context.NEVER;

    private final NavigableMap<Long, QueuedBundle> bundlesByEnd = new TreeMap<>();
    private final Consumer<QueuedBundle> onRemove;

    ProducerQueue(Consumer<QueuedBundle> onRemove) {
        this.onRemove = onRemove;
    }

    boolean isEmpty() {
        return bundlesByEnd.isEmpty();
    }

    void recordProposed(long nextSequence, long nowMillis) {
        if (nextSequence > proposedSequence) {
            proposedMillis = nowMillis;
        }
        proposedSequence = nextSequence;
    }

    boolean contains(Bundle bundle) {
        QueuedBundle queued = bundlesByEnd.get(bundle.getEndSequence());
        return queued != null
                && queued.bundle.getSignature().equals(bundle.getSignature())
                && queued.bundle.getFirstSequence() <= bundle.getFirstSequence();
    }

    @Nullable
    QueuedBundle findByEnd(long endSequence) {
        return bundlesByEnd.get(endSequence);
    }

    /** Adds a bundle in place of any other with the same end. */
    void add(QueuedBundle queued) {
        QueuedBundle replaced = bundlesByEnd.put(queued.bundle.getEndSequence(), queued);
        if (replaced != null) {
            onRemove.accept(replaced);
        }
    }

    /** Returns the bundles that end after {@code sequence}, in order. */
    Collection<QueuedBundle> getAfter(long sequence) {
        return bundlesByEnd.tailMap(sequence, false).values();
    }

    /** Returns consecutive bundles that continue {@code producer} in {@code ledger}, up to {@code byteLimit} and the entries of one block. */
    List<Bundle> findRun(LedgerState ledger, ProducerId producer, long byteLimit) {
        List<Bundle> run = new ArrayList<>();
        ProducerState end = ledger.getProducerState(producer);
        long byteCount = 0;
        long lastEndSequence = end.nextSequence() + Limits.MAX_BLOCK_ENTRY_COUNT;
        for (QueuedBundle queued : bundlesByEnd
                .subMap(end.nextSequence(), false, lastEndSequence, true)
                .values()) {
            // A run is concatenated, so only its first bundle may have a session nonce.
            Bundle next = run.isEmpty() ? ledger.findContinuation(queued.bundle) : queued.bundle.findContinuation(end);
            if (next != null) {
                run.add(next);
                end = next.getEnd();
                byteCount += next.getEncodedLength();
                if (byteCount >= byteLimit) {
                    break;
                }
            }
        }
        return run;
    }

    /** Returns whether the bundles up to the first that ends after {@code sequence} form one run. A block takes only one. */
    boolean isSingleRunThrough(long sequence) {
        ProducerState end = null;
        for (QueuedBundle queued : bundlesByEnd.values()) {
            if (end != null && queued.bundle.findContinuation(end) == null) {
                return false;
            }
            if (queued.bundle.getEndSequence() > sequence) {
                break;
            }
            end = queued.bundle.getEnd();
        }
        return true;
    }

    void removeThrough(long sequence) {
        Map<Long, QueuedBundle> passed = bundlesByEnd.headMap(sequence, true);
        passed.values().forEach(onRemove);
        passed.clear();
    }

    void removeOlderThan(long timeMillis) {
        bundlesByEnd.values().removeIf(queued -> {
            if (queued.queuedMillis < timeMillis) {
                onRemove.accept(queued);
            }
            return queued.queuedMillis < timeMillis;
        });
    }

    void clear() {
        removeThrough(Long.MAX_VALUE);
    }
}

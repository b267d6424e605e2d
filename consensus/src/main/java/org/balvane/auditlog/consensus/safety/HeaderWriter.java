package org.balvane.auditlog.consensus.safety;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;

/**
 * Keeps the held headers in the header file. The header of a block in flight is written only if it outlasts two periodic writes,
 * so normal operation writes nothing: a vote is preceded by the write of its block or of {@link VoteState#earlyHeaders}.
 * Any other header is written at the next tick.
 */
final class HeaderWriter {
    private final Context context;
    private final BlockTree tree;
    private final Supplier<Stream<HeldHeader>> streamHeaders;
    private final UnverifiedHeaders unverified;
    private final LongSupplier getRepairMillis;
    private RetainedHeaders written = RetainedHeaders.EMPTY;
    private long nextPeriodicMillis = Context.NEVER;
    private long earliestWriteMillis = Context.NEVER;

    HeaderWriter(
            Context context,
            BlockTree tree,
            Supplier<Stream<HeldHeader>> streamHeaders,
            UnverifiedHeaders unverified,
            LongSupplier getRepairMillis) {
        this.context = context;
        this.tree = tree;
        this.streamHeaders = streamHeaders;
        this.unverified = unverified;
        this.getRepairMillis = getRepairMillis;
    }

    void setWritten(RetainedHeaders stored) {
        written = stored;
    }

    void tick() {
        long nowMillis = context.getTimeMillis();
        if (nowMillis < earliestWriteMillis) {
            return;
        }
        boolean isPeriodic = nowMillis >= nextPeriodicMillis;
        // The first write covers what was stored before the restart, which a snapshot or a vote may soon replace.
        boolean isFirstWrite = nextPeriodicMillis == Context.NEVER;
        boolean isDue = isPeriodic;
        List<HeldHeader> headers = streamHeaders.get().toList();
        List<HeldHeader> unverifiedHeaders = unverified.streamHeaders().toList();
        for (HeldHeader held :
                Stream.concat(headers.stream(), unverifiedHeaders.stream()).toList()) {
            if (!held.isPersistent && (isFirstWrite || (isPeriodic && held.isAged) || !isInFlight(held))) {
                held.isPersistent = true;
                isDue = true;
            }
            held.isAged |= isPeriodic;
        }
        if (isPeriodic) {
            nextPeriodicMillis = nowMillis + EquivocationDetector.OFFER_INTERVAL_MILLIS;
        }
        if (isDue) {
            writeIfChanged(new RetainedHeaders(
                    selectPersistent(headers, true),
                    selectPersistent(headers, false),
                    selectPersistent(unverifiedHeaders, false)));
        }
    }

    /** Returns whether an honest node has stored the header, or its payload is arriving and a lost part may still be repaired. */
    private boolean isInFlight(HeldHeader held) {
        PendingBlock block = tree.find(held.key);
        if (block == null || block.invalid) {
            return false;
        }
        boolean isArriving = block.block != null
                || block.busy
                || !block.holders.isEmpty()
                || held.getHeader().payload().dataChunkCount()
                        > context.getCommittee().getFaultLimit();
        boolean isRecent = context.getTimeMillis() - held.arrivalMillis < getRepairMillis.getAsLong();
        return block.endorsed || block.durable || block.prepareSignature != null || (isArriving && isRecent);
    }

    private static List<SignedHeader> selectPersistent(List<HeldHeader> headers, boolean isProposed) {
        return headers.stream()
                .filter(held -> held.isPersistent && held.isProposed == isProposed)
                .map(held -> held.signed)
                .toList();
    }

    private void writeIfChanged(RetainedHeaders current) {
        if (current.equals(written)) {
            return;
        }
        long startMillis = context.getTimeMillis();
        written = current;
        earliestWriteMillis = Long.MAX_VALUE;
        context.store.writeRetainedHeaders(current, () -> {
            long endMillis = context.getTimeMillis();
            earliestWriteMillis = endMillis + EquivocationDetector.computeDiskPauseMillis(endMillis - startMillis);
        });
    }
}

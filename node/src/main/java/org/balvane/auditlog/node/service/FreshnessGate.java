package org.balvane.auditlog.node.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;

/** Holds a read until the node's checkpoint is current enough for it, or refuses it. Confined to the event loop. */
final class FreshnessGate {
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The read needs {@code requiredSize} leaves, and waits for {@code desiredSize} while it has time. */
    private record Waiter(
            ClientSession session,
            long requestId,
            long requiredSize,
            long desiredSize,
            long startNanos,
            Consumer<CertifiedHeader> onReady) {}

    private final ServiceContext context;
    private final List<Waiter> waiters = new ArrayList<>();

    FreshnessGate(ServiceContext context) {
        this.context = context;
    }

    /** Calls {@code onReady} with the checkpoint to answer from, or responds to the request with a refusal. */
    void admit(
            ClientSession session,
            long requestId,
            Freshness freshness,
            long desiredSize,
            Consumer<CertifiedHeader> onReady) {
        CertifiedHeader stored = context.replica().getCheckpoint();
        // A reader that asks only for what its receipt covers needs no quorum, and so no recovery.
        if (freshness.confirm()
                || !context.replica().wasDiskIntact()
                || freshness.knownTreeSize() == 0
                || stored == null
                || stored.header().treeSize() < freshness.knownTreeSize()) {
            context.requireCheckpoint();
        }
        Waiter waiter = new Waiter(
                session,
                requestId,
                freshness.knownTreeSize(),
                Math.max(desiredSize, freshness.knownTreeSize()),
                System.nanoTime(),
                onReady);
        if (!freshness.confirm()) {
            addWaiter(waiter);
            return;
        }
        context.replica().confirmFreshness(confirmed -> {
            if (confirmed) {
                addWaiter(waiter);
            } else {
                session.respond(
                        requestId,
                        new Response.Refusal(
                                RefusalReason.UNAVAILABLE,
                                "the node cannot confirm with a quorum that its log is current"));
            }
        });
    }

    /** Releases the reads that the checkpoint now covers, and those that have waited too long. */
    void releaseWaiters() {
        waiters.removeIf(this::tryRelease);
    }

    private void addWaiter(Waiter waiter) {
        if (!tryRelease(waiter)) {
            waiters.add(waiter);
        }
    }

    private boolean tryRelease(Waiter waiter) {
        if (!waiter.session().isOpen()) {
            return true;
        }
        CertifiedHeader checkpoint = Objects.requireNonNull(context.replica().getCheckpoint());
        long treeSize = checkpoint.header().treeSize();
        if (treeSize < waiter.desiredSize() && System.nanoTime() - waiter.startNanos() < MAX_WAIT_NANOS) {
            return false;
        }
        if (treeSize < waiter.requiredSize()) {
            waiter.session()
                    .respond(
                            waiter.requestId(),
                            new Response.Refusal(
                                    RefusalReason.BEHIND,
                                    "the node's tree size is " + treeSize + "; the reader's receipt has "
                                            + waiter.requiredSize()));
        } else {
            waiter.onReady().accept(checkpoint);
        }
        return true;
    }
}

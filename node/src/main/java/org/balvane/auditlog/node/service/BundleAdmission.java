package org.balvane.auditlog.node.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Verifies the bundles of one session, in order and off the event loop, and submits them to the replica. */
final class BundleAdmission {
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    /** The heap of a parsed entry beside its encoding. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** Bounds how long one session holds a compute thread. */
    private static final int MAX_BATCH_BUNDLE_COUNT = 32;

    private record Submission(long requestId, ClientCertificate certificate, Bundle bundle) {
        long getHeapBytes() {
            return bundle.getEncodedLength() + (bundle.getEntries().size() + 4L) * ENTRY_OVERHEAD_BYTES;
        }
    }

    private final ServiceContext context;
    private final ClientSession session;
    private final ProducerId producer;
    private final ReceiptTracker receipts;
    private final Deque<Submission> queue = new ArrayDeque<>();
    private long queuedBytes;

    /** The lowest refused sequence number. Bundles after it could only wait in the replica's queue, so they are refused too. */
    private long refusedSequence = Long.MAX_VALUE;

    BundleAdmission(ServiceContext context, ClientSession session, ProducerId producer) {
        this.context = context;
        this.session = session;
        this.producer = producer;
        this.receipts = new ReceiptTracker(context, session, producer);
    }

    ReceiptTracker getReceiptTracker() {
        return receipts;
    }

    void submit(long requestId, Request.Append append) {
        Submission submission = new Submission(requestId, append.certificate(), append.bundle());
        try {
            checkRequest(submission);
            if (!context.appendBudget().tryAcquire(producer.member(), submission.getHeapBytes())) {
                throw createOverload();
            }
        } catch (RefusalException e) {
            refuse(submission, e.toRefusal());
            return;
        }
        queue.addLast(submission);
        queuedBytes += submission.getHeapBytes();
        session.setAppendQueueFull(queuedBytes >= MAX_QUEUED_BYTES);
        if (queue.size() == 1) {
            verifyBatch();
        }
    }

    void close() {
        context.appendBudget().release(producer.member(), queuedBytes);
        queuedBytes = 0;
        queue.clear();
        receipts.close();
    }

    private void checkRequest(Submission submission) {
        Bundle bundle = submission.bundle();
        if (!bundle.getProducer().equals(producer)) {
            throw new RefusalException(
                    RefusalReason.INVALID,
                    "the bundle is of producer " + bundle.getProducer() + "; this connection serves " + producer);
        }
        if (!submission.certificate().client().equals(producer.getClientId())) {
            throw new RefusalException(
                    RefusalReason.FORBIDDEN,
                    "the certificate is for " + submission.certificate().client() + "; expected "
                            + producer.getClientId());
        }
        if (bundle.getEncodedLength() > Limits.MAX_SUBMITTED_BUNDLE_BYTES) {
            throw new RefusalException(
                    RefusalReason.INVALID,
                    "the bundle has " + bundle.getEncodedLength() + " bytes; the limit is "
                            + Limits.MAX_SUBMITTED_BUNDLE_BYTES);
        }
        if (bundle.getFirstSequence() == 0 && !bundle.getStart().equalsIgnoringNonce(ProducerState.INITIAL)) {
            throw new RefusalException(RefusalReason.INVALID, "sequence 0 has a previous leaf hash; expected zero");
        }
        context.requireCheckpoint();
    }

    /** One task per bundle would limit a producer to one bundle per turn of the event loop, which is slow on a busy host. */
    private void verifyBatch() {
        List<Submission> batch = queue.stream().limit(MAX_BATCH_BUNDLE_COUNT).toList();
        LedgerState state = context.replica().getState();
        context.verifications()
                .submit(
                        session,
                        () -> batch.stream()
                                .map(submission -> createOutcome(submission, state))
                                .toList(),
                        this::finishBatch,
                        refusal -> finishBatch(batch.stream()
                                .<Runnable>map(submission -> () -> refuse(submission, refusal))
                                .toList()));
    }

    private void finishBatch(List<Runnable> outcomes) {
        for (int index = 0; index < outcomes.size(); index++) {
            long heapBytes = queue.removeFirst().getHeapBytes();
            queuedBytes -= heapBytes;
            context.appendBudget().release(producer.member(), heapBytes);
        }
        if (!queue.isEmpty()) {
            verifyBatch();
        }
        outcomes.stream().takeWhile(_ -> session.isOpen()).forEach(Runnable::run);
        session.setAppendQueueFull(queuedBytes >= MAX_QUEUED_BYTES);
    }

    /** Runs on any thread, and returns what the event loop must do with {@code submission}. */
    private Runnable createOutcome(Submission submission, LedgerState state) {
        try {
            verify(submission, state);
            return () -> admit(submission);
        } catch (RefusalException e) {
            return () -> refuse(submission, e.toRefusal());
        }
    }

    private static void verify(Submission submission, LedgerState state) {
        int shard = state.getHeader().origin().shard();
        Committee committee = state.getConfigurations().getCommittee(shard);
        ClientCertificate certificate = submission.certificate();
        if (!certificate.publicKey().equals(state.findClientKey(certificate.client()))
                && !certificate.isAuthentic(committee)) {
            throw new RefusalException(
                    RefusalReason.FORBIDDEN,
                    "the certificate lacks the signature of member "
                            + certificate.client().member() + "'s admin key");
        }
        if (!submission.bundle().isSignedBy(certificate.publicKey(), committee)) {
            throw new RefusalException(
                    RefusalReason.INVALID, "the signature of " + submission.bundle() + " is invalid");
        }
        if (!submission.bundle().routesTo(committee)) {
            throw new RefusalException(
                    RefusalReason.INVALID, "a key of " + submission.bundle() + " does not route to shard " + shard);
        }
    }

    private void admit(Submission submission) {
        Bundle bundle = submission.bundle();
        LedgerState state = context.replica().getState();
        ProducerState logEnd = state.getProducerState(producer);
        // Null if the log already holds the bundle or contradicts it; the tracker then answers from the log.
        Bundle unsaved = bundle.getFirstSequence() > logEnd.nextSequence() ? bundle : state.findContinuation(bundle);
        try {
            if (bundle.getFirstSequence() > Math.max(refusedSequence, logEnd.nextSequence())) {
                throw new RefusalException(
                        RefusalReason.OVERLOADED,
                        "the bundle follows sequence " + refusedSequence + ", which was refused");
            }
            if (unsaved == null && bundle.getStart().equalsIgnoringNonce(logEnd)) {
                throw new RefusalException(
                        RefusalReason.BEHIND,
                        "the bundle has a session nonce, but the node is at ledger version " + state.getVersion());
            }
            String violation = unsaved == null ? null : state.findAppendViolation(producer, submission.certificate());
            if (violation != null) {
                throw new RefusalException(
                        RefusalReason.FORBIDDEN, "producer " + producer + " cannot append: " + violation);
            }
            if (!receipts.tryAdd(submission.requestId(), bundle)) {
                throw createOverload();
            }
            RefusalReason reason =
                    unsaved == null ? null : context.replica().submitBundle(submission.certificate(), unsaved);
            if (reason != null) {
                receipts.remove(bundle.getFirstSequence());
                throw reason == RefusalReason.OVERLOADED
                        ? createOverload()
                        : new RefusalException(
                                reason, "the node is catching up, or hears fewer than a quorum of its shard");
            }
        } catch (RefusalException e) {
            refuse(submission, e.toRefusal());
            return;
        }
        if (bundle.getEndSequence() > refusedSequence) {
            refusedSequence = Long.MAX_VALUE;
        }
        receipts.answerFromLog();
    }

    private RefusalException createOverload() {
        return new RefusalException(RefusalReason.OVERLOADED, "the queue of member " + producer.member() + " is full");
    }

    private void refuse(Submission submission, Response.Refusal refusal) {
        if (refusal.reason() == RefusalReason.OVERLOADED) {
            refusedSequence = Math.min(refusedSequence, submission.bundle().getFirstSequence());
        }
        session.notifyClient(submission.requestId(), refusal);
    }
}

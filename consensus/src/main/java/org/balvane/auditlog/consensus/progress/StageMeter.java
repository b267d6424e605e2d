package org.balvane.auditlog.consensus.progress;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.consensus.AppendStage;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ProducerId;

/** Reports the {@link AppendStage}s of each block, and of one submitted bundle per tick. No decision depends on it. */
public final class StageMeter {
    /** A bundle that was withdrawn or superseded never appears in the log. */
    private static final long MAX_SAMPLE_AGE_MILLIS = 30_000;

    private record Sample(ProducerId producer, long endSequence, long submittedMillis) {}

    private final Context context;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long sampledMillis = Context.NEVER;

    public StageMeter(Context context) {
        this.context = context;
    }

    public void recordSubmission(Bundle bundle) {
        long now = context.getTimeMillis();
        if (now - sampledMillis >= Context.TICK_MILLIS) {
            sampledMillis = now;
            samples.add(new Sample(bundle.getProducer(), bundle.getEndSequence(), now));
            while (now - samples.getFirst().submittedMillis() > MAX_SAMPLE_AGE_MILLIS) {
                samples.removeFirst();
            }
        }
    }

    /** Takes the blocks of one checkpoint, oldest first, as they enter the log. */
    public void recordCommit(List<PendingBlock> chain) {
        long now = context.getTimeMillis();
        long certifiedMillis = chain.getLast().getCertifiedMillis();
        for (PendingBlock block : chain) {
            // A block that was fetched after its checkpoint has no prepare time.
            if (block.getQuorumPreparedMillis() != Context.NEVER) {
                reportStage(AppendStage.PREPARE, block.getFirstSeenMillis(), block.getQuorumPreparedMillis());
                reportStage(AppendStage.CERTIFY, block.getQuorumPreparedMillis(), certifiedMillis);
            }
            reportStage(AppendStage.APPLY, certifiedMillis, now);
            if (!samples.isEmpty()) {
                for (Bundle bundle :
                        Objects.requireNonNull(block.findBlock()).payload().bundles()) {
                    samples.removeIf(sample -> tryReportSample(sample, bundle, block));
                }
            }
        }
    }

    private boolean tryReportSample(Sample sample, Bundle bundle, PendingBlock block) {
        // The leader may have concatenated several bundles.
        if (!sample.producer().equals(bundle.getProducer()) || sample.endSequence() > bundle.getEndSequence()) {
            return false;
        }
        reportStage(AppendStage.INCLUSION, sample.submittedMillis(), block.getFirstSeenMillis());
        reportStage(AppendStage.TOTAL, sample.submittedMillis(), context.getTimeMillis());
        return true;
    }

    private void reportStage(AppendStage stage, long startMillis, long endMillis) {
        context.listener.onStage(stage, Math.max(0, endMillis - startMillis));
    }
}

package org.balvane.auditlog.consensus.progress;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.consensus.runtime.Context;

/**
 * Recognizes a longer route: a delay that rises in one step and then stays level (journal/route-changes.md). A queue
 * that grows so fast keeps growing, drains, or overflows, which shows as loss. A pause of the peer delays any one
 * sample, before or after the step, so no single sample decides.
 */
final class DelayStepDetector {
    private static final int MAX_SAMPLE_COUNT = 8;
    private static final long MIN_STEP_MILLIS = 2 * Context.TICK_MILLIS;

    private final List<Double> samplesMillis = new ArrayList<>();

    /**
     * Takes a delay above that of the known route, and returns the step that it confirms, or 0.
     *
     * @param jitterMillis the usual variation of the delay without a queue
     */
    double addSample(double excessMillis, double jitterMillis) {
        samplesMillis.add(excessMillis);
        if (samplesMillis.size() > MAX_SAMPLE_COUNT) {
            samplesMillis.removeFirst();
        }
        int beforeIndex = samplesMillis.size() - 1;
        while (beforeIndex >= 0 && samplesMillis.get(beforeIndex) >= excessMillis - jitterMillis) {
            beforeIndex--;
        }
        if (beforeIndex < 0) {
            return 0;
        }
        List<Double> afterStep = samplesMillis.subList(beforeIndex + 1, samplesMillis.size());
        double stepMillis = Collections.min(afterStep);
        // The busier the hosts are, the more samples in a row may have waited for a processor. On idle ones, none has.
        int delayedCount = (int) (2 * (jitterMillis / PathSample.MAX_JITTER_MILLIS - 1));
        double beforeMillis =
                Collections.min(samplesMillis.subList(Math.max(0, beforeIndex - delayedCount), beforeIndex + 1));
        boolean wasQueueEmpty = beforeMillis <= jitterMillis;
        boolean isAbrupt = stepMillis > MIN_STEP_MILLIS + Math.max(0, beforeMillis - PathSample.MAX_JITTER_MILLIS);
        // A growing queue must not pass for jitter, so the newest sample may hardly exceed the one that it matches.
        boolean isLevel = afterStep.stream()
                        .filter(sampleMillis -> sampleMillis >= excessMillis - PathSample.MAX_JITTER_MILLIS
                                && sampleMillis <= excessMillis + jitterMillis)
                        .count()
                > 1;
        if (!wasQueueEmpty || !isAbrupt || !isLevel) {
            return 0;
        }
        samplesMillis.clear();
        samplesMillis.add(excessMillis - stepMillis);
        return stepMillis;
    }
}

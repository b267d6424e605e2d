package org.balvane.auditlog.testkit.history;

/** P8: while a healthy quorum is connected, 10 seconds never pass without a newly sent append being saved. */
final class ProgressChecker {
    private static final long MAX_WAIT_US = 10_000_000;

    private ProgressChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        Responsiveness responsiveness = new Responsiveness(record.history());
        for (History.Period period : record.history().listPeriods()) {
            if (period.conditions().healthy().size() >= record.computeQuorum()) {
                Responsiveness.Wait wait = responsiveness.findLongestWait(period);
                verdict.require(
                        wait.durationUs() <= MAX_WAIT_US,
                        () -> "nothing sent from %d ms after '%s' was saved for %d ms"
                                .formatted(
                                        (wait.sentUs() - period.startUs()) / 1000,
                                        period.conditions().cause(),
                                        wait.durationUs() / 1000));
            }
        }
    }
}

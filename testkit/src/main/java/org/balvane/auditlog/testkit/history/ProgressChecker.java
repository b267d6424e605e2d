package org.balvane.auditlog.testkit.history;

import java.util.List;

/**
 * P8: while a healthy quorum is connected, neither the shard nor any honest member waits over 10 seconds until a newly
 * sent append is saved. A further fault restarts that time; the end of one does not.
 */
final class ProgressChecker {
    private static final long MAX_WAIT_US = 10_000_000;

    private ProgressChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        checkWaits(record, Responsiveness.ofShard(record.history()), "any member", verdict);
        Responsiveness.ofHonestMembers(record.history())
                .forEach((member, responsiveness) -> checkWaits(record, responsiveness, "member " + member, verdict));
    }

    private static void checkWaits(ShardRecord record, Responsiveness responsiveness, String sender, Verdict verdict) {
        List<History.Period> periods = record.history().listPeriods();
        for (History.Period period : periods) {
            List<Integer> healthy = period.conditions().healthy();
            if (healthy.size() >= record.computeQuorum()) {
                long cutoffUs =
                        period.findEndUs(periods, later -> later.healthy().containsAll(healthy));
                Responsiveness.Wait wait = responsiveness.findLongestWait(period.startUs(), period.endUs(), cutoffUs);
                verdict.require(
                        wait.durationUs() <= MAX_WAIT_US,
                        () -> "nothing that %s sent from %d ms after '%s' was saved for %d ms"
                                .formatted(
                                        sender,
                                        (wait.sentUs() - period.startUs()) / 1000,
                                        period.conditions().cause(),
                                        wait.durationUs() / 1000));
            }
        }
    }
}

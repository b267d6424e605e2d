package org.balvane.auditlog.audit;

import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.storage.Expiry;
import org.jspecify.annotations.Nullable;

/**
 * Judges deletions by the retention policies of one shard's verified log. A deletion is allowed if it was at any time in that log. Where the
 * end of an epoch is unknown, only its lower bound excuses a gap, and only its upper bound accuses a member. Not thread-safe.
 */
final class RetentionCheck {
    /** By epoch, the earliest and the latest verified log time at which it was active. */
    private final NavigableMap<Integer, Long> firstTimes = new TreeMap<>();

    private final NavigableMap<Integer, Long> lastTimes = new TreeMap<>();
    /** By the epoch in which it was pending. */
    private final Map<Integer, ShardHistory.Announcement> announcements = new TreeMap<>();

    private ConfigurationChain chain;

    RetentionCheck(ConfigurationChain chain) {
        this.chain = chain;
    }

    /** {@code known} has the epochs of all headers, and no configuration that contradicts the log. */
    void setConfigurations(ConfigurationChain known) {
        chain = known;
    }

    /** Notes the epoch and log time of a verified header. */
    void addHeader(BlockHeader header) {
        addTime(header.epoch(), header.summary().timeMillis());
        if (header.handover() == Handover.CONFIGURATION) {
            addActivation(header.epoch() + 1, header.summary().timeMillis());
        }
    }

    void addActivation(int epoch, long timeMillis) {
        addTime(epoch - 1, timeMillis);
        addTime(epoch, timeMillis);
    }

    void addAnnouncement(ShardHistory.Announcement announcement) {
        announcements.merge(
                announcement.successor().epoch() - 1, announcement, ShardHistory.Announcement::selectEarlier);
    }

    /** Returns whether a retention has ended for the blocks up to one with the log time {@code timeMillis}. */
    boolean hasExpired(long timeMillis) {
        return lastTimes.entrySet().stream().anyMatch(epochEnd -> {
            RetentionPolicy policy = findPolicy(epochEnd.getKey());
            return policy != null
                    && policy.retentionMillis() != null
                    && timeMillis
                            < policy.computeCutoffMillis(
                                    findLastAllowedTime(epochEnd.getKey(), epochEnd.getValue(), timeMillis));
        });
    }

    /** Returns {@code endMillis}, or the earlier time from which a successor that was pending in {@code epoch} kept the block of {@code timeMillis}. */
    private long findLastAllowedTime(int epoch, long endMillis, long timeMillis) {
        ShardHistory.Announcement pending = announcements.get(epoch);
        return pending != null && isKeptBy(pending, endMillis, timeMillis) ? pending.timeMillis() : endMillis;
    }

    private static boolean isKeptBy(ShardHistory.Announcement pending, long endMillis, long timeMillis) {
        RetentionPolicy policy = RetentionPolicy.find(pending.successor());
        return policy != null && timeMillis >= policy.computeCutoffMillis(endMillis);
    }

    /** Returns why no policy allowed the member's {@code expiry}, or null. One that was signed without a policy needs none. */
    @Nullable
    String findViolation(Expiry expiry) {
        int epoch = Math.min(expiry.signerEpoch(), lastTimes.lastKey());
        Map.Entry<Integer, Long> nextStart = firstTimes.higherEntry(epoch);
        Long cutoffMillis =
                findViolatedCutoff(expiry, epoch, (nextStart == null ? lastTimes.lastEntry() : nextStart).getValue());
        return cutoffMillis == null
                ? null
                : expiry + ", but the retention policy of epoch " + epoch + " keeps the entries from "
                        + Instant.ofEpochMilli(cutoffMillis) + " on";
    }

    /**
     * Returns why {@code expiry} is not known to precede the current policy, which forbids it, or null. Its signer chose the record's epoch,
     * so only a quorum can confirm that.
     */
    @Nullable
    String findUnconfirmedEpoch(Expiry expiry) {
        long timeMillis = expiry.header().summary().timeMillis();
        Long acceptedMillis = chain.getNewest().extension().settings().get(Expiry.ACCEPTED_SETTING);
        int epoch = lastTimes.lastKey();
        long endMillis = lastTimes.lastEntry().getValue();
        ShardHistory.Announcement pending = announcements.get(epoch);
        boolean isKeptByPending =
                pending != null && isKeptBy(pending, endMillis, timeMillis) && !hasExpired(timeMillis);
        if ((findViolatedCutoff(expiry, epoch, endMillis) == null && !isKeptByPending)
                || (acceptedMillis != null && timeMillis <= acceptedMillis)) {
            return null;
        }
        return expiry + ". The retention policy of epoch " + (isKeptByPending ? epoch + 1 : epoch)
                + " keeps them, and only that member's word places the expiry in the earlier epoch "
                + expiry.signerEpoch() + "; add a copy that has them, or have a quorum confirm it with"
                + " 'configuration propose --accept-expiry " + Instant.ofEpochMilli(timeMillis) + "'";
    }

    /** Returns the cutoff of the policy of {@code epoch} at {@code endMillis} if {@code expiry} exceeds it, and no retention has ended. */
    private @Nullable Long findViolatedCutoff(Expiry expiry, int epoch, long endMillis) {
        RetentionPolicy policy = findPolicy(epoch);
        long timeMillis = expiry.header().summary().timeMillis();
        return policy == null || timeMillis < policy.computeCutoffMillis(endMillis) || hasExpired(timeMillis)
                ? null
                : Math.max(0, policy.computeCutoffMillis(endMillis));
    }

    /** A coded header can end the newest known epoch. */
    private @Nullable RetentionPolicy findPolicy(int epoch) {
        return epoch > chain.getEpoch() ? null : RetentionPolicy.find(chain.getConfiguration(epoch));
    }

    private void addTime(int epoch, long timeMillis) {
        firstTimes.merge(epoch, timeMillis, Math::min);
        lastTimes.merge(epoch, timeMillis, Math::max);
    }
}

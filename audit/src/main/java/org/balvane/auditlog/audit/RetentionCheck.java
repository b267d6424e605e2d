package org.balvane.auditlog.audit;

import java.time.Instant;
import java.util.List;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.storage.Expiry;
import org.jspecify.annotations.Nullable;

/**
 * Judges deletions by the retention policies of one shard's verified log. A deletion is allowed if it was at any time in that log.
 *
 * @param activations those in the verified log, in order
 * @param endMillis the log time at which that log ends, in the newest epoch of {@code chain}
 */
record RetentionCheck(ConfigurationChain chain, List<ShardReport.Activation> activations, long endMillis) {
    /** Returns whether a retention has ended for the blocks up to one with the log time {@code timeMillis}. */
    boolean hasExpired(long timeMillis) {
        for (int epoch = chain.getEpoch(); epoch >= 0; epoch--) {
            RetentionPolicy policy = RetentionPolicy.find(chain.getConfiguration(epoch));
            if (policy != null
                    && policy.retentionMillis() != null
                    && timeMillis < policy.computeCutoffMillis(findEndMillis(epoch))) {
                return true;
            }
        }
        return false;
    }

    /** Returns why no policy allowed the member's {@code expiry}, or null. One that was signed without a policy needs none. */
    @Nullable
    String findViolation(Expiry expiry) {
        int epoch = Math.min(expiry.signerEpoch(), chain.getEpoch());
        RetentionPolicy policy = RetentionPolicy.find(chain.getConfiguration(epoch));
        long timeMillis = expiry.header().summary().timeMillis();
        return policy == null || timeMillis < policy.computeCutoffMillis(findEndMillis(epoch)) || hasExpired(timeMillis)
                ? null
                : expiry + ", but the retention policy of epoch " + epoch + " keeps the entries from "
                        + Instant.ofEpochMilli(Math.max(0, policy.computeCutoffMillis(findEndMillis(epoch)))) + " on";
    }

    /** Returns whether only an earlier epoch allows {@code expiry}. Its signer chose that epoch, so it may have signed later. */
    boolean restsOnEarlierEpoch(Expiry expiry) {
        Configuration newest = chain.getNewest();
        RetentionPolicy policy = RetentionPolicy.find(newest);
        long timeMillis = expiry.header().summary().timeMillis();
        return policy != null && timeMillis >= policy.computeCutoffMillis(endMillis) && !hasExpired(timeMillis);
    }

    /** Returns 0 for an epoch whose end the verified log lacks. */
    private long findEndMillis(int epoch) {
        return epoch == chain.getEpoch()
                ? endMillis
                : activations.stream()
                        .filter(activation -> activation.epoch() == epoch + 1)
                        .mapToLong(ShardReport.Activation::timeMillis)
                        .findFirst()
                        .orElse(0);
    }
}

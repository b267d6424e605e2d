package org.balvane.auditlog.custody;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * The configurations whose retention policies a deletion must all satisfy. A prohibition applies from its signing until a successor
 * without it is active, so they reach from a shard's active epoch to the newest signed one.
 */
public final class BindingPolicies {
    private final int activeEpoch;
    private final List<Configuration> configurations = new ArrayList<>();

    /** {@code activeEpoch} is the shard's epoch or an earlier one, and {@code known} has it. */
    public BindingPolicies(ConfigurationChain known, int activeEpoch) {
        this.activeEpoch = activeEpoch;
        configurations.add(known.getConfiguration(activeEpoch));
        addSuccessors(known);
    }

    public void addSuccessors(ConfigurationChain known) {
        for (int epoch = activeEpoch + 1; epoch <= known.getEpoch(); epoch++) {
            configurations.add(known.getConfiguration(epoch));
        }
    }

    /** Adds the successors that are active or pending in {@code state}, which may be of any shard. */
    public void addSuccessors(LedgerState state) {
        addSuccessors(state.getConfigurations());
        SignedConfiguration pending = state.getPendingConfiguration();
        if (pending != null && pending.configuration().epoch() > activeEpoch) {
            configurations.add(pending.configuration());
        }
    }

    /** Returns the longest retention with every hold, or null if no configuration has a policy. */
    public @Nullable RetentionPolicy findStrictest() {
        SortedMap<String, Long> holds = new TreeMap<>();
        streamPolicies()
                .forEach(policy ->
                        policy.holds().forEach((name, sinceMillis) -> holds.merge(name, sinceMillis, Math::min)));
        Long retentionMillis = streamPolicies()
                .map(RetentionPolicy::retentionMillis)
                .filter(Objects::nonNull)
                .max(Long::compare)
                .orElse(null);
        return retentionMillis == null && holds.isEmpty() ? null : new RetentionPolicy(retentionMillis, holds);
    }

    /** Returns whether every configuration has a retention. One without it keeps the coded ranges for ever. */
    boolean allowRangeExpiry() {
        return streamPolicies()
                        .filter(policy -> policy.retentionMillis() != null)
                        .count()
                == configurations.size();
    }

    private Stream<RetentionPolicy> streamPolicies() {
        return configurations.stream().map(RetentionPolicy::find).filter(Objects::nonNull);
    }
}

package org.balvane.auditlog.audit;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.storage.Expiry;

/** Describes every difference between two configurations, for those who sign or audit a successor. */
public final class ConfigurationChanges {
    private ConfigurationChanges() {}

    /** Returns one line per change. {@code next} extends {@code previous}. */
    public static List<String> describe(Configuration previous, Configuration next) {
        List<String> changes = new ArrayList<>();
        for (int member = 0; member < next.getSlotCount(); member++) {
            Member after = next.members().get(member);
            if (member >= previous.getSlotCount() || (next.isVoter(member) && !previous.isVoter(member))) {
                changes.add("member " + member + " (" + after.name() + "): "
                        + (next.isVoter(member) ? "joins" : "listed as retired") + " at "
                        + String.join(",", after.addresses())
                        + ", admin key " + after.adminKey().bytes().toBase64() + ", signing key "
                        + after.signingKey().bytes().toBase64()
                        + ", TLS authority with SHA-256 " + Hash.compute(after.tlsAuthority()));
                continue;
            }
            Member before = previous.members().get(member);
            String prefix = "member " + member + " (" + before.name() + "): ";
            if (previous.isVoter(member) && !next.isVoter(member)) {
                changes.add(prefix + "leaves");
            }
            if (!before.name().equals(after.name())) {
                changes.add(prefix + "replaced by " + after.name() + ", who starts without a ban or strikes");
            }
            if (!before.adminKey().equals(after.adminKey())) {
                changes.add(prefix + "new admin key " + after.adminKey().bytes().toBase64());
            }
            if (!before.signingKey().equals(after.signingKey())) {
                changes.add(
                        prefix + "new signing key " + after.signingKey().bytes().toBase64());
            }
            if (!before.tlsAuthority().equals(after.tlsAuthority())) {
                changes.add(prefix + "new TLS authority with SHA-256 " + Hash.compute(after.tlsAuthority()));
            }
            for (int shard = 0; shard < next.shardCount(); shard++) {
                if (!before.addresses().get(shard).equals(after.addresses().get(shard))) {
                    changes.add(prefix + "shard " + shard + " moves to "
                            + after.addresses().get(shard));
                }
            }
        }
        if (next.getVoterCount() != previous.getVoterCount()) {
            changes.add("the quorum is " + next.getQuorum() + " of " + next.getVoterCount() + " members, of whom "
                    + next.getFaultLimit() + " may be faulty");
        }
        subtract(previous.auditors(), next.auditors())
                .forEach(auditor -> changes.add("auditor " + auditor.name() + ": removed"));
        subtract(next.auditors(), previous.auditors())
                .forEach(auditor -> changes.add("auditor " + auditor.name() + ": added, TLS authority with SHA-256 "
                        + Hash.compute(auditor.tlsAuthority())));
        subtract(next.revokedClients(), previous.revokedClients()).forEach(client -> changes.add(client + ": revoked"));
        subtract(previous.revokedClients(), next.revokedClients())
                .forEach(client -> changes.add(client + ": no longer revoked"));
        for (RecoveryPoint point : next.extension().recoveryPoints()) {
            changes.add("shard " + point.shard() + ": restarts after a disaster from height "
                    + point.block().height() + " of term " + point.block().term() + ", with at least "
                    + point.certifiedSize() + " entries; any later entry is lost");
            point.lostSpans()
                    .forEach(span -> changes.add("shard " + point.shard() + ": too few fragments remain of " + span
                            + ", which are lost unless a node or archive has a full copy"));
        }
        Map<String, Long> oldSettings = previous.extension().settings();
        Map<String, Long> newSettings = next.extension().settings();
        newSettings.forEach((name, value) -> {
            if (!value.equals(oldSettings.get(name))) {
                changes.add("setting " + name + ": " + value + describeEffect(name, value));
            }
        });
        subtract(List.copyOf(oldSettings.keySet()), List.copyOf(newSettings.keySet()))
                .forEach(name -> changes.add("setting " + name + ": removed"
                        + (name.startsWith(RetentionPolicy.HOLD_SETTING_PREFIX)
                                ? "; the entries that it kept may be deleted for good"
                                : "")));
        return changes;
    }

    private static <T> Stream<T> subtract(List<T> values, List<T> removed) {
        return values.stream().filter(Predicate.not(new HashSet<>(removed)::contains));
    }

    private static String describeEffect(String name, long value) {
        return switch (name) {
            case HistoryPolicy.FULL_COPY_SETTING -> "; nodes code older history and delete its full copies";
            case RetentionPolicy.RETENTION_SETTING ->
                "; nodes delete coded history for good after " + formatDuration(Duration.ofMillis(value));
            case Expiry.ACCEPTED_SETTING ->
                "; audits accept members' expiries from earlier epochs up to log time " + Instant.ofEpochMilli(value);
            default ->
                name.startsWith(RetentionPolicy.HOLD_SETTING_PREFIX)
                        ? "; nothing saved from " + Instant.ofEpochMilli(value) + " on is deleted"
                        : "";
        };
    }

    private static String formatDuration(Duration duration) {
        return duration.toDays() > 0 ? duration.toDays() + " days" : "only " + duration.toSeconds() + " seconds";
    }
}

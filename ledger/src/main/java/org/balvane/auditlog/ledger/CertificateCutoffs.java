package org.balvane.auditlog.ledger;

import java.util.Objects;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.jspecify.annotations.Nullable;

/** The newest {@link CertificateRevocation} of each holder. An unchanged table keeps its identity from block to block. */
public final class CertificateCutoffs {
    static final CertificateCutoffs EMPTY = new CertificateCutoffs(Section.EMPTY);

    private final SortedTable rows;

    CertificateCutoffs(Section section) {
        rows = new SortedTable(section, Long.BYTES);
    }

    /** Returns the time, in seconds since 1970, before which the revoked certificates of {@code holder} start; 0 if it has none. */
    public long getCutoffSeconds(CertificateHolder holder) {
        return Objects.requireNonNullElse(rows.findValue(getKey(holder), Decoder::readU64), 0L);
    }

    /** Returns a number that grows with each revocation by {@code member}. */
    public long sumCutoffs(int member, int shardCount) {
        return IntStream.rangeClosed(0, shardCount)
                .mapToLong(number -> getCutoffSeconds(new CertificateHolder(member, number)))
                .sum();
    }

    Section getSection() {
        return rows.section();
    }

    /** Returns the rule that logging {@code revocation} under {@code configuration} violates, or null. */
    @Nullable
    String findViolation(CertificateRevocation revocation, Configuration configuration) {
        CertificateHolder holder = revocation.holder();
        if (!configuration.isVoter(holder.member()) || holder.number() > configuration.shardCount()) {
            return holder + " is not in the configuration";
        }
        if (!revocation
                .adminKey()
                .equals(configuration.members().get(holder.member()).adminKey())) {
            return "the revocation for " + holder + " does not name that member's admin key of epoch "
                    + configuration.epoch();
        }
        return revocation.cutoffSeconds() > getCutoffSeconds(holder)
                ? null
                : revocation.describeTarget() + " is already revoked";
    }

    CertificateCutoffs withRevocation(CertificateRevocation revocation) {
        return new CertificateCutoffs(
                rows.withValue(getKey(revocation.holder()), encoder -> encoder.writeI64(revocation.cutoffSeconds()))
                        .section());
    }

    CertificateCutoffs withoutMember(int member) {
        return new CertificateCutoffs(
                rows.filterKeys(key -> key >> Short.SIZE != member).section());
    }

    private static long getKey(CertificateHolder holder) {
        return (long) holder.member() << Short.SIZE | holder.number();
    }
}

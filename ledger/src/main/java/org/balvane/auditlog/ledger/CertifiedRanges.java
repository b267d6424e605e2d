package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.IndexCertificate;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of old history that a shard has certified. Its size is logarithmic in their number.
 *
 * @param indexed the ranges with an {@link IndexCertificate}
 * @param coded the ranges with a {@link CustodyCertificate}
 * @param holders the signers of the newest custody certificate, which covers all coded ranges, less those replaced since
 */
public record CertifiedRanges(RangeSeries indexed, RangeSeries coded, MemberSet holders) implements Encodable {
    static final CertifiedRanges EMPTY = new CertifiedRanges(RangeSeries.EMPTY, RangeSeries.EMPTY, MemberSet.EMPTY);

    static CertifiedRanges readFrom(Decoder decoder) {
        return new CertifiedRanges(
                RangeSeries.readFrom(decoder), RangeSeries.readFrom(decoder), MemberSet.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(indexed).write(coded).write(holders);
    }

    @Nullable
    String findViolation(IndexCertificate certificate, Configuration configuration) {
        return findOrderViolation(indexed, certificate.range(), certificate.epoch(), configuration);
    }

    @Nullable
    String findViolation(CustodyCertificate certificate, Configuration configuration, long timeMillis) {
        Custody custody = certificate.custody();
        HistoryPolicy policy = HistoryPolicy.find(configuration);
        if (policy == null || !policy.isDue(custody.range().timeMillis(), timeMillis)) {
            return "the policy " + policy + " does not allow coding " + custody.range() + " at log time " + timeMillis;
        }
        if (!custody.code().equals(CodeParameters.of(configuration))) {
            return custody.range() + " has " + custody.code() + "; expected " + CodeParameters.of(configuration);
        }
        int signerCount = certificate.signatures().signers().size();
        int requiredCount = CodeParameters.getRequiredHolderCount(configuration);
        return signerCount < requiredCount
                ? custody.range() + " has " + signerCount + " holders; expected at least " + requiredCount
                : findOrderViolation(coded, custody.range(), custody.epoch(), configuration);
    }

    CertifiedRanges withCertificate(IndexCertificate certificate) {
        return new CertifiedRanges(indexed.append(certificate.range(), certificate.range()), coded, holders);
    }

    CertifiedRanges withCertificate(CustodyCertificate certificate) {
        Custody custody = certificate.custody();
        return new CertifiedRanges(
                indexed,
                coded.append(custody.range(), custody),
                certificate.signatures().signers());
    }

    /** Returns why the voters of {@code next} hold too little of the coded history, or null. */
    @Nullable
    String findChangeViolation(Configuration next) {
        MemberSet remaining = holders.intersect(next.getVoters());
        int requiredCount = CodeParameters.getRequiredHolderCount(next);
        return coded.getCount() == 0 || remaining.size() >= requiredCount
                ? null
                : "of the next voters, only " + remaining + " hold their fragments of the coded history; expected "
                        + requiredCount;
    }

    CertifiedRanges withoutHolder(int member) {
        return new CertifiedRanges(indexed, coded, holders.without(member));
    }

    private static @Nullable String findOrderViolation(
            RangeSeries series, RangeDescriptor range, int epoch, Configuration configuration) {
        return epoch == configuration.epoch() && series.isContinuedBy(range)
                ? null
                : "a certificate is of " + range + " from index " + range.firstIndex() + " in epoch " + epoch
                        + "; expected range " + series.getCount() + " from height " + (series.lastHeight() + 1)
                        + " and index " + series.endIndex() + " in epoch " + configuration.epoch();
    }
}

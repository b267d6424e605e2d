package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.CustodyClaim;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.ExpiryCertificate;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.FragmentAssignment;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of old history that a shard has certified. Its size is logarithmic in their number.
 *
 * @param coded the ranges with a {@link CustodyCertificate}
 * @param holders the members that have signed for all coded ranges since the newest certificate or pending change, less those that left
 * @param expired the first coded ranges, which an {@link ExpiryCertificate} covers
 */
public record CertifiedRanges(RangeSeries coded, MemberSet holders, Prefix expired) implements Encodable {
    static final CertifiedRanges EMPTY = new CertifiedRanges(RangeSeries.EMPTY, MemberSet.EMPTY, Prefix.EMPTY);

    /** The first {@code rangeCount} ranges, which end at {@code lastHeight} and {@code endIndex}. */
    public record Prefix(long rangeCount, long lastHeight, long endIndex) {
        public static final Prefix EMPTY = new Prefix(0, 0, 0);
    }

    static CertifiedRanges readFrom(Decoder decoder) {
        return new CertifiedRanges(
                RangeSeries.readFrom(decoder),
                MemberSet.readFrom(decoder),
                new Prefix(decoder.readU64(), decoder.readU64(), decoder.readU64()));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(coded)
                .write(holders)
                .writeI64(expired.rangeCount())
                .writeI64(expired.lastHeight())
                .writeI64(expired.endIndex());
    }

    @Nullable
    String findViolation(CustodyCertificate certificate, ConfigurationChain chain, long timeMillis) {
        Configuration configuration = chain.getNewest();
        Custody custody = certificate.custody();
        RangeDescriptor range = custody.range();
        HistoryPolicy policy = HistoryPolicy.find(configuration);
        if (policy == null || !policy.isDue(range.timeMillis(), timeMillis)) {
            return "the policy " + policy + " does not allow coding " + range + " at log time " + timeMillis;
        }
        if (custody.epoch() != configuration.epoch() || !coded.isContinuedBy(range)) {
            return "a certificate is of " + range + " from index " + range.firstIndex() + " in epoch " + custody.epoch()
                    + "; expected range " + coded.getCount() + " from height " + (coded.lastHeight() + 1)
                    + " and index " + coded.endIndex() + " in epoch " + configuration.epoch();
        }
        CodeParameters code = CodeParameters.of(configuration);
        if (!custody.code().equals(code)) {
            return range + " has " + custody.code() + "; expected " + code;
        }
        int signerCount = certificate.signatures().signers().size();
        int requiredCount = CodeParameters.getRequiredHolderCount(configuration);
        return signerCount < requiredCount
                ? range + " has " + signerCount + " holders; expected at least " + requiredCount
                : null;
    }

    /** The newest coded range never expires, since the proofs of all later entries start from it. */
    @Nullable
    String findViolation(ExpiryCertificate certificate, Configuration configuration, long timeMillis) {
        RangeDescriptor range = certificate.range();
        RetentionPolicy policy = RetentionPolicy.find(configuration);
        if (policy == null
                || policy.retentionMillis() == null
                || range.timeMillis() >= policy.computeCutoffMillis(timeMillis)) {
            return "the policy " + policy + " does not allow the expiry of " + range + " at log time " + timeMillis;
        }
        return certificate.epoch() == configuration.epoch()
                        && range.number() >= expired.rangeCount()
                        && range.number() + 1 < coded.getCount()
                ? null
                : "an expiry is of " + range + " in epoch " + certificate.epoch() + "; expected a range from "
                        + expired.rangeCount() + " to " + (coded.getCount() - 2) + " in epoch " + configuration.epoch();
    }

    /** {@code next} is the pending configuration. */
    @Nullable
    String findViolation(CustodyClaim claim, Configuration next) {
        return claim.epoch() == next.epoch()
                        && next.isVoter(claim.member())
                        && !holders.contains(claim.member())
                        && claim.rangeCount() == coded.getCount()
                        && claim.rangeCount() > 0
                ? null
                : "member " + claim.member() + " claims " + claim.rangeCount() + " ranges for epoch " + claim.epoch()
                        + "; expected " + coded.getCount() + ", and a voter of epoch " + next.epoch()
                        + " that is no holder";
    }

    /** Returns why the voters of {@code next}, which follows {@code chain}, hold too little of the coded history, or null. */
    @Nullable
    String findChangeViolation(ConfigurationChain chain, Configuration next, boolean needsMargin) {
        if (coded.getCount() == 0) {
            return null;
        }
        int requiredCount = next.getFaultLimit()
                + (needsMargin ? CodeParameters.getMargin(next) : 0)
                + FragmentAssignment.listCodes(chain).stream()
                        .mapToInt(code -> code.countSufficientVoters(next))
                        .max()
                        .orElse(0);
        MemberSet nextHolders = holders.intersect(next.getVoters());
        return nextHolders.size() >= requiredCount
                ? null
                : "of the voters of epoch " + next.epoch() + ", only " + nextHolders
                        + " hold their fragments of the coded history; expected " + requiredCount;
    }

    /** While a change is pending, the signers may lack the fragments of its epoch, so they must claim anew. */
    CertifiedRanges withCertificate(CustodyCertificate certificate, boolean isChangePending) {
        Custody custody = certificate.custody();
        return new CertifiedRanges(
                coded.append(custody.range(), custody),
                isChangePending ? MemberSet.EMPTY : certificate.signatures().signers(),
                expired);
    }

    CertifiedRanges withCertificate(ExpiryCertificate certificate) {
        RangeDescriptor range = certificate.range();
        return new CertifiedRanges(
                coded, holders, new Prefix(range.number() + 1, range.lastHeight(), range.endIndex()));
    }

    CertifiedRanges withHolders(MemberSet newHolders) {
        return new CertifiedRanges(coded, newHolders, expired);
    }
}

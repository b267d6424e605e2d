package org.balvane.auditlog.ledger;

import java.util.stream.IntStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.CustodyClaim;
import org.balvane.auditlog.format.ExpiryCertificate;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;

/** Signs range certificates for the blocks of a {@link TestChain}. The key and fragment roots are placeholders. */
public record TestCertificates(TestCluster cluster, TestChain chain) {
    /** Returns the statement of the next coded range, which ends at {@code lastHeight}. */
    public Custody createCustody(long lastHeight) {
        RangeSeries coded = chain.getState().getRanges().coded();
        BlockHeader last = chain.getBlock(lastHeight).header();
        Configuration configuration = chain.getState().getConfigurations().getNewest();
        RangeDescriptor range = new RangeDescriptor(
                coded.getCount(),
                coded.lastHeight() + 1,
                lastHeight,
                coded.endIndex(),
                last.treeSize(),
                last.summary().timeMillis(),
                last.computeHash(),
                Hash.ZERO);
        return new Custody(
                range,
                configuration.epoch(),
                CodeParameters.of(chain.getState().getConfigurations().getNewest()),
                1,
                Hash.ZERO);
    }

    public CustodyCertificate signCustody(Custody custody, int signerCount) {
        return new CustodyCertificate(custody, cluster.sign(custody.getSignedMessage(chain.getOrigin()), signerCount));
    }

    public ExpiryCertificate signExpiry(RangeDescriptor range, int signerCount) {
        int epoch = chain.getState().getConfigurations().getEpoch();
        return new ExpiryCertificate(
                range,
                epoch,
                cluster.sign(ExpiryCertificate.getSignedMessage(chain.getOrigin(), range, epoch), signerCount));
    }

    /** Returns the claim of {@code member} for all coded ranges and the pending epoch. */
    public CustodyClaim signClaim(int member) {
        return CustodyClaim.sign(
                chain.getOrigin(),
                member,
                chain.getState().getConfigurations().getEpoch() + 1,
                chain.getState().getRanges().coded().getCount(),
                cluster.signingKeys.get(member));
    }

    public void appendClaims(int... members) {
        chain.appendRecords(IntStream.of(members).mapToObj(this::signClaim).toList());
    }
}

package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.IndexCertificate;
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
        return new Custody(range, configuration.epoch(), CodeParameters.of(configuration), 1, Hash.ZERO);
    }

    public CustodyCertificate signCustody(Custody custody, int signerCount) {
        return new CustodyCertificate(custody, cluster.sign(custody.getSignedMessage(chain.getOrigin()), signerCount));
    }

    public IndexCertificate signIndex(RangeDescriptor range, int signerCount) {
        int epoch = chain.getState().getConfigurations().getEpoch();
        return new IndexCertificate(
                range,
                epoch,
                cluster.sign(IndexCertificate.getSignedMessage(chain.getOrigin(), range, epoch), signerCount));
    }
}

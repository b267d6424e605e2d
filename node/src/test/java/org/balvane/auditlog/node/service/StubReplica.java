package org.balvane.auditlog.node.service;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.transport.api.CustodyStatus;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.api.VoteDelays;
import org.jspecify.annotations.Nullable;

/** A recovered replica at the end of a {@link TestChain}, which records the bundles that it takes. */
final class StubReplica implements ServedReplica {
    final BlockingQueue<Bundle> submittedBundles = new LinkedBlockingQueue<>();
    final BlockingQueue<ControlRecord> submittedRecords = new LinkedBlockingQueue<>();
    volatile boolean congested;
    volatile boolean recovered = true;
    volatile boolean diskIntact = true;

    volatile TestChain chain;

    StubReplica(TestChain chain) {
        this.chain = chain;
    }

    @Override
    public LedgerState getState() {
        return chain.getState();
    }

    @Override
    public CertifiedHeader getCheckpoint() {
        return chain.certify(chain.getHeight());
    }

    @Override
    public boolean isRecovered() {
        return recovered;
    }

    @Override
    public boolean wasDiskIntact() {
        return diskIntact;
    }

    @Override
    public boolean hasSlowUplink() {
        return false;
    }

    @Override
    public boolean isCongested() {
        return congested;
    }

    @Override
    public @Nullable RefusalReason submitBundle(ClientCertificate certificate, Bundle bundle) {
        submittedBundles.add(bundle);
        return null;
    }

    @Override
    public void withdrawBundles(ProducerId producer) {}

    @Override
    public void submitRecord(ControlRecord record) {
        submittedRecords.add(record);
    }

    @Override
    public boolean requestHandover() {
        return false;
    }

    @Override
    public void confirmFreshness(Consumer<Boolean> callback) {
        callback.accept(true);
    }

    @Override
    public NodeStatus getStatus() {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<Evidence> getEvidence() {
        return List.of();
    }

    @Override
    public VoteDelays getVoteDelays() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CustodyStatus getCustodyStatus() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Response.HistoryStatus getHistoryStatus() {
        throw new UnsupportedOperationException();
    }
}

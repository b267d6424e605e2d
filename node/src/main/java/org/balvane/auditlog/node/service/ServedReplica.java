package org.balvane.auditlog.node.service;

import java.util.List;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.transport.api.CustodyStatus;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.api.VoteDelays;
import org.jspecify.annotations.Nullable;

/** What serving clients needs from the consensus state machine. Methods and callbacks run on the event loop. */
public interface ServedReplica {
    /** Returns the state at {@link #getCheckpoint}. */
    LedgerState getState();

    @Nullable
    CertifiedHeader getCheckpoint();

    boolean isRecovered();

    /** Returns false if the replica started on a lost or restored disk, which may lack revocations. */
    boolean wasDiskIntact();

    boolean isCongested();

    boolean hasSlowUplink();

    /** Returns null if the replica takes {@code bundle}, which the caller has verified. */
    @Nullable
    RefusalReason submitBundle(ClientCertificate certificate, Bundle bundle);

    void withdrawBundles(ProducerId producer);

    /** Offers a verified configuration or proof of equivocation to the shard. */
    void submitRecord(ControlRecord record);

    /** Returns false unless this node leads. */
    boolean requestHandover();

    /** Yields true once {@link #getState} covers every receipt issued before the call, or false after a timeout. */
    void confirmFreshness(Consumer<Boolean> callback);

    NodeStatus getStatus();

    Response.HistoryStatus getHistoryStatus();

    CustodyStatus getCustodyStatus();

    VoteDelays getVoteDelays();

    List<Evidence> getEvidence();
}

package org.balvane.auditlog.client;

import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.receipt.Receipt;

/** An appended entry whose inclusion in a certified checkpoint has been verified. It retains its whole bundle. */
public final class SavedEntry {
    private final ProvenRun run;
    private final long index;
    private final Bundle bundle;
    private final int bundleOffset;

    SavedEntry(ProvenRun run, long index, Bundle bundle, int bundleOffset) {
        this.run = run;
        this.index = index;
        this.bundle = bundle;
        this.bundleOffset = bundleOffset;
    }

    public int getShard() {
        return run.getShard();
    }

    public long getIndex() {
        return index;
    }

    public ProducerId getProducer() {
        return bundle.getProducer();
    }

    public long getSequence() {
        return bundle.getFirstSequence() + bundleOffset;
    }

    public Hash getLeafHash() {
        return bundle.getLeafHash(bundleOffset);
    }

    /** Returns the state after this entry, at which {@link ProducerStream#openProducer} continues the sequence. */
    public ProducerState getProducerState() {
        return new ProducerState(getSequence() + 1, getLeafHash());
    }

    public CertifiedCheckpoint getCheckpoint() {
        return run.certified();
    }

    /** Derives the self-contained receipt, which is the value to keep. */
    public Receipt getReceipt() {
        return run.buildReceipt(index, bundle.getLeaf(bundleOffset));
    }
}

package org.balvane.auditlog.client;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.receipt.Receipt;

/** An entry that was read from the log. Its content, index and time have been verified. */
public final class LogEntry {
    private final ProvenRun run;
    private final long index;
    private final Leaf leaf;
    private final Bytes data;
    private final long timeMillis;

    LogEntry(ProvenRun run, long index, Leaf leaf, Bytes data, long timeMillis) {
        this.run = run;
        this.index = index;
        this.leaf = leaf;
        this.data = data;
        this.timeMillis = timeMillis;
    }

    public int getShard() {
        return run.getShard();
    }

    public long getIndex() {
        return index;
    }

    /** Returns the producer, sequence number and key. */
    public Leaf getLeaf() {
        return leaf;
    }

    public Bytes getData() {
        return data;
    }

    /** Returns the log time of the entry's block, in milliseconds since 1970. */
    public long getTimeMillis() {
        return timeMillis;
    }

    public Receipt getReceipt() {
        return run.buildReceipt(index, leaf);
    }
}

package org.balvane.auditlog.client;

import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.receipt.Receipt;

/** An entry that was read from the log. Its content, index and time have been verified. */
public final class LogEntry {
    private final ProvenRun run;
    private final long index;
    private final Leaf leaf;
    private final Bytes data;
    private final BlockHeader header;
    private final CertifiedRange headers;
    private final ConfigurationChain configurations;

    LogEntry(
            ProvenRun run,
            long index,
            Leaf leaf,
            Bytes data,
            BlockHeader header,
            CertifiedRange headers,
            ConfigurationChain configurations) {
        this.run = run;
        this.index = index;
        this.leaf = leaf;
        this.data = data;
        this.header = header;
        this.headers = headers;
        this.configurations = configurations;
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

    /** Returns the member that appended the entry. */
    public Author getAuthor() {
        return Author.fromEpoch(configurations, header.epoch(), leaf.producer().member());
    }

    public Bytes getData() {
        return data;
    }

    /** Returns the log time of the entry's block, in milliseconds since 1970. */
    public long getTimeMillis() {
        return header.summary().timeMillis();
    }

    /** Returns the name that the producer's member had in the epoch of the entry's block. */
    public String findMemberName(ConfigurationChain chain) {
        return chain.getConfiguration(header.epoch())
                .members()
                .get(leaf.producer().member())
                .name();
    }

    public EntryMetadata getMetadata() {
        return new EntryMetadata(
                getShard(),
                index,
                getTimeMillis(),
                leaf.producer(),
                leaf.sequence(),
                findMemberName(configurations),
                null);
    }

    /** Returns the epoch of the entry's block. */
    public int getEpoch() {
        return header.epoch();
    }

    BlockHeader getHeader() {
        return header;
    }

    /** Returns the certified headers that prove the log time. The first is of a block before the entry's. */
    public CertifiedRange getHeaders() {
        return headers;
    }

    public Receipt getReceipt() {
        return run.buildReceipt(index, leaf);
    }
}

package org.balvane.auditlog.cli.source;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Match;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/** Where {@code read}, {@code lookup} and {@code prove} get a log from. Everything that it returns is verified. */
public interface LogSource extends Closeable {
    /** Receives entries in index order. */
    interface PageSink {
        void accept(List<LogEntry> entries) throws IOException;
    }

    /** Includes the epoch of everything returned so far. */
    ConfigurationChain getConfigurations();

    /** Learns the epochs that {@code shard} has reached, or at least those up to {@code epoch}. Thread-safe. */
    ConfigurationChain fetchConfigurations(int shard, int epoch)
            throws IOException, VerificationException, InterruptedException;

    /** Returns the keys to use besides those of {@code --sealing-directory}. */
    List<SealingDirectory> listSealingDirectories();

    void readEntries(int shard, ReadOptions options, PageSink sink)
            throws IOException, VerificationException, InterruptedException;

    /** Like {@link #readEntries}, but may leave out the data of the entries that are not of {@code member}. Thread-safe. */
    default void readMemberEntries(int shard, ReadOptions options, int member, PageSink sink)
            throws IOException, VerificationException, InterruptedException {
        readEntries(shard, options, sink);
    }

    /** Returns null if the log ends before {@code index}. */
    @Nullable
    LogEntry readEntry(int shard, long index) throws IOException, VerificationException, InterruptedException;

    LookupVerdict findMatches(LookupQuery query, KeyRing keys, Match.Sink sink)
            throws IOException, VerificationException, InterruptedException;

    /** Returns a receipt under the newest checkpoint. */
    Receipt proveInclusion(int shard, long index, Leaf leaf)
            throws IOException, VerificationException, InterruptedException;

    /** Returns the newest checkpoint, and the proof that it extends {@code older}. */
    Response.Head proveConsistency(CertifiedCheckpoint older)
            throws IOException, VerificationException, InterruptedException;
}

package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.util.List;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.KeyLookup;
import org.balvane.auditlog.client.KeyQuery;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.lookup.KeyMatcher;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/** The log as the nodes serve it. */
public record ClusterSource(AuditLogClient client) implements LogSource {
    @Override
    public ConfigurationChain getConfigurations() {
        return client.getConfigurations();
    }

    @Override
    public ConfigurationChain fetchConfigurations(int shard, int epoch)
            throws IOException, VerificationException, InterruptedException {
        return client.fetchConfigurations(shard, epoch);
    }

    @Override
    public List<SealingDirectory> listSealingDirectories() {
        return List.of(client.getConfig().getSealingDirectory());
    }

    @Override
    public void readEntries(int shard, ReadOptions options, KeyLookup.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        try (LogReader reader = client.read(shard, options)) {
            for (List<LogEntry> entries = reader.readNext(); !entries.isEmpty(); entries = reader.readNext()) {
                sink.accept(entries);
            }
        }
    }

    @Override
    public @Nullable LogEntry readEntry(int shard, long index)
            throws IOException, VerificationException, InterruptedException {
        try (LogReader reader = client.read(shard, ReadOptions.from(index))) {
            return reader.readSingleEntry();
        }
    }

    @Override
    public LookupResult findEntries(
            KeyQuery query, KeyMatcher matcher, LookupVerdict.Method method, KeyLookup.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        KeyLookup lookup = client.openLookup(query).withMatcher(matcher);
        return new LookupResult(
                method == LookupVerdict.Method.SCAN ? lookup.scanRange(sink) : lookup.searchIndex(sink), "", "");
    }

    @Override
    public Receipt proveInclusion(int shard, long index, Leaf leaf)
            throws IOException, VerificationException, InterruptedException {
        return client.proveInclusion(shard, index, leaf);
    }

    @Override
    public Response.Head proveConsistency(CertifiedCheckpoint older)
            throws IOException, VerificationException, InterruptedException {
        return client.proveConsistency(older);
    }

    @Override
    public void close() throws IOException {
        client.close();
    }
}

package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.util.List;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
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
    public void readEntries(int shard, ReadOptions options, PageSink sink)
            throws IOException, VerificationException, InterruptedException {
        try (LogReader reader = client.read(shard, options)) {
            readPages(reader, sink);
        }
    }

    @Override
    public void readMemberEntries(int shard, ReadOptions options, int member, PageSink sink)
            throws IOException, VerificationException, InterruptedException {
        try (LogReader reader = client.read(shard, options)) {
            reader.limitDataToMember(member);
            readPages(reader, sink);
        }
    }

    private static void readPages(LogReader reader, PageSink sink)
            throws IOException, VerificationException, InterruptedException {
        for (List<LogEntry> entries = reader.readNext(); !entries.isEmpty(); entries = reader.readNext()) {
            sink.accept(entries);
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
    public LookupVerdict findMatches(LookupQuery query, KeyRing keys, Match.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        return client.findMatches(query, keys, sink);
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

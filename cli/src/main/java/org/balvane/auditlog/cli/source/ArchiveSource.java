package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.balvane.auditlog.archive.ArchiveListing;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.lookup.Lookup;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Match;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/** The log as an archive holds it. */
public final class ArchiveSource implements LogSource {
    private static final int PAGE_BYTES = 4 << 20;

    private final Archive archive;
    private final Consumer<String> onWarning;
    private final Map<Integer, ArchivedShard> shards = new HashMap<>();
    private volatile ConfigurationChain chain;

    public ArchiveSource(ConfigurationChain genesis, Archive archive, Consumer<String> onWarning) {
        this.onWarning = onWarning;
        this.chain = genesis;
        this.archive = archive;
    }

    @Override
    public ConfigurationChain getConfigurations() {
        return chain;
    }

    @Override
    public ConfigurationChain fetchConfigurations(int shard, int epoch) throws IOException, VerificationException {
        return openShard(shard).getConfigurations();
    }

    @Override
    public List<SealingDirectory> listSealingDirectories() {
        return List.of();
    }

    @Override
    public void readEntries(int shard, ReadOptions options, PageSink sink) throws IOException, VerificationException {
        if (options.follow() || options.member() != null) {
            throw new FormatException("--follow and --node need --client");
        }
        ArchivedShard source = openShard(shard);
        CertifiedCheckpoint known = options.checkpoint();
        if (known != null && !source.hasExpiredGapAfter(known.checkpoint().treeSize())) {
            proveConsistency(known);
        }
        for (long index = options.firstIndex(); index < source.getHead().treeSize(); ) {
            List<LogEntry> page = source.readPage(index, PAGE_BYTES);
            sink.accept(page);
            index += page.size();
        }
        source.checkTail();
    }

    @Override
    public @Nullable LogEntry readEntry(int shard, long index) throws IOException, VerificationException {
        ArchivedShard source = openShard(shard);
        if (index >= source.getHead().treeSize()) {
            source.checkTail();
        }
        return index >= 0 && index < source.getHead().treeSize()
                ? source.readPage(index, 0).getFirst()
                : null;
    }

    @Override
    public LookupVerdict findMatches(LookupQuery query, KeyRing keys, Match.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        SearchableArchive searchable = new SearchableArchive(this);
        LookupVerdict verdict = Lookup.findMatches(searchable, query, keys, sink);
        searchable.checkRestored(query);
        return verdict;
    }

    @Override
    public Receipt proveInclusion(int shard, long index, Leaf leaf) throws IOException, VerificationException {
        return openShard(shard).proveInclusion(index, leaf);
    }

    @Override
    public Response.Head proveConsistency(CertifiedCheckpoint older) throws IOException, VerificationException {
        ArchivedShard source = openShard(older.checkpoint().origin().shard());
        source.checkNotExpired(older.checkpoint().treeSize());
        return source.proveConsistency(older.checkpoint());
    }

    @Override
    public void close() throws IOException {
        try (archive) {
            for (ArchivedShard shard : shards.values()) {
                shard.close();
            }
        }
    }

    boolean holdsShard(int shard) throws IOException {
        return !ArchiveListing.read(archive, shard).listSegments().isEmpty();
    }

    synchronized ArchivedShard openShard(int shard) throws IOException, VerificationException {
        ArchivedShard opened = shards.get(shard);
        if (opened == null) {
            opened = ArchivedShard.open(archive, chain, shard, onWarning);
            shards.put(shard, opened);
            chain = opened.getConfigurations();
        }
        return opened;
    }
}

package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.SearchableLog;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.ColdStorageException;

/** The shards of an archive during one lookup. */
final class SearchableArchive implements SearchableLog {
    private final ArchiveSource source;

    /** Bounds the segments that all shards together download and verify at a time. */
    private final Semaphore segmentPermits =
            new Semaphore(2 * Runtime.getRuntime().availableProcessors());

    /** A restore takes hours, so one run requests all that the lookup needs. */
    private final Queue<ColdStorageException> coldSegments = new ConcurrentLinkedQueue<>();

    SearchableArchive(ArchiveSource source) {
        this.source = source;
    }

    @Override
    public ConfigurationChain getConfigurations() {
        return source.getConfigurations();
    }

    @Override
    public void searchShard(ShardSearch search) throws IOException, VerificationException, InterruptedException {
        if (!source.holdsShard(search.getShard())) {
            search.addUnsearched("the archive holds no segment of it");
            return;
        }
        try {
            new ArchiveLookup(source.openShard(search.getShard()), search).searchSegments(segmentPermits, coldSegments);
        } catch (ColdStorageException e) {
            coldSegments.add(e);
        }
    }

    /** Throws if the lookup has left out a segment that is in cold storage. */
    void checkRestored(LookupQuery query) throws ColdStorageException {
        if (!coldSegments.isEmpty()) {
            throw new ColdStorageException(coldSegments.size() + " segments cannot be read yet: "
                    + coldSegments.element().getMessage()
                    + (query.trustsIndex()
                            ? ""
                            : "; --trust-index needs only the segments in which an index names a match"));
        }
    }
}

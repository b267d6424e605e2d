package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.balvane.auditlog.client.lookup.IndexPlanner;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.client.lookup.SearchableLog;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.KeyTagger;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;

/** The nodes of {@code client}'s cluster, for a lookup whose reader holds {@code keys}. */
record SearchableCluster(AuditLogClient client, KeyRing keys) implements SearchableLog {
    @Override
    public ConfigurationChain getConfigurations() {
        return client.getConfigurations();
    }

    @Override
    public void searchShard(ShardSearch search) throws IOException, VerificationException, InterruptedException {
        ShardContext shard = client.getShard(search.getShard());
        CertifiedCheckpoint head = client.fetchCheckpoint(search.getShard());
        ClusterSearch scan = new ClusterSearch(shard, head, search);
        RangeStart start = scan.startRange();
        if (search.getQuery().trustsIndex()) {
            Set<Bytes> tags = computeProbeTags(keys);
            new IndexSearch(shard, head, search, !tags.isEmpty())
                    .searchIndex(start, computeProbeTags(getOwnKeys()).containsAll(tags));
            return;
        }
        long treeSize = head.checkpoint().treeSize();
        Author author = client.getConfig().getSealingDirectory().author();
        // An auditor has no node of its own, to which it could show a key.
        long endIndex = search.getQuery().scansAll()
                        || search.getQuery().keys().isEmpty()
                        || author == null
                        || treeSize - start.index() < VerifiedIndexSearch.MIN_ENTRY_COUNT
                ? start.index()
                : scan.findEndIndex();
        if (author == null || endIndex - start.index() < VerifiedIndexSearch.MIN_ENTRY_COUNT) {
            scan.scanEntries(start.index(), treeSize);
        } else {
            IndexPlanner.Owner owner =
                    new IndexPlanner.Owner(author.member(), getOwnKeys().createTaggers(client.getShardCount()));
            new VerifiedIndexSearch(scan, search.createPlanner(getConfigurations(), owner))
                    .searchRange(start.index(), endIndex);
        }
    }

    @Override
    public void fetchMissingEvents(ShardSearch search) throws IOException, VerificationException, InterruptedException {
        ClusterSearch scan = new ClusterSearch(
                client.getShard(search.getShard()), client.fetchCheckpoint(search.getShard()), search);
        new ReferenceSearch(scan, Objects.requireNonNull(search.getPlanner())).fetchMissingEvents();
    }

    /** Returns the keys whose tags the node of the client's member may learn. An auditor has none. */
    private KeyRing getOwnKeys() {
        SealingDirectory own = client.getConfig().getSealingDirectory();
        return new KeyRing(own.author() == null ? List.of() : List.of(own));
    }

    /** Returns a value for each distinct tag secret of {@code ring}. */
    private Set<Bytes> computeProbeTags(KeyRing ring) throws IOException {
        Set<Bytes> tags = new HashSet<>();
        for (KeyTagger tagger : ring.createTaggers(client.getShardCount())) {
            tags.add(tagger.computeTag(Bytes.EMPTY));
        }
        return tags;
    }
}

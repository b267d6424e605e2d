package org.balvane.auditlog.client;

import java.io.IOException;
import org.balvane.auditlog.client.lookup.LocalIndex;
import org.balvane.auditlog.client.lookup.SearchableLog;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;

/** The nodes of {@code client}'s cluster, of which a lookup reads only what {@code index} selects or does not cover. */
record LocallyIndexedCluster(AuditLogClient client, LocalIndex index) implements SearchableLog {
    @Override
    public ConfigurationChain getConfigurations() {
        return client.getConfigurations();
    }

    @Override
    public void searchShard(ShardSearch search) throws IOException, VerificationException, InterruptedException {
        ShardContext shard = client.getShard(search.getShard());
        CertifiedCheckpoint head = client.fetchCheckpoint(search.getShard());
        long treeSize = head.checkpoint().treeSize();
        ClusterSearch scan = new ClusterSearch(shard, head, search);
        long startIndex = scan.startRange().index();
        LocalIndex.Selection selection =
                treeSize < VerifiedIndexSearch.MIN_ENTRY_COUNT ? null : index.selectEntries(head);
        if (selection == null) {
            scan.scanEntries(startIndex, treeSize);
            return;
        }
        scan.scanEntries(startIndex, selection.firstIndex());
        search.addIndexedCount(treeSize - selection.firstIndex());
        try (SpanReader reader = new SpanReader(shard, head)) {
            reader.readSpans(
                    selection.indexes().stream()
                            .map(first -> new SpanReader.Span(first, first + 1))
                            .toList(),
                    (span, entries, pruned) -> {
                        search.addPage(entries);
                        if (pruned != null) {
                            search.addUnsearched(span.firstIndex(), 1, String.valueOf(pruned.getMessage()));
                        }
                    });
        }
    }
}

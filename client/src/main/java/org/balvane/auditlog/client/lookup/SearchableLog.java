package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;

/** A cluster or an archive, as a {@link Lookup} reads it. Thread-safe. */
public interface SearchableLog {
    /** Includes the epoch of every entry that has been passed to a search. */
    ConfigurationChain getConfigurations();

    /**
     * Starts {@code search}, and passes it each verified entry of its range once, or only those that an index names if the query
     * trusts one. It reports every part of the range that it leaves out with {@link ShardSearch#addUnsearched}.
     */
    void searchShard(ShardSearch search) throws IOException, VerificationException, InterruptedException;

    /** Passes {@code search} its {@link ShardSearch#listMissingEvents}. Only a log that uses a verified index leaves any. */
    default void fetchMissingEvents(ShardSearch search)
            throws IOException, VerificationException, InterruptedException {
        throw new IllegalStateException(
                "shard " + search.getShard() + " was searched through an index that this log lacks");
    }
}

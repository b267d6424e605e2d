package org.balvane.auditlog.loadgen;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;

/** The interface through which a load generator appends: the client library, or the gateways. */
public interface AppendTarget extends AutoCloseable {
    /** What a verified receipt says about one entry. */
    record Result(CertifiedCheckpoint certified, long index, ProducerId producer, long sequence, Hash leafHash) {
        int getShard() {
            return certified.checkpoint().origin().shard();
        }
    }

    /** Connects ahead of the first entry, which is for one of {@code shards}. */
    void prepareAppends(List<Integer> shards) throws IOException, ExecutionException, InterruptedException;

    /** Appends {@code entry} for {@code member}, without waiting for buffer space. */
    CompletableFuture<Result> appendEntry(int member, Entry entry) throws IOException, InterruptedException;

    @Override
    void close() throws IOException;
}

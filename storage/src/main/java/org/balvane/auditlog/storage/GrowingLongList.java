package org.balvane.auditlog.storage;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.balvane.auditlog.format.Hash;

/** An append-only list for one writer and any number of readers, which see the values below {@link #size}. */
final class GrowingLongList implements LongList {
    private static final int CHUNK_LENGTH = 2048;

    private final List<long[]> chunks = new CopyOnWriteArrayList<>();
    private long[] lastChunk = new long[0];
    private int length;
    private volatile int publishedLength;

    void add(long value) {
        if (length % CHUNK_LENGTH == 0) {
            lastChunk = new long[CHUNK_LENGTH];
            chunks.add(lastChunk);
        }
        lastChunk[length++ % CHUNK_LENGTH] = value;
    }

    void add(Hash hash) {
        add(hash.word0());
        add(hash.word1());
        add(hash.word2());
        add(hash.word3());
    }

    /** Makes the added values visible. */
    void publish() {
        publishedLength = length;
    }

    /** Returns the number of added values, published or not. Only the writer may call this. */
    int getAddedCount() {
        return length;
    }

    @Override
    public int size() {
        return publishedLength;
    }

    @Override
    public long get(int index) {
        return chunks.get(index / CHUNK_LENGTH)[index % CHUNK_LENGTH];
    }
}

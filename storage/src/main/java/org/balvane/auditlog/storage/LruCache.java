package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.LinkedHashMap;

/** A thread-safe cache of at most {@code capacity} values. */
public final class LruCache<K, V> {
    private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
    private final int capacity;

    public interface Loader<V> {
        V load() throws IOException;
    }

    public LruCache(int capacity) {
        this.capacity = capacity;
    }

    public boolean contains(K key) {
        synchronized (values) {
            return values.containsKey(key);
        }
    }

    /** Loads a missing value without holding the lock, so two threads may both load it. */
    public V get(K key, Loader<V> loader) throws IOException {
        synchronized (values) {
            V value = values.get(key);
            if (value != null) {
                return value;
            }
        }
        V value = loader.load();
        synchronized (values) {
            values.put(key, value);
            if (values.size() > capacity) {
                values.pollFirstEntry();
            }
        }
        return value;
    }
}

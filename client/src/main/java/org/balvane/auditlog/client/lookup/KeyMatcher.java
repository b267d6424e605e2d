package org.balvane.auditlog.client.lookup;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.client.seal.KeyTagger;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.UnkeyedNotice;

/**
 * Decides whether an entry has a routing key. A sealed entry carries only its member's tag of the key, so the reader
 * needs that member's tag secret to find it in an index, and an identity that opens it to rule it out. Thread-safe.
 */
public final class KeyMatcher {
    public enum Result {
        MATCH,
        MISMATCH,
        /** The entry is sealed, has none of the reader's tags, and no identity of the reader opens it. */
        UNKNOWN,
        /** The entry is an {@link UnkeyedNotice}, or a record that a gateway may have saved without one. */
        UNKEYED_NOTICE
    }

    private final Bytes key;
    private final List<KeyTagger> taggers;
    private final List<Bytes> storedKeys;
    private final Set<Bytes> storedKeySet;
    private final Opener opener;

    /** Takes one element of {@code taggers} for each tag secret that the reader holds. */
    public KeyMatcher(Bytes key, List<KeyTagger> taggers, Opener opener) {
        this.key = key;
        this.taggers = taggers;
        this.storedKeys = Stream.concat(Stream.of(key), taggers.stream().map(tagger -> tagger.computeTag(key)))
                .distinct()
                .toList();
        this.storedKeySet = new HashSet<>(storedKeys);
        this.opener = opener;
    }

    /** Returns the keys to search in an index: the routing key and its tags. */
    public List<Bytes> getStoredKeys() {
        return storedKeys;
    }

    public boolean hasStoredKey(Bytes storedKey) {
        return storedKeySet.contains(storedKey);
    }

    /** Returns a matcher that opens nothing, and so compares sealed entries by tag alone. */
    public KeyMatcher withoutIdentities() {
        return new KeyMatcher(key, taggers, Opener.EMPTY);
    }

    public int getTagCount() {
        return storedKeys.size() - 1;
    }

    public Result classifyEntry(Bytes storedKey, Bytes data, Author appender, int stream) {
        if (UnkeyedNotice.isNoticeKey(storedKey) && !storedKey.equals(key) && !Entry.isSealed(data)) {
            return Result.UNKEYED_NOTICE;
        }
        EntryView view = opener.open(storedKey, data, appender);
        // Anybody can copy a tag from the log, so it decides only if the original key is unreadable.
        return switch (view.seal()) {
            case NONE, OPENED, AUTHOR_UNVERIFIED -> {
                if (view.key().equals(key)) {
                    yield Result.MATCH;
                }
                yield stream >= ProducerStream.FIRST_GATEWAY_STREAM && mayLackNotice(data, view, stream)
                        ? Result.UNKEYED_NOTICE
                        : Result.MISMATCH;
            }
            case CLOSED, INVALID -> storedKeySet.contains(storedKey) ? Result.MATCH : Result.UNKNOWN;
        };
    }

    /**
     * The gateways of earlier releases missed keys of JSON records, well-formed or not, and appended no notices. Their seal
     * version shows the release, and so does the stream of a plaintext entry. Every release appends gap entries in plaintext.
     */
    private static boolean mayLackNotice(Bytes storedData, EntryView view, int stream) {
        if (Entry.isSealed(storedData)) {
            return !Opener.namesAuthor(storedData) && UnkeyedNotice.startsAsJsonRecord(view.data());
        }
        return (stream >= ProducerStream.FIRST_RESERVED_STREAM && !view.key().equals(GapNotice.KEY))
                ? UnkeyedNotice.startsAsJsonRecord(view.data())
                : UnkeyedNotice.isMalformedRecord(view.data());
    }
}

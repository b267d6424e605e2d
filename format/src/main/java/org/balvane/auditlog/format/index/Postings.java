package org.balvane.auditlog.format.index;

import java.nio.ByteBuffer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.merkle.MerkleHashes;

/**
 * Consecutive postings of a run, in ascending order. A posting is a 48-bit prefix and an entry's 32-bit offset in the run. Each entry
 * has one for its key. The first entry of each {@link EntryGroup.Kind} in a slice also has one for that kind.
 */
public final class Postings {
    public static final int POSTING_BYTES = 10;
    public static final int PAGE_POSTING_COUNT = 256;
    public static final int PAGE_BYTES = PAGE_POSTING_COUNT * POSTING_BYTES;

    /** A slice starts at a multiple of its length. */
    public static final int SLICE_ENTRY_COUNT = 64;

    private static final int PREFIX_SHIFT = 16;

    private final ByteBuffer buffer;

    public Postings(Bytes encoded) {
        buffer = encoded.asByteBuffer().slice();
    }

    /** Returns the first 48 bits of the SHA-256 of {@code key}. */
    public static long computePrefix(Bytes key) {
        return toPrefix(Hash.compute(key).word0());
    }

    /** Returns the prefix of a key from its {@link IndexTerms#getKeyHash}. */
    public static long toPrefix(long keyHash) {
        return keyHash >>> PREFIX_SHIFT;
    }

    public static long getPageCount(long postingCount) {
        return Math.ceilDiv(postingCount, PAGE_POSTING_COUNT);
    }

    /** Returns the concatenated leaf hashes of consecutive {@code pages}. */
    public static Bytes hashPages(Bytes pages) {
        Encoder hashes = new Encoder();
        for (int offset = 0; offset < pages.length(); offset += PAGE_BYTES) {
            hashes.write(MerkleHashes.hashLeaf(pages.slice(offset, Math.min(PAGE_BYTES, pages.length() - offset))));
        }
        return hashes.toBytes();
    }

    public static void writePosting(ByteBuffer page, long prefix, int offset) {
        page.putShort((short) (prefix >>> Integer.SIZE)).putInt((int) prefix).putInt(offset);
    }

    public int getCount() {
        return buffer.limit() / POSTING_BYTES;
    }

    public long getPrefix(int position) {
        return buffer.getLong(position * POSTING_BYTES) >>> PREFIX_SHIFT;
    }

    public int getOffset(int position) {
        return buffer.getInt((position + 1) * POSTING_BYTES - Integer.BYTES);
    }

    /** Returns whether the posting at {@code position} sorts before those that {@code query} asks for. */
    public boolean isBefore(int position, PostingQuery query) {
        long prefix = getPrefix(position);
        return prefix < query.prefix() || (prefix == query.prefix() && getOffset(position) < query.firstOffset());
    }
}

package org.balvane.auditlog.format.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.RangeProof;

/**
 * The page table of a range's key index. The index has one posting per entry, in ascending order: 38 bits of the key's
 * SHA-256, then the entry's 24-bit offset in the range. Its pages are the leaves of a Merkle tree.
 */
public record KeyIndex(List<Page> pages) implements Encodable {
    private static final int OFFSET_BITS = 24;
    public static final int MAX_ENTRY_COUNT = 1 << OFFSET_BITS;
    public static final int PAGE_BYTES = 4096;

    public record Page(long firstPosting, Hash hash) implements Encodable {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(firstPosting).write(hash);
        }
    }

    /** Reads the encoded postings. */
    public interface PostingReader {
        Bytes read(int offset, int length) throws IOException;
    }

    public static long createPosting(Bytes key, int offset) {
        return computePrefix(key) << OFFSET_BITS | offset;
    }

    /** Returns the pages that {@code postings}, in any order, form. */
    public static Bytes encodePostings(LongStream postings) {
        long[] sorted = postings.toArray();
        Arrays.sort(sorted);
        Encoder encoder = new Encoder(sorted.length * Long.BYTES);
        Arrays.stream(sorted).forEachOrdered(encoder::writeI64);
        return encoder.toBytes();
    }

    /** Indexes consecutive pages from {@link #encodePostings}. */
    public static KeyIndex build(Bytes postings) {
        List<Page> pages = new ArrayList<>();
        for (int offset = 0; offset < postings.length(); offset += PAGE_BYTES) {
            Bytes page = postings.slice(offset, Math.min(PAGE_BYTES, postings.length() - offset));
            pages.add(new Page(new Decoder(page).readU64(), MerkleHashes.hashLeaf(page)));
        }
        return new KeyIndex(pages);
    }

    public static KeyIndex readFrom(Decoder decoder) {
        return new KeyIndex(decoder.readList(
                "key index page", getPageCount(MAX_ENTRY_COUNT), input -> new Page(input.readU64(), input.readHash())));
    }

    public Hash computeRoot() {
        return buildTree().computeRoot();
    }

    /** Proves which of the range's {@code entryCount} entries, at least one, may have {@code key}. */
    public KeyIndexProof prove(Bytes key, int entryCount, PostingReader postings) throws IOException {
        long prefix = computePrefix(key);
        int firstPage = Math.max(0, countPagesBelow(prefix) - 1);
        // The page after the last match shows that no other follows.
        int endPage = Math.min(pages.size(), countPagesBelow(prefix + 1) + 1);
        int offset = firstPage * PAGE_BYTES;
        return new KeyIndexProof(
                firstPage,
                postings.read(offset, Math.min(endPage * PAGE_BYTES, entryCount * Long.BYTES) - offset),
                RangeProof.build(buildTree(), firstPage, endPage, pages.size()));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(pages);
    }

    static long computePrefix(Bytes key) {
        return Hash.compute(key).word0() >>> (OFFSET_BITS + 2);
    }

    static long getPrefix(long posting) {
        return posting >>> OFFSET_BITS;
    }

    static int getPageCount(int entryCount) {
        return Math.ceilDiv(entryCount, PAGE_BYTES / Long.BYTES);
    }

    private int countPagesBelow(long prefix) {
        return (int) pages.stream()
                .takeWhile(page -> getPrefix(page.firstPosting()) < prefix)
                .count();
    }

    private MemoryTree buildTree() {
        return new MemoryTree(pages.stream().map(Page::hash).toList());
    }
}

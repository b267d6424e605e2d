package org.balvane.auditlog.format.history;

import java.util.Arrays;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.RangeProof;

/** Consecutive pages of a {@link KeyIndex}, from {@code firstPage} on, that enclose all postings of one key. */
public record KeyIndexProof(int firstPage, Bytes postings, RangeProof proof) {
    /**
     * Returns, in order, the indexes of the entries of {@code range} that may have {@code key}. No other entry has it. Another key
     * can share the 38 bits of its hash, so the caller compares each entry's key.
     */
    public long[] verify(RangeDescriptor range, Bytes key) throws VerificationException {
        if (postings.length() % Long.BYTES != 0) {
            throw new VerificationException(
                    "the postings have " + postings.length() + " bytes; expected whole postings");
        }
        List<KeyIndex.Page> pages = KeyIndex.build(postings).pages();
        Encoder hashes = new Encoder();
        pages.forEach(page -> hashes.write(page.hash()));
        int pageCount = KeyIndex.getPageCount(range.getEntryCount());
        proof.verify(firstPage, hashes.toBytes(), pageCount, range.keyRoot());

        long[] values = new long[postings.length() / Long.BYTES];
        postings.asByteBuffer().asLongBuffer().get(values);
        long prefix = KeyIndex.computePrefix(key);
        if ((firstPage > 0 && KeyIndex.getPrefix(values[0]) >= prefix)
                || (firstPage + pages.size() < pageCount && KeyIndex.getPrefix(values[values.length - 1]) <= prefix)) {
            throw new VerificationException("pages " + firstPage + " to " + (firstPage + pages.size() - 1)
                    + " of the key index of " + range + " do not enclose the key");
        }
        return Arrays.stream(values)
                .filter(posting -> KeyIndex.getPrefix(posting) == prefix)
                .map(posting -> range.firstIndex() + posting % KeyIndex.MAX_ENTRY_COUNT)
                .toArray();
    }
}

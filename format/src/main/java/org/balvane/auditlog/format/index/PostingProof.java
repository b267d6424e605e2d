package org.balvane.auditlog.format.index;

import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.jspecify.annotations.Nullable;

/** Consecutive pages of a run that start before the answer to a {@link PostingQuery}, and so prove that it omits nothing. */
public record PostingProof(long firstPage, Bytes pages, RangeProof proof) implements Encodable {
    public static final int MAX_PAGE_COUNT = 64;

    /** The first postings that a query asks for. {@code next} asks for the rest, and is null if there is none. */
    @SuppressWarnings("ArrayRecordComponent") // A key can have millions of postings.
    public record Answer(long[] indexes, @Nullable PostingQuery next) {}

    public static PostingProof readFrom(Decoder decoder) {
        return new PostingProof(
                decoder.readU64(),
                decoder.readBytes("index pages", MAX_PAGE_COUNT * Postings.PAGE_BYTES),
                RangeProof.readFrom(decoder));
    }

    public void verifyPages(RunHeader header) throws VerificationException {
        proof.verify(firstPage, Postings.hashPages(pages), header.getPageCount(), header.pageRoot());
    }

    public Answer verify(RunHeader header, PostingQuery query) throws VerificationException {
        verifyPages(header);
        Postings postings = new Postings(pages);
        int last = postings.getCount() - 1;
        boolean reachesEnd = firstPage * Postings.PAGE_POSTING_COUNT + postings.getCount() == header.postingCount();
        if ((firstPage > 0 && !postings.isBefore(0, query)) || (!reachesEnd && postings.isBefore(last, query))) {
            throw new VerificationException(
                    "the pages from " + firstPage + " on of " + header.id() + " do not enclose the start of the key");
        }
        return new Answer(
                IntStream.rangeClosed(0, last)
                        .filter(position ->
                                postings.getPrefix(position) == query.prefix() && !postings.isBefore(position, query))
                        .mapToLong(position -> header.id().firstIndex() + postings.getOffset(position))
                        .toArray(),
                reachesEnd || postings.getPrefix(last) > query.prefix()
                        ? null
                        : new PostingQuery(query.run(), query.prefix(), postings.getOffset(last) + 1));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(firstPage).write(pages).write(proof);
    }
}

package org.balvane.auditlog.custody;

import java.util.Iterator;
import java.util.List;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.storage.LongList;

/**
 * The signed headers of a coded range, which every node keeps uncoded. Members have different checkpoints, and a lying leader can give
 * them different signatures, so neither is part of the coded content.
 *
 * @param parent the header before the range
 * @param runs consecutive headers from the range's first to a checkpoint at or after its last
 * @param signatures the leader's signature of each block of the range
 */
record RangeHeaders(BlockHeader parent, List<CertifiedRange> runs, List<Signature> signatures) implements Encodable {
    static final int MAX_LENGTH = 16 << 20;

    static RangeHeaders readFrom(Decoder decoder) {
        return new RangeHeaders(
                BlockHeader.readFrom(decoder),
                decoder.readList("header run", RangeDescriptor.MAX_BLOCK_COUNT, CertifiedRange::readFrom),
                decoder.readList("signature", RangeDescriptor.MAX_BLOCK_COUNT, Signature::readFrom));
    }

    /** Returns the headers of the range's blocks. */
    List<BlockHeader> listHeaders() {
        return runs.stream()
                .flatMap(run -> run.getHeaders().stream())
                .limit(signatures.size())
                .toList();
    }

    /** Returns the headers from {@code firstHeight}, which is in the range, to the next checkpoint. */
    CertifiedRange findRun(long firstHeight) {
        CertifiedRange run = runs.get(LongList.findFirstRow(
                runs.size(), row -> runs.get(row).last().header().height() >= firstHeight));
        int ancestorCount = (int) (run.last().header().height() - firstHeight);
        return new CertifiedRange(
                run.ancestors()
                        .subList(
                                run.ancestors().size() - ancestorCount,
                                run.ancestors().size()),
                run.last());
    }

    /** Verifies that the headers form the hash chain that ends at the last block of {@code range}. */
    void verifyLinks(RangeDescriptor range) throws VerificationException {
        BlockHeader previous = parent;
        for (CertifiedRange run : runs) {
            if (previous.height() >= range.lastHeight()) {
                throw new VerificationException("the headers of " + range + " continue after its checkpoint");
            }
            run.withParent(previous).verifyLinks();
            previous = run.last().header();
        }
        List<BlockHeader> headers = listHeaders();
        if (parent.height() != range.firstHeight() - 1
                || signatures.size() != range.lastHeight() - parent.height()
                || headers.size() != signatures.size()
                || !headers.getLast().computeHash().equals(range.headerHash())) {
            throw new VerificationException("the headers are not those of " + range);
        }
    }

    /** Like {@link #verifyLinks}, and also verifies every signature. */
    void verify(RangeDescriptor range, ConfigurationChain chain, int shard) throws VerificationException {
        verifyLinks(range);
        for (CertifiedRange run : runs) {
            run.verify(chain.findCommittee(
                    chain.getOrigin(shard), run.last().header().epoch()));
        }
        Iterator<Signature> signature = signatures.iterator();
        for (BlockHeader header : listHeaders()) {
            if (!new SignedHeader(header, signature.next()).isAuthentic(chain)) {
                throw new VerificationException("the header at height " + header.height() + " has a wrong signature");
            }
        }
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(parent).writeList(runs).writeList(signatures);
    }
}

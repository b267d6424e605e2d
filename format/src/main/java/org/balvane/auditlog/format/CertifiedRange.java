package org.balvane.auditlog.format;

import java.util.List;
import java.util.stream.Stream;

/** Consecutive headers of one epoch: {@code ancestors} in ascending height, then the certified {@code last}. */
public record CertifiedRange(List<BlockHeader> ancestors, CertifiedHeader last) implements Encodable {
    public static final int MAX_ANCESTOR_COUNT = 4096;

    public static CertifiedRange readFrom(Decoder decoder) {
        return new CertifiedRange(
                decoder.readList("header", MAX_ANCESTOR_COUNT, BlockHeader::readFrom),
                CertifiedHeader.readFrom(decoder));
    }

    public List<BlockHeader> getHeaders() {
        return Stream.concat(ancestors.stream(), Stream.of(last.header())).toList();
    }

    /** Returns this range extended by {@code parent}, the parent of its first header. */
    public CertifiedRange withParent(BlockHeader parent) {
        return new CertifiedRange(
                Stream.concat(Stream.of(parent), ancestors.stream()).toList(), last);
    }

    public void verify(Committee committee) throws VerificationException {
        verifyLinks();
        last.verify(committee);
    }

    /** Verifies the hash chain alone, for a caller that verifies {@link #last} itself. */
    public void verifyLinks() throws VerificationException {
        Hash expectedHash = last.header().parentHash();
        for (BlockHeader header : ancestors.reversed()) {
            if (!header.computeHash().equals(expectedHash)) {
                throw new VerificationException(
                        "the header at height " + header.height() + " is not the parent of the next");
            }
            expectedHash = header.parentHash();
        }
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(ancestors).write(last);
    }
}

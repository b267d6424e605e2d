package org.balvane.auditlog.format;

import java.util.function.BiFunction;

/** A signed header and its payload, both parsed and encoded. Only {@link #isPayloadIntact} ties the two together. */
public record Block(SignedHeader signedHeader, Payload payload, Bytes encodedPayload) implements Encodable {
    public static Block parse(SignedHeader signedHeader, Bytes encodedPayload) {
        return new Block(signedHeader, Decoder.decode(encodedPayload, Payload::readFrom), encodedPayload);
    }

    public static Block readFrom(Decoder decoder) {
        SignedHeader signedHeader = SignedHeader.readFrom(decoder);
        return parse(
                signedHeader, decoder.readRaw(signedHeader.header().payload().length()));
    }

    public BlockHeader header() {
        return signedHeader.header();
    }

    /** Returns the index of this block's first leaf. */
    public long getFirstIndex() {
        return header().treeSize() - payload.getEntryCount();
    }

    /** Returns the entry at leaf {@code index}, which must lie in this block. */
    public Entry getEntry(long index) {
        return readAt(index, (bundle, offset) -> bundle.getEntries().get(offset));
    }

    /** Returns the leaf at {@code index}, which must lie in this block. It hashes the entries of the leaf's bundle. */
    public Leaf getLeaf(long index) {
        return readAt(index, Bundle::getLeaf);
    }

    /** Returns the heap that the parsed and the encoded payload occupy. */
    public long estimateRetainedBytes() {
        return payload.estimateRetainedBytes(encodedPayload.length());
    }

    /** Hashes every entry and compares the result with the header. */
    public boolean isPayloadIntact() {
        return encodedPayload.length() == header().payload().length()
                && payload.computeHash().equals(header().payload().hash());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(signedHeader).writeRaw(encodedPayload);
    }

    private <T> T readAt(long index, BiFunction<Bundle, Integer, T> reader) {
        long offset = index - getFirstIndex();
        for (Bundle bundle : payload.bundles()) {
            if (offset < bundle.getEntries().size()) {
                return reader.apply(bundle, (int) offset);
            }
            offset -= bundle.getEntries().size();
        }
        throw new IllegalArgumentException("height " + header().height() + " does not hold index " + index);
    }
}

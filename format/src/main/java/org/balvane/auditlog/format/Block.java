package org.balvane.auditlog.format;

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

    /** Hashes every entry and compares the result with the header. */
    public boolean isPayloadIntact() {
        return encodedPayload.length() == header().payload().length()
                && payload.computeHash().equals(header().payload().hash());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(signedHeader).writeRaw(encodedPayload);
    }
}

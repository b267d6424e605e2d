package org.balvane.auditlog.format;

/** A header with its leader's signature. */
public record SignedHeader(BlockHeader header, Signature signature) implements Encodable {
    public static SignedHeader sign(BlockHeader header, Signer signer) {
        return new SignedHeader(header, signer.sign(header.getSignedMessage()));
    }

    public static SignedHeader readFrom(Decoder decoder) {
        return new SignedHeader(BlockHeader.readFrom(decoder), Signature.readFrom(decoder));
    }

    public boolean isAuthentic(Committee committee) {
        return header.origin().equals(committee.origin())
                && header.epoch() == committee.getEpoch()
                && committee.isSignedBy(header.leader(), header.getSignedMessage(), signature);
    }

    /** Like {@link #isAuthentic(Committee)}, for a header of any shard and epoch of {@code chain}. */
    public boolean isAuthentic(ConfigurationChain chain) {
        try {
            return isAuthentic(chain.findCommittee(header.origin(), header.epoch()));
        } catch (VerificationException _) {
            return false;
        }
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(header).write(signature);
    }
}

package org.balvane.auditlog.format;

/**
 * Revokes every TLS certificate of {@code holder} whose validity starts before {@code cutoffSeconds}, in seconds since 1970. So the
 * member needs no copy of a certificate to revoke it, and the ledger keeps one row per holder.
 *
 * @param adminKey the key that signed it, as in {@link ClientRevocation}
 */
public record CertificateRevocation(
        CertificateHolder holder, long cutoffSeconds, PublicKey adminKey, Signature signature) implements Revocation {
    /** The end of the year 9999, after which X.509 has no dates. */
    private static final long MAX_CUTOFF_SECONDS = 253_402_300_799L;

    public CertificateRevocation {
        if (cutoffSeconds < 0 || cutoffSeconds > MAX_CUTOFF_SECONDS) {
            throw new FormatException("cutoff_seconds is " + cutoffSeconds + "; expected 0 to " + MAX_CUTOFF_SECONDS);
        }
    }

    public static CertificateRevocation sign(
            Hash genesisHash, CertificateHolder holder, long cutoffSeconds, Signer adminKey) {
        return new CertificateRevocation(
                holder,
                cutoffSeconds,
                adminKey.getPublicKey(),
                adminKey.sign(getSignedMessage(genesisHash, holder, cutoffSeconds)));
    }

    public static CertificateRevocation readFrom(Decoder decoder) {
        return new CertificateRevocation(
                CertificateHolder.readFrom(decoder),
                decoder.readU64(),
                PublicKey.readFrom(decoder),
                Signature.readFrom(decoder));
    }

    @Override
    public boolean isAuthentic(Committee committee) {
        return committee.isSignedByAdmin(
                holder.member(), getSignedMessage(committee.origin().genesisHash(), holder, cutoffSeconds), signature);
    }

    @Override
    public int getMember() {
        return holder.member();
    }

    @Override
    public String describeTarget() {
        return "every earlier certificate of " + holder;
    }

    private static Bytes getSignedMessage(Hash genesisHash, CertificateHolder holder, long cutoffSeconds) {
        return Domain.CERTIFICATE_REVOCATION
                .createEncoder()
                .write(genesisHash)
                .write(holder)
                .writeI64(cutoffSeconds)
                .toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(holder).writeI64(cutoffSeconds).write(adminKey).write(signature);
    }
}

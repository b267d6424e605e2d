package org.balvane.auditlog.format;

/** A member's statement, signed with its admin key, that {@code publicKey} may append as {@code client} in every shard. */
public record ClientCertificate(ClientId client, PublicKey publicKey, Signature signature) implements ControlRecord {
    public static ClientCertificate issue(Hash genesisHash, ClientId client, PublicKey publicKey, Signer adminKey) {
        return new ClientCertificate(
                client, publicKey, adminKey.sign(getSignedMessage(genesisHash, client, publicKey)));
    }

    public static ClientCertificate readFrom(Decoder decoder) {
        return new ClientCertificate(
                ClientId.readFrom(decoder), PublicKey.readFrom(decoder), Signature.readFrom(decoder));
    }

    public boolean isAuthentic(Committee committee) {
        return committee.isSignedByAdmin(
                client.member(), getSignedMessage(committee.origin().genesisHash(), client, publicKey), signature);
    }

    private static Bytes getSignedMessage(Hash genesisHash, ClientId client, PublicKey publicKey) {
        return Domain.CLIENT_CERTIFICATE
                .createEncoder()
                .write(genesisHash)
                .write(client)
                .write(publicKey)
                .toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(client).write(publicKey).write(signature);
    }
}

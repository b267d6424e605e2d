package org.balvane.auditlog.format;

/**
 * A member's statement that its {@code client} is revoked permanently. It is valid in every shard.
 *
 * @param adminKey the key that signed it, so that a revocation which a key rotation overtakes is stale and not forged
 */
public record ClientRevocation(ClientId client, PublicKey adminKey, Signature signature) implements Revocation {
    public static ClientRevocation sign(Hash genesisHash, ClientId client, Signer adminKey) {
        return new ClientRevocation(
                client, adminKey.getPublicKey(), adminKey.sign(getSignedMessage(genesisHash, client)));
    }

    public static ClientRevocation readFrom(Decoder decoder) {
        return new ClientRevocation(
                ClientId.readFrom(decoder), PublicKey.readFrom(decoder), Signature.readFrom(decoder));
    }

    @Override
    public int getMember() {
        return client.member();
    }

    @Override
    public String describeTarget() {
        return client.toString();
    }

    @Override
    public boolean isAuthentic(Committee committee) {
        return committee.isSignedByAdmin(
                client.member(), getSignedMessage(committee.origin().genesisHash(), client), signature);
    }

    private static Bytes getSignedMessage(Hash genesisHash, ClientId client) {
        return Domain.CLIENT_REVOCATION
                .createEncoder()
                .write(genesisHash)
                .write(client)
                .toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(client).write(adminKey).write(signature);
    }
}

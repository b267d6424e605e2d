package org.balvane.auditlog.format;

import java.util.List;
import java.util.regex.Pattern;

/**
 * The occupant of one member number.
 *
 * @param name identifies the occupant: a successor configuration with another name at this number replaces the member
 * @param adminKey signs configurations and client certificates; it can stay offline
 * @param signingKey signs headers, votes, reports and checkpoints in every shard
 * @param tlsAuthority the DER certificate of the authority that issues this member's TLS certificates
 * @param addresses one {@code host:port} per shard
 */
public record Member(String name, PublicKey adminKey, PublicKey signingKey, Bytes tlsAuthority, List<String> addresses)
        implements Encodable {
    static final int MAX_CERTIFICATE_BYTES = 4096;
    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,62}");
    private static final Pattern ADDRESS =
            Pattern.compile("([A-Za-z0-9._-]{1,253}|\\[[0-9A-Fa-f:.]{2,45}\\]):[1-9][0-9]{0,4}");

    public Member {
        checkName(name);
        FormatException.checkRange("tlsAuthority length", tlsAuthority.length(), 0, MAX_CERTIFICATE_BYTES);
        for (String address : addresses) {
            if (!ADDRESS.matcher(address).matches()) {
                throw new FormatException("address is '" + address + "'; expected host:port");
            }
            FormatException.checkRange(
                    "port", Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)), 1, 65535);
        }
        addresses = List.copyOf(addresses);
    }

    /** Tests the host of an address without a DNS lookup, since files are generated for other machines too. */
    public static boolean isLoopbackHost(String host) {
        return host.equals("localhost") || host.startsWith("127.");
    }

    /** Returns whether the TLS certificates of {@code previous}, and so its nodes, do not count for this member. */
    public boolean isReplacementOf(Member previous) {
        return !name.equals(previous.name) || !tlsAuthority.equals(previous.tlsAuthority);
    }

    public static Member readFrom(Decoder decoder) {
        return new Member(
                decoder.readString("name", 63),
                PublicKey.readFrom(decoder),
                PublicKey.readFrom(decoder),
                decoder.readBytes("tlsAuthority", MAX_CERTIFICATE_BYTES).copy(),
                decoder.readList("address", Limits.MAX_SHARD_COUNT, input -> input.readString("address", 260)));
    }

    static void checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new FormatException("name is '" + name + "'; expected a match of " + NAME);
        }
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeString(name)
                .write(adminKey)
                .write(signingKey)
                .write(tlsAuthority)
                .writeList(addresses.stream().map(Bytes::fromUtf8).toList());
    }
}

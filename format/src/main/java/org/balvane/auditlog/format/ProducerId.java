package org.balvane.auditlog.format;

/**
 * One gapless sequence of entries in each shard. Processes that share the credential {@code client} use different
 * {@code stream} numbers.
 */
public record ProducerId(int member, int client, int stream) implements Encodable, Comparable<ProducerId> {
    public ProducerId {
        FormatException.checkRange("producer member", member, 0, Limits.MAX_MEMBER_COUNT - 1);
        FormatException.checkRange("producer client", client, 0, Integer.MAX_VALUE);
        FormatException.checkRange("producer stream", stream, 0, 0xffff);
    }

    public static ProducerId readFrom(Decoder decoder) {
        return new ProducerId(decoder.readU16(), decoder.readU32(), decoder.readU16());
    }

    /** The inverse of {@link #toLong}. */
    public static ProducerId fromLong(long encoded) {
        return new ProducerId((int) (encoded >>> 48), (int) (encoded >>> 16), (int) (encoded & 0xffff));
    }

    public ClientId getClientId() {
        return new ClientId(member, client);
    }

    /** Returns the 8-byte encoding as a number. */
    public long toLong() {
        return (long) member << 48 | (long) client << 16 | stream;
    }

    @Override
    public int compareTo(ProducerId other) {
        return Long.compare(toLong(), other.toLong());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(toLong());
    }

    @Override
    public String toString() {
        return member + "." + client + "." + stream;
    }
}

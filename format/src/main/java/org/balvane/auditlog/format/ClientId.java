package org.balvane.auditlog.format;

import java.util.Comparator;

/** A credential that a member issued, numbered by that member. */
public record ClientId(int member, int number) implements Encodable, Comparable<ClientId> {
    private static final Comparator<ClientId> ORDER =
            Comparator.comparingInt(ClientId::member).thenComparingInt(ClientId::number);

    public static ClientId readFrom(Decoder decoder) {
        return new ClientId(decoder.readU16(), decoder.readU32());
    }

    @Override
    public int compareTo(ClientId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return "client " + number + " of member " + member;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(member).writeU32(number);
    }
}

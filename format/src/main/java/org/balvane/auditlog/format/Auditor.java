package org.balvane.auditlog.format;

/** A reader that is not a member. It connects with a certificate from its own {@code tlsAuthority} (DER). */
public record Auditor(String name, Bytes tlsAuthority) implements Encodable {
    public Auditor {
        Member.checkName(name);
        FormatException.checkRange("tlsAuthority length", tlsAuthority.length(), 0, Member.MAX_CERTIFICATE_BYTES);
    }

    public static Auditor readFrom(Decoder decoder) {
        return new Auditor(
                decoder.readString("name", 63),
                decoder.readBytes("tlsAuthority", Member.MAX_CERTIFICATE_BYTES).copy());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeString(name).write(tlsAuthority);
    }
}

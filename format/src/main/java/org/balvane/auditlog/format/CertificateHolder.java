package org.balvane.auditlog.format;

/**
 * The operator or a node of {@code member}, whose TLS certificates are revoked together.
 *
 * @param number 0 for the operator, and otherwise the node's shard plus 1
 */
public record CertificateHolder(int member, int number) implements Encodable {
    public CertificateHolder {
        FormatException.checkRange("member", member, 0, Limits.MAX_MEMBER_COUNT - 1);
        FormatException.checkRange("certificate holder", number, 0, Limits.MAX_SHARD_COUNT);
    }

    public static CertificateHolder ofOperator(int member) {
        return new CertificateHolder(member, 0);
    }

    public static CertificateHolder ofNode(int member, int shard) {
        return new CertificateHolder(member, shard + 1);
    }

    public static CertificateHolder readFrom(Decoder decoder) {
        return new CertificateHolder(decoder.readU16(), decoder.readU16());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(member).writeU16(number);
    }

    @Override
    public String toString() {
        return number == 0
                ? "the operator of member " + member
                : "member " + member + "'s node of shard " + (number - 1);
    }
}

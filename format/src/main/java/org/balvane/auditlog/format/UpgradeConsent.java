package org.balvane.auditlog.format;

/**
 * A member's agreement to activate every ledger version up to {@code version} in one shard.
 *
 * @param version 0 if the member agrees to none
 * @param waivedMembers the members whose consent this member does not wait for. Activation stops their nodes if those run an older release
 */
public record UpgradeConsent(int version, MemberSet waivedMembers) implements Encodable {
    public static final UpgradeConsent NONE = new UpgradeConsent(0, MemberSet.EMPTY);

    public static UpgradeConsent readFrom(Decoder decoder) {
        return new UpgradeConsent(decoder.readU16(), MemberSet.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(version).write(waivedMembers);
    }
}

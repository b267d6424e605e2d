package org.balvane.auditlog.format.json;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;

/** The JSON form of a {@link SignedConfiguration}. */
public record SignedConfigurationJson(ConfigurationJson configuration, List<SignatureJson> signatures) {
    /** One member's signature, in base64. */
    public record SignatureJson(int member, String signature) {}

    public static SignedConfigurationJson from(SignedConfiguration signed) {
        return new SignedConfigurationJson(
                ConfigurationJson.from(signed.configuration()),
                signed.signatures().toMap().entrySet().stream()
                        .map(entry -> new SignatureJson(
                                entry.getKey(), entry.getValue().bytes().toBase64()))
                        .toList());
    }

    public SignedConfiguration toSignedConfiguration() {
        Map<Integer, Signature> signaturesByMember = new HashMap<>();
        for (SignatureJson entry : signatures) {
            FormatException.checkRange("signing member", entry.member(), 0, Limits.MAX_MEMBER_COUNT - 1);
            if (signaturesByMember.put(entry.member(), new Signature(Bytes.fromBase64(entry.signature()))) != null) {
                throw new FormatException("member " + entry.member() + " signs the configuration twice");
            }
        }
        return new SignedConfiguration(configuration.toConfiguration(), MemberSignatures.of(signaturesByMember));
    }
}

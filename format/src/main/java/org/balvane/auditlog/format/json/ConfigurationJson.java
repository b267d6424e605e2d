package org.balvane.auditlog.format.json;

import java.util.List;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.PublicKey;

/** The JSON form of a {@link Configuration}. Binary values are base64. */
public record ConfigurationJson(
        int epoch,
        String previousHash,
        int shardCount,
        List<MemberJson> members,
        List<AuditorJson> auditors,
        List<ClientId> revokedClients) {
    /** The JSON form of a {@link Member}. */
    public record MemberJson(
            String name, String adminKey, String signingKey, String tlsAuthority, List<String> addresses) {
        public static MemberJson from(Member member) {
            return new MemberJson(
                    member.name(),
                    member.adminKey().bytes().toBase64(),
                    member.signingKey().bytes().toBase64(),
                    member.tlsAuthority().toBase64(),
                    member.addresses());
        }

        public Member toMember() {
            return new Member(
                    name,
                    new PublicKey(Bytes.fromBase64(adminKey)),
                    new PublicKey(Bytes.fromBase64(signingKey)),
                    Bytes.fromBase64(tlsAuthority),
                    addresses);
        }
    }

    /** The JSON form of an {@link Auditor}. */
    public record AuditorJson(String name, String tlsAuthority) {
        public static AuditorJson from(Auditor auditor) {
            return new AuditorJson(auditor.name(), auditor.tlsAuthority().toBase64());
        }

        public Auditor toAuditor() {
            return new Auditor(name, Bytes.fromBase64(tlsAuthority));
        }
    }

    public static ConfigurationJson from(Configuration configuration) {
        return new ConfigurationJson(
                configuration.epoch(),
                configuration.previousHash().toBytes().toBase64(),
                configuration.shardCount(),
                configuration.members().stream().map(MemberJson::from).toList(),
                configuration.auditors().stream().map(AuditorJson::from).toList(),
                configuration.revokedClients());
    }

    public Configuration toConfiguration() {
        return new Configuration(
                epoch,
                Hash.fromBytes(Bytes.fromBase64(previousHash)),
                shardCount,
                members.stream().map(MemberJson::toMember).toList(),
                auditors.stream().map(AuditorJson::toAuditor).toList(),
                revokedClients);
    }
}

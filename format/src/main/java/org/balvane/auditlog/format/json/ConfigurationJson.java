package org.balvane.auditlog.format.json;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.RecoveryPoint;
import org.jspecify.annotations.Nullable;

/** The JSON form of a {@link Configuration}. Binary values are base64. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class ConfigurationJson {
    private final int epoch;
    private final String previousHash;
    private final int shardCount;
    private final List<MemberJson> members;
    private final List<AuditorJson> auditors;
    private final List<ClientId> revokedClients;

    /** No parameter of the constructor, because {@link Json} requires all of those. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    @JsonSetter(nulls = Nulls.FAIL)
    private @Nullable ExtensionJson extension;

    @JsonCreator
    ConfigurationJson(
            @JsonProperty("epoch") int epoch,
            @JsonProperty("previous_hash") String previousHash,
            @JsonProperty("shard_count") int shardCount,
            @JsonProperty("members") List<MemberJson> members,
            @JsonProperty("auditors") List<AuditorJson> auditors,
            @JsonProperty("revoked_clients") List<ClientId> revokedClients) {
        this.epoch = epoch;
        this.previousHash = previousHash;
        this.shardCount = shardCount;
        this.members = members;
        this.auditors = auditors;
        this.revokedClients = revokedClients;
    }

    record ExtensionJson(List<Integer> retired, SortedMap<String, Long> settings, List<String> recoveryPoints) {
        static ExtensionJson from(ConfigurationExtension extension) {
            return new ExtensionJson(
                    toList(extension.retired()),
                    extension.settings(),
                    extension.recoveryPoints().stream()
                            .map(point -> point.encode().toBase64())
                            .toList());
        }

        ConfigurationExtension toExtension() {
            return new ConfigurationExtension(
                    toSet(retired),
                    settings,
                    recoveryPoints.stream()
                            .map(text -> Decoder.decode(Bytes.fromBase64(text), RecoveryPoint::readFrom))
                            .toList());
        }

        private static List<Integer> toList(MemberSet members) {
            return Arrays.stream(members.toArray()).boxed().toList();
        }

        private static MemberSet toSet(List<Integer> members) {
            return MemberSet.of(members.stream()
                    .mapToInt(member -> FormatException.checkRange("member", member, 0, Limits.MAX_MEMBER_COUNT - 1))
                    .toArray());
        }
    }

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
        ConfigurationJson json = new ConfigurationJson(
                configuration.epoch(),
                configuration.previousHash().toBytes().toBase64(),
                configuration.shardCount(),
                configuration.members().stream().map(MemberJson::from).toList(),
                configuration.auditors().stream().map(AuditorJson::from).toList(),
                configuration.revokedClients());
        json.extension = configuration.extension().isEmpty() ? null : ExtensionJson.from(configuration.extension());
        return json;
    }

    public Configuration toConfiguration() {
        return new Configuration(
                epoch,
                Hash.fromBytes(Bytes.fromBase64(previousHash)),
                shardCount,
                members.stream().map(MemberJson::toMember).toList(),
                auditors.stream().map(AuditorJson::toAuditor).toList(),
                revokedClients,
                extension == null ? ConfigurationExtension.EMPTY : extension.toExtension());
    }
}

package org.balvane.auditlog.format;

import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The members, keys and addresses of one epoch.
 *
 * @param previousHash the hash of the configuration of {@code epoch - 1}; at genesis, a nonce that may name a {@link LedgerVersion}
 */
public record Configuration(
        int epoch,
        Hash previousHash,
        int shardCount,
        List<Member> members,
        List<Auditor> auditors,
        List<ClientId> revokedClients,
        ConfigurationExtension extension)
        implements Encodable {
    static final int MAX_AUDITOR_COUNT = 100;
    static final int MAX_REVOKED_CLIENT_COUNT = 65536;

    /** Set in the encoded shard count if the extension follows the revoked clients. */
    private static final int EXTENSION_FLAG = 0x8000;

    public Configuration {
        FormatException.checkRange("shard count", shardCount, 1, Limits.MAX_SHARD_COUNT);
        FormatException.checkRange("member count", members.size(), Limits.MIN_MEMBER_COUNT, Limits.MAX_MEMBER_COUNT);
        FormatException.checkRange("auditor count", auditors.size(), 0, MAX_AUDITOR_COUNT);
        FormatException.checkRange("revoked client count", revokedClients.size(), 0, MAX_REVOKED_CLIENT_COUNT);
        MemberSet retired = extension.retired();
        if (!retired.subtract(MemberSet.ofAll(members.size())).isEmpty()) {
            throw new FormatException(
                    "the retired members are " + retired + "; expected numbers below " + members.size());
        }
        FormatException.checkRange(
                "voter count", members.size() - retired.size(), Limits.MIN_MEMBER_COUNT, Limits.MAX_MEMBER_COUNT);
        Set<Object> identifiers = new HashSet<>();
        for (Member member : members) {
            FormatException.checkRange(
                    "address count of " + member.name(), member.addresses().size(), shardCount, shardCount);
            if (!identifiers.add(member.name())
                    || !identifiers.add(member.adminKey())
                    || !identifiers.add(member.signingKey())) {
                throw new FormatException("member " + member.name() + " repeats a name or key");
            }
        }
        for (Auditor auditor : auditors) {
            if (!identifiers.add(auditor.name())) {
                throw new FormatException("auditor " + auditor.name() + " repeats a name");
            }
        }
        Encoder message = Domain.CONFIGURATION.createEncoder();
        writeFields(message, epoch, previousHash, shardCount, members, auditors, revokedClients, extension);
        FormatException.checkRange("configuration length", message.getLength(), 0, Limits.MAX_CONFIGURATION_BYTES);
        members = List.copyOf(members);
        auditors = List.copyOf(auditors);
        revokedClients = List.copyOf(revokedClients);
    }

    /** Creates a configuration without an extension. */
    public Configuration(
            int epoch,
            Hash previousHash,
            int shardCount,
            List<Member> members,
            List<Auditor> auditors,
            List<ClientId> revokedClients) {
        this(epoch, previousHash, shardCount, members, auditors, revokedClients, ConfigurationExtension.EMPTY);
    }

    /** Returns a genesis of the newest ledger version, with a random nonce and one shard per address of a member. */
    public static Configuration createGenesis(List<Member> members) {
        return createGenesis(members, LedgerVersion.NEWEST);
    }

    public static Configuration createGenesis(List<Member> members, int ledgerVersion) {
        SecureRandom random = new SecureRandom();
        Hash nonce = LedgerVersion.createGenesisNonce(ledgerVersion, random.nextLong(), random.nextLong());
        return new Configuration(0, nonce, members.getFirst().addresses().size(), members, List.of(), List.of());
    }

    public static Configuration readFrom(Decoder decoder) {
        int epoch = decoder.readU32();
        Hash previousHash = decoder.readHash();
        int flaggedShardCount = decoder.readU16();
        return new Configuration(
                epoch,
                previousHash,
                flaggedShardCount & ~EXTENSION_FLAG,
                decoder.readList("member", Limits.MAX_MEMBER_COUNT, Member::readFrom),
                decoder.readList("auditor", MAX_AUDITOR_COUNT, Auditor::readFrom),
                decoder.readList("revoked client", MAX_REVOKED_CLIENT_COUNT, ClientId::readFrom),
                (flaggedShardCount & EXTENSION_FLAG) == 0
                        ? ConfigurationExtension.EMPTY
                        : ConfigurationExtension.readFrom(decoder));
    }

    public Configuration withExtension(ConfigurationExtension newExtension) {
        return new Configuration(epoch, previousHash, shardCount, members, auditors, revokedClients, newExtension);
    }

    /** Returns the members whose signatures count toward a quorum. */
    public MemberSet getVoters() {
        return MemberSet.ofAll(members.size()).subtract(extension.retired());
    }

    /** Returns the bound of the member numbers, which also covers retired members. No threshold may depend on it. */
    public int getSlotCount() {
        return members.size();
    }

    /** Returns n. */
    public int getVoterCount() {
        return members.size() - extension.retired().size();
    }

    public int getQuorum() {
        return computeQuorum(getVoterCount());
    }

    /** Returns q = floor(2n/3) + 1. */
    public static int computeQuorum(int voterCount) {
        return 2 * voterCount / 3 + 1;
    }

    /** Returns f = floor((n-1)/3). */
    public int getFaultLimit() {
        return (getVoterCount() - 1) / 3;
    }

    public boolean isVoter(int member) {
        return member >= 0 && member < members.size() && !extension.retired().contains(member);
    }

    /** Returns the bytes that members sign and that {@link #computeHash} covers. */
    public Bytes getSignedMessage() {
        return Domain.CONFIGURATION.createEncoder().write(this).toBytes();
    }

    public Hash computeHash() {
        return Hash.compute(getSignedMessage());
    }

    @Override
    public void writeTo(Encoder encoder) {
        writeFields(encoder, epoch, previousHash, shardCount, members, auditors, revokedClients, extension);
    }

    private static void writeFields(
            Encoder encoder,
            int epoch,
            Hash previousHash,
            int shardCount,
            List<Member> members,
            List<Auditor> auditors,
            List<ClientId> revokedClients,
            ConfigurationExtension extension) {
        encoder.writeU32(epoch)
                .write(previousHash)
                .writeU16(extension.isEmpty() ? shardCount : shardCount | EXTENSION_FLAG)
                .writeList(members)
                .writeList(auditors)
                .writeList(revokedClients);
        if (!extension.isEmpty()) {
            encoder.write(extension);
        }
    }
}

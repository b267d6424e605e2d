package org.balvane.auditlog.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Real keys and a genesis for tests. Addresses and TLS authorities are placeholders. */
public final class TestCluster {
    public final List<Ed25519> adminKeys = new ArrayList<>();
    public final List<Ed25519> signingKeys = new ArrayList<>();
    public final ConfigurationChain chain;

    public TestCluster(int memberCount, int shardCount) {
        this(memberCount, shardCount, LedgerVersion.createGenesisNonce(LedgerVersion.NEWEST, 0, 0));
    }

    public static TestCluster createAtLedgerVersion(int version, int memberCount, int shardCount) {
        return new TestCluster(memberCount, shardCount, LedgerVersion.createGenesisNonce(version, 0, 0));
    }

    /** Returns a cluster whose genesis names no ledger version. */
    public static TestCluster createAtLedgerVersion1(int memberCount, int shardCount) {
        return new TestCluster(memberCount, shardCount, Hash.ZERO);
    }

    private TestCluster(int memberCount, int shardCount, Hash nonce) {
        List<Member> members = Stream.generate(() -> createMember(shardCount))
                .limit(memberCount)
                .toList();
        chain = ConfigurationChain.fromGenesis(new Configuration(0, nonce, shardCount, members, List.of(), List.of()));
    }

    /** Returns a member with the next number, and adds its keys. */
    public Member createMember(int shardCount) {
        int number = adminKeys.size();
        adminKeys.add(Ed25519.generate());
        signingKeys.add(Ed25519.generate());
        return new Member(
                "member-" + number,
                adminKeys.get(number).getPublicKey(),
                signingKeys.get(number).getPublicKey(),
                Bytes.EMPTY,
                Collections.nCopies(shardCount, "127.0.0.1:" + (9000 + number)));
    }

    /** Returns genesis with members that do not vote. No chain accepts it. */
    public Configuration createConfigurationWith(MemberSet retired) {
        return chain.getNewest().withExtension(ConfigurationExtension.EMPTY.withRetired(retired));
    }

    /** Signs {@code message} with the signing keys of the first {@code signerCount} members. */
    public MemberSignatures sign(Bytes message, int signerCount) {
        return new MemberSignatures(
                MemberSet.ofAll(signerCount),
                signingKeys.stream()
                        .limit(signerCount)
                        .map(key -> key.sign(message))
                        .toList());
    }

    public CertifiedHeader certify(BlockHeader header) {
        return new CertifiedHeader(
                header,
                sign(header.toCheckpoint().getSignedMessage(), chain.getNewest().getQuorum()));
    }

    public ClientCertificate issueCertificate(ClientId client, Signer key) {
        return ClientCertificate.issue(
                chain.getGenesisHash(), client, key.getPublicKey(), adminKeys.get(client.member()));
    }
}

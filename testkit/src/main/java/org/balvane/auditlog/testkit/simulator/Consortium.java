package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignatureVerifier;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.VrfOutput;

/** The members' keys, and the configurations that they have signed. */
public final class Consortium {
    private static final int SIGNATURE_CHECKS_PER_VRF_CHECK = 30;

    /** A replica receives its signers at start-up, so the keys of all rotations exist in advance. */
    static final int MAX_ROTATION_COUNT = 3;

    private final List<Signer> adminKeys = new ArrayList<>();
    private final List<List<Signer>> signingKeys = new ArrayList<>();
    private final ConfigurationChain genesis;
    private ConfigurationChain newest;
    private int rotationCount;
    private long verifiedSignatureCount;

    Consortium(int memberCount, int genesisMemberCount, int shardCount, int ledgerVersion, RandomGenerator random) {
        List<Member> members = new ArrayList<>();
        for (int member = 0; member < memberCount; member++) {
            adminKeys.add(new SimulatedKey(random));
            signingKeys.add(Stream.<Signer>generate(() -> new SimulatedKey(random))
                    .limit(MAX_ROTATION_COUNT + 1)
                    .collect(Collectors.toCollection(ArrayList::new)));
            members.add(createMember(member, 0, shardCount));
        }
        Hash nonce = ledgerVersion == LedgerVersion.OLDEST
                ? Hash.ZERO
                : LedgerVersion.createGenesisNonce(ledgerVersion, 0, 0);
        genesis = ConfigurationChain.fromGenesis(
                new Configuration(0, nonce, shardCount, members.subList(0, genesisMemberCount), List.of(), List.of()),
                new SignatureVerifier() {
                    @Override
                    public boolean verify(PublicKey key, Bytes message, Signature signature) {
                        verifiedSignatureCount++;
                        return SimulatedKey.VERIFIER.verify(key, message, signature);
                    }

                    @Override
                    public boolean verifyVrf(PublicKey key, Bytes input, VrfOutput output) {
                        verifiedSignatureCount += SIGNATURE_CHECKS_PER_VRF_CHECK;
                        return output.equals(SimulatedKey.computeVrfOutput(key, input));
                    }
                });
        newest = genesis;
    }

    public ConfigurationChain getGenesis() {
        return genesis;
    }

    /** Returns every configuration signed so far, activated or not. */
    public ConfigurationChain getNewest() {
        return newest;
    }

    public MemberSet getVoters(int epoch) {
        return newest.getConfiguration(epoch).getVoters();
    }

    long getVerifiedSignatureCount() {
        return verifiedSignatureCount;
    }

    Signer getAdminKey(int member) {
        return adminKeys.get(member);
    }

    List<Signer> getSigningKeys(int member) {
        return signingKeys.get(member);
    }

    public ClientCertificate issueCertificate(ClientId client, Signer key) {
        return ClientCertificate.issue(
                genesis.getGenesisHash(), client, key.getPublicKey(), adminKeys.get(client.member()));
    }

    /** Selects the key that {@code member} gets if the next configuration rotates it. */
    void setNextSigningKey(int member, Signer key) {
        signingKeys.get(member).set(rotationCount + 1, key);
    }

    /** Returns the successor configuration in which {@code rotated} have new signing keys. */
    Configuration createRotation(MemberSet rotated) {
        Configuration previous = newest.getNewest();
        List<Member> members = new ArrayList<>(previous.members());
        for (int member : rotated.intersect(previous.getVoters())) {
            members.set(member, createMember(member, rotationCount + 1, previous.shardCount()));
        }
        return createSuccessor(members, previous.getVoters());
    }

    boolean canRotateKeys() {
        return rotationCount < MAX_ROTATION_COUNT;
    }

    /** Signs the result of {@link #createRotation}. */
    void rotateKeys(MemberSet rotated) {
        signSuccessor(createRotation(rotated));
        rotationCount++;
    }

    /** Signs and returns a successor that restarts a shard from {@code point}, and rotates every key. */
    SignedConfiguration signRecovery(RecoveryPoint point) {
        Configuration next = createRotation(newest.getNewest().getVoters());
        signSuccessor(next.withExtension(next.extension().withRecoveryPoints(List.of(point))));
        rotationCount++;
        return newest.getSuccessors().getLast();
    }

    /** Signs a successor with {@code voters}. The numbers that it skips are retired. */
    void changeVoters(MemberSet voters) {
        List<Member> members = new ArrayList<>(newest.getNewest().members());
        while (!voters.subtract(MemberSet.ofAll(members.size())).isEmpty()) {
            members.add(createMember(members.size(), 0, newest.getNewest().shardCount()));
        }
        signSuccessor(createSuccessor(members, voters));
    }

    private Configuration createSuccessor(List<Member> members, MemberSet voters) {
        return new Configuration(
                newest.getEpoch() + 1,
                newest.getNewestHash(),
                newest.getNewest().shardCount(),
                members,
                List.of(),
                List.of(),
                ConfigurationExtension.EMPTY.withRetired(
                        MemberSet.ofAll(members.size()).subtract(voters)));
    }

    private void signSuccessor(Configuration next) {
        Bytes message = next.getSignedMessage();
        MemberSet signers = newest.getNewest().getVoters();
        MemberSignatures signatures = new MemberSignatures(
                signers,
                Arrays.stream(signers.toArray())
                        .mapToObj(member -> adminKeys.get(member).sign(message))
                        .toList());
        try {
            newest = newest.extend(new SignedConfiguration(next, signatures));
        } catch (VerificationException e) {
            throw new IllegalStateException("the configuration of epoch " + next.epoch() + " is invalid", e);
        }
    }

    private Member createMember(int member, int rotation, int shardCount) {
        return new Member(
                "member-" + member,
                adminKeys.get(member).getPublicKey(),
                signingKeys.get(member).get(rotation).getPublicKey(),
                Bytes.EMPTY,
                Collections.nCopies(shardCount, "simulated:1"));
    }
}

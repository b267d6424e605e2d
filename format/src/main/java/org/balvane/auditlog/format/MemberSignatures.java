package org.balvane.auditlog.format;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Signatures of distinct members over one message, in ascending member order. A signer cannot appear twice. */
public record MemberSignatures(MemberSet signers, List<Signature> signatures) implements Encodable {
    public static final MemberSignatures EMPTY = new MemberSignatures(MemberSet.EMPTY, List.of());

    public MemberSignatures {
        FormatException.checkRange("signature count", signatures.size(), signers.size(), signers.size());
        signatures = List.copyOf(signatures);
    }

    public static MemberSignatures of(Map<Integer, Signature> signaturesByMember) {
        MemberSet signers = MemberSet.EMPTY;
        for (int member : signaturesByMember.keySet()) {
            signers = signers.with(member);
        }
        List<Signature> signatures = new ArrayList<>(signers.size());
        for (int member : signers.toArray()) {
            signatures.add(signaturesByMember.get(member));
        }
        return new MemberSignatures(signers, signatures);
    }

    public static MemberSignatures readFrom(Decoder decoder) {
        MemberSet signers = MemberSet.readFrom(decoder);
        return new MemberSignatures(
                signers,
                Stream.generate(() -> Signature.readFrom(decoder))
                        .limit(signers.size())
                        .toList());
    }

    public NavigableMap<Integer, Signature> toMap() {
        NavigableMap<Integer, Signature> signaturesByMember = new TreeMap<>();
        for (int member : signers) {
            signaturesByMember.put(member, signatures.get(signaturesByMember.size()));
        }
        return signaturesByMember;
    }

    void verifyQuorum(
            Configuration configuration, Function<Member, PublicKey> getKey, Bytes message, SignatureVerifier verifier)
            throws VerificationException {
        if (signers.size() < configuration.getQuorum()) {
            throw new VerificationException(
                    "found " + signers.size() + " distinct signers; expected at least " + configuration.getQuorum());
        }
        MemberSet invalid = selectInvalid(configuration, getKey, message, verifier);
        if (!invalid.isEmpty()) {
            throw new VerificationException("the signature of member " + invalid.toArray()[0] + " is invalid");
        }
    }

    /** Returns the signers that are not voters, or whose signature is invalid. */
    MemberSet selectInvalid(
            Configuration configuration,
            Function<Member, PublicKey> getKey,
            Bytes message,
            SignatureVerifier verifier) {
        MemberSet voters = signers.intersect(configuration.getVoters());
        List<SignatureCheck> checks = new ArrayList<>(voters.size());
        for (int member : voters.toArray()) {
            PublicKey key = getKey.apply(configuration.members().get(member));
            checks.add(new SignatureCheck(key, message, signatures.get(signers.getRank(member))));
        }
        BitSet invalid = verifier.findInvalid(checks);
        return signers.filter(member -> !voters.contains(member) || invalid.get(voters.getRank(member)));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(signers);
        signatures.forEach(encoder::write);
    }
}

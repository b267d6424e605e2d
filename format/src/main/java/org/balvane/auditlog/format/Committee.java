package org.balvane.auditlog.format;

/** The nodes of one shard in one epoch. */
public record Committee(Origin origin, Configuration configuration, SignatureVerifier verifier) {
    public int getEpoch() {
        return configuration.epoch();
    }

    public MemberSet getVoters() {
        return configuration.getVoters();
    }

    public int getQuorum() {
        return configuration.getQuorum();
    }

    public int getFaultLimit() {
        return configuration.getFaultLimit();
    }

    public boolean hasSlot(int member) {
        return member >= 0 && member < configuration.getSlotCount();
    }

    public boolean isVoter(int member) {
        return configuration.isVoter(member);
    }

    /** Returns the index of the chunk that {@code origin} assigns to {@code relay}: its rank among the other voters. */
    public int getChunkIndex(int relay, int origin) {
        return getVoters().getRank(relay) - (relay < origin ? 0 : 1);
    }

    public boolean isSignedBy(int member, Bytes message, Signature signature) {
        return isVoter(member)
                && verifier.verify(configuration.members().get(member).signingKey(), message, signature);
    }

    /** Returns the signers for which {@link #isSignedBy} is false. */
    public MemberSet selectInvalidSigners(Bytes message, MemberSignatures signatures) {
        return signatures.selectInvalid(configuration, Member::signingKey, message, verifier);
    }

    public boolean isVrfOutputOf(int member, Bytes input, VrfOutput output) {
        return isVoter(member)
                && verifier.verifyVrf(configuration.members().get(member).signingKey(), input, output);
    }

    public boolean isSignedByAdmin(int member, Bytes message, Signature signature) {
        return isVoter(member)
                && verifier.verify(configuration.members().get(member).adminKey(), message, signature);
    }

    /** Checks that a quorum signed {@code message}, and that every signature is valid. */
    public void verifyQuorum(Bytes message, MemberSignatures signatures) throws VerificationException {
        signatures.verifyQuorum(configuration, Member::signingKey, message, verifier);
    }

    public void verifyScope(Origin actualOrigin, int epoch) throws VerificationException {
        if (!actualOrigin.equals(origin) || epoch != getEpoch()) {
            throw new VerificationException("found origin " + actualOrigin + " and epoch " + epoch + "; expected "
                    + origin + " and " + getEpoch());
        }
    }
}

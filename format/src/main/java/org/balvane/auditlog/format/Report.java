package org.balvane.auditlog.format;

/** An observation signed by its {@code observer}. */
public record Report(int observer, Observation observation, Signature signature) implements ControlRecord {
    public static Report sign(Origin origin, int observer, Observation observation, Signer signer) {
        return new Report(observer, observation, signer.sign(getSignedMessage(origin, observation)));
    }

    public static Report readFrom(Decoder decoder) {
        return new Report(decoder.readU16(), Observation.readFrom(decoder), Signature.readFrom(decoder));
    }

    public boolean isAuthentic(Committee committee) {
        return observation.epoch() == committee.getEpoch()
                && committee.isSignedBy(observer, getSignedMessage(committee.origin(), observation), signature);
    }

    /** Returns whether a follower calls the leader of {@code leadership} slow. */
    public boolean isComplaintAbout(Leadership leadership) {
        return observation.leaderSlow() && observation.term() == leadership.term() && observer != leadership.leader();
    }

    private static Bytes getSignedMessage(Origin origin, Observation observation) {
        return Domain.REPORT.createEncoder(origin).write(observation).toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(observer).write(observation).write(signature);
    }
}

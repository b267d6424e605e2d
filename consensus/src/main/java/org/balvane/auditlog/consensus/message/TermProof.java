package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.format.VerificationException;

/** Shows that a term has begun. Nothing else moves a node to a higher term of its epoch. */
public sealed interface TermProof extends Encodable {
    TaggedCodec<TermProof> CODEC = new TaggedCodec<TermProof>("term proof")
            .register(
                    0,
                    Deposed.class,
                    decoder -> new Deposed(Complaint.readFrom(decoder), MemberSignatures.readFrom(decoder)))
            .register(1, HandedOver.class, decoder -> new HandedOver(CertifiedHeader.readFrom(decoder)))
            .register(2, Elected.class, decoder -> new Elected(Election.readFrom(decoder)));

    int getEpoch();

    /** Returns the term that has begun. */
    long getTerm();

    void verify(Committee committee) throws VerificationException;

    /** A quorum suspected the previous term. */
    record Deposed(Complaint complaint, MemberSignatures signatures) implements TermProof {
        @Override
        public int getEpoch() {
            return complaint.epoch();
        }

        @Override
        public long getTerm() {
            return complaint.term() + 1;
        }

        @Override
        public void verify(Committee committee) throws VerificationException {
            committee.verifyQuorum(complaint.getSignedMessage(committee.origin()), signatures);
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(complaint).write(signatures);
        }
    }

    /** The previous term's last block is checkpointed. */
    record HandedOver(CertifiedHeader lastBlock) implements TermProof {
        /** Returns whether a checkpoint of {@code header} starts the next term of the same epoch. */
        public static boolean isStartedBy(BlockHeader header) {
            return header.handover() != Handover.NONE && header.handover() != Handover.CONFIGURATION;
        }

        @Override
        public int getEpoch() {
            return lastBlock.header().epoch();
        }

        @Override
        public long getTerm() {
            return lastBlock.header().term() + 1;
        }

        @Override
        public void verify(Committee committee) throws VerificationException {
            if (!isStartedBy(lastBlock.header())) {
                throw new VerificationException(
                        "a header with handover " + lastBlock.header().handover() + " starts no term in its epoch");
            }
            lastBlock.verify(committee);
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(lastBlock);
        }
    }

    /** A quorum has entered the term and voted for one leader. */
    record Elected(Election election) implements TermProof {
        @Override
        public int getEpoch() {
            return election.candidacy().epoch();
        }

        @Override
        public long getTerm() {
            return election.candidacy().term();
        }

        @Override
        public void verify(Committee committee) throws VerificationException {
            election.verify(committee);
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(election);
        }
    }
}

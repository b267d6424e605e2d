package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Candidacy;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.TermVote;
import org.jspecify.annotations.Nullable;

/** A term vote for its candidate, with a prepare certificate at or above the vote's lock. */
public record Ballot(
        Candidacy candidacy, TermVote vote, @Nullable PrepareCertificate lock) implements Message {

    static Ballot readFrom(Decoder decoder) {
        return new Ballot(
                Candidacy.readFrom(decoder),
                TermVote.readFrom(decoder),
                decoder.readNullable(PrepareCertificate::readFrom));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(candidacy).write(vote).writeNullable(lock);
    }
}

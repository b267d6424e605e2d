package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.VrfOutput;

/** The lowest ticket for the candidacy of {@code term} that the sender knows. It is that of {@code member}. */
public record LotteryTicket(int epoch, long term, int member, VrfOutput output) implements Message {

    static LotteryTicket readFrom(Decoder decoder) {
        return new LotteryTicket(decoder.readU32(), decoder.readU64(), decoder.readU16(), VrfOutput.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeI64(term).writeU16(member).write(output);
    }
}

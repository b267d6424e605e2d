package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/** A capped score with hysteresis: it starts failing at {@link #EXIT_THRESHOLD} and passes again at {@link #ENTRY_THRESHOLD}. */
record Score(int value, boolean passing) implements Encodable {
    static final int MAX_VALUE = 100;
    static final int EXIT_THRESHOLD = 25;
    static final int ENTRY_THRESHOLD = 90;
    static final Score INITIAL = new Score(MAX_VALUE, true);
    private static final int PENALTY = 25;
    private static final int REWARD = 5;

    static Score readFrom(Decoder decoder) {
        return new Score(decoder.readU8(), decoder.readBoolean());
    }

    Score applyPenalty() {
        int next = Math.max(0, value - PENALTY);
        return new Score(next, passing && next > EXIT_THRESHOLD);
    }

    Score applyReward() {
        int next = Math.min(MAX_VALUE, value + REWARD);
        return new Score(next, passing || next >= ENTRY_THRESHOLD);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(value).writeBoolean(passing);
    }
}

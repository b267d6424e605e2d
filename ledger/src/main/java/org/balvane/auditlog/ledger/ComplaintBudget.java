package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/**
 * How many terms one member may end by a complaint, which nobody can check. A complaint is a report that calls the current leader slow.
 *
 * @param fullWindow the first scoring window in which the budget is full
 */
public record ComplaintBudget(long fullWindow) implements Encodable {
    /** The ring of a shard without a lottery has at most this many faulty members in a row. */
    public static final int CAPACITY = 4;

    /** At least an hour. */
    static final int REFILL_WINDOW_COUNT = 1800;

    static final ComplaintBudget FULL = new ComplaintBudget(0);

    static ComplaintBudget readFrom(Decoder decoder) {
        return new ComplaintBudget(decoder.readU64());
    }

    boolean isAvailable(long window) {
        return fullWindow - window <= (CAPACITY - 1) * REFILL_WINDOW_COUNT;
    }

    ComplaintBudget withComplaint(long window) {
        return new ComplaintBudget(Math.max(fullWindow, window) + REFILL_WINDOW_COUNT);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(fullWindow);
    }
}

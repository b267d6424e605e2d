package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/**
 * Lets one member end one term an hour by a complaint, which nobody can check. A complaint is a report that calls the current leader slow.
 *
 * @param fullWindow the first scoring window in which the member may complain again
 */
record ComplaintBudget(long fullWindow) implements Encodable {
    /** At least an hour. */
    static final int REFILL_WINDOW_COUNT = 1800;

    static final ComplaintBudget FULL = new ComplaintBudget(0);

    static ComplaintBudget readFrom(Decoder decoder) {
        return new ComplaintBudget(decoder.readU64());
    }

    boolean isAvailable(long window) {
        return fullWindow <= window;
    }

    ComplaintBudget withComplaint(long window) {
        return new ComplaintBudget(window + REFILL_WINDOW_COUNT);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(fullWindow);
    }
}

package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Complaint;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.format.BlockHeader;

/** See {@link Lie#FALSE_SUSPICIONS}. */
final class FalseSuspicions implements Behavior {
    private final Liar liar;

    FalseSuspicions(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void onTick() {
        BlockHeader header = liar.getNewestHeader();
        Status status = liar.getStatus();
        liar.send(
                liar.others,
                liar.signSuspicion(new Complaint(
                        status.epoch(),
                        status.term(),
                        header == null ? 0 : header.summary().window())));
    }
}

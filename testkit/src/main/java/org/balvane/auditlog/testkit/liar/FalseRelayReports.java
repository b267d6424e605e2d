package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RelayReport;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#FALSE_RELAY_REPORTS}. */
final class FalseRelayReports implements Behavior {
    private static final long PHASE_MILLIS = 3000;

    private final Liar liar;

    FalseRelayReports(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (!(message instanceof RelayReport)) {
            outlet.send(recipients, message);
        }
    }

    @Override
    public void onTick() {
        BlockHeader header = liar.getNewestHeader();
        if (header != null) {
            int chunkLimit = liar.host.getWallClockMillis() / PHASE_MILLIS % 2 == 0 ? 0 : liar.memberCount;
            liar.send(header.leader(), new RelayReport(chunkLimit, liar.getHonestMembers()));
        }
    }
}

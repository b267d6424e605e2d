package org.balvane.auditlog.testkit.liar;

import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#PRETEND_CENTRAL}. A peer subtracts the time for which its heartbeat was held, so this overstates that time. */
final class FalseProximity implements Behavior {
    /** Just too long for a member at the leader's own site, to which the leader would not hand over. */
    private static final long CLAIMED_ROUND_TRIP_MILLIS = 18;

    private final Map<Integer, Heartbeat> newestHeartbeatsByPeer = new HashMap<>();
    private final Map<Integer, Long> leastRoundTripMillisByPeer = new HashMap<>();

    @Override
    public boolean onMessage(int sender, Message message) {
        if (message instanceof Heartbeat heartbeat) {
            newestHeartbeatsByPeer.put(sender, heartbeat);
        }
        return true;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (!(message instanceof Heartbeat heartbeat) || heartbeat.echo() == null) {
            outlet.send(recipients, message);
            return;
        }
        for (int recipient : recipients) {
            FalseHeartbeats.Fields fields = new FalseHeartbeats.Fields(heartbeat, heartbeat.echo());
            recordRoundTrip(recipient, fields.echo);
            long hiddenMillis = leastRoundTripMillisByPeer.getOrDefault(recipient, 0L) - CLAIMED_ROUND_TRIP_MILLIS;
            fields.receivedMillis -= Math.clamp(hiddenMillis, 0, fields.receivedMillis);
            outlet.send(MemberSet.of(recipient), fields.toHeartbeat());
        }
    }

    private void recordRoundTrip(int peer, Heartbeat.Echo ownEcho) {
        Heartbeat received = newestHeartbeatsByPeer.get(peer);
        if (received != null && received.echo() != null && received.sentMillis() == ownEcho.sentMillis()) {
            long heldMillis = received.sentMillis() - received.echo().receivedMillis();
            leastRoundTripMillisByPeer.merge(
                    peer, ownEcho.receivedMillis() - received.echo().sentMillis() - heldMillis, Math::min);
        }
    }
}

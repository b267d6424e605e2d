package org.balvane.auditlog.transport.mesh;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.TestNetwork;

/** A mesh that records its events. A message on {@link #MALFORMED_CHANNEL} is rejected as malformed. */
final class TestNode implements MeshListener {
    static final int MALFORMED_CHANNEL = 9;

    record Received(int sender, int channel, Bytes message) {}

    final BlockingQueue<Received> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Received> siblingMessages = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> connectedPeers = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnectedPeers = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> connectedSiblings = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> duplicateMembers = new LinkedBlockingQueue<>();
    final Endpoint endpoint;
    final Mesh mesh;
    private final TestNetwork network;

    TestNode(TestNetwork network, int member, int shard, MeshSettings settings) throws Exception {
        this(network, network.createEndpoint(network.authorities.get(member).issueNode(shard)), settings);
    }

    TestNode(TestNetwork network, Endpoint endpoint, MeshSettings settings) throws Exception {
        this.network = network;
        this.endpoint = endpoint;
        mesh = new Mesh(endpoint, settings, this);
        mesh.start(connection -> {
            throw new RejectedConnectionException("this node serves no clients");
        });
    }

    void send(int member, TrafficClass trafficClass, Bytes message) throws Exception {
        network.runOnLoop(() -> mesh.send(MemberSet.of(member), trafficClass, 0, message));
    }

    void waitForPeers(int... members) throws Exception {
        TestNetwork.waitUntil(
                "the peers are " + MemberSet.of(members),
                () -> network.callOnLoop(mesh::getConnectedPeers).equals(MemberSet.of(members)));
    }

    long getCount(Counters.Counter counter) {
        return endpoint.getCounters().get(counter);
    }

    @Override
    public void onMessage(int member, int channel, Bytes message) {
        if (channel == MALFORMED_CHANNEL) {
            throw new FormatException("malformed");
        }
        messages.add(new Received(member, channel, message));
    }

    @Override
    public void onPeerConnected(int member) {
        connectedPeers.add(member);
    }

    @Override
    public void onPeerDisconnected(int member) {
        disconnectedPeers.add(member);
    }

    @Override
    public void onSiblingMessage(int shard, int channel, Bytes message) {
        siblingMessages.add(new Received(shard, channel, message));
    }

    @Override
    public void onSiblingConnected(int shard) {
        connectedSiblings.add(shard);
    }

    @Override
    public void onDuplicateNode(int member, long liveBootId, long rejectedBootId) {
        duplicateMembers.add(member);
    }
}

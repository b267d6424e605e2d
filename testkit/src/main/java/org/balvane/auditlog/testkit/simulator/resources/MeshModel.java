package org.balvane.auditlog.testkit.simulator.resources;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.Purpose;
import org.balvane.auditlog.transport.datagram.PathMonitor;
import org.balvane.auditlog.transport.datagram.Protection;
import org.balvane.auditlog.transport.datagram.UplinkLossEstimator;
import org.balvane.auditlog.transport.mesh.SendConditions;
import org.balvane.auditlog.transport.mesh.TrafficClass;
import org.balvane.auditlog.transport.mesh.TrafficPolicy;

/** One process's transport. The production {@link TrafficPolicy} chooses each message's path, parity and queue. */
public final class MeshModel {
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;

    /** The process that owns a mesh. */
    public interface Host {
        int getMember();

        int getEndpoint();

        boolean isRunning();

        boolean canReach(Host recipient);

        int getExtraDelayMillis();

        /** Queues {@code action} for the event loop. */
        void execute(Runnable action);

        void schedule(long delayMillis, Runnable action);

        void deliver(int sender, Message message);
    }

    /** The sending side of everything that leads to one other process. */
    record Peer(Route route, DatagramModel datagrams, StreamModel control, StreamModel bulk) {}

    /** {@code offset} is the recipient's member number relative to the sender's. */
    private record Flush(int offset, Runnable action) {}

    final Host host;
    final Processor processor;
    final UplinkLossEstimator uplinkLoss;

    private final ResourceModel model;
    private final int quorum;
    private final Map<MeshModel, Peer> peers = new LinkedHashMap<>();
    private final List<Flush> flushes = new ArrayList<>();
    private MemberSet votingPeers;
    private int livePeerCount;
    private SendConditions conditions = SendConditions.NORMAL;
    private long unreadDatagramBytes;

    public MeshModel(ResourceModel model, Host host, Processor processor, int quorum) {
        this.model = model;
        this.host = host;
        this.processor = processor;
        this.quorum = quorum;
        uplinkLoss = new UplinkLossEstimator(
                () -> peers.values().stream().map(peer -> peer.datagrams().getPath()), model.loop::getTimeMillis);
        votingPeers = MemberSet.ofAll(model.memberCount);
        host.schedule(model.random.nextInt(Endpoint.TICK_MILLIS), this::advanceTick);
    }

    public Processor getProcessor() {
        return processor;
    }

    /** Takes what a node tells its mesh after each checkpoint. */
    public void setVotingState(MemberSet newVotingPeers, SendConditions newConditions) {
        votingPeers = newVotingPeers;
        conditions = newConditions;
        uplinkLoss.setSaturated(newConditions.isSaturated());
    }

    public void send(MeshModel recipient, EncodedMessage message) {
        TrafficClass trafficClass =
                TrafficClass.valueOf(message.message().getDelivery().name());
        Protection protection = TrafficPolicy.selectProtection(
                trafficClass, message.body().length(), livePeerCount, quorum, conditions);
        if (protection == null || !getPeer(recipient).datagrams().trySend(message, protection)) {
            sendOnStream(recipient, trafficClass, message);
        }
    }

    void sendOnStream(MeshModel recipient, TrafficClass trafficClass, EncodedMessage message) {
        Peer peer = getPeer(recipient);
        StreamModel stream = TrafficPolicy.getPurpose(trafficClass) == Purpose.CONTROL ? peer.control() : peer.bulk();
        stream.send(
                message,
                TrafficPolicy.getMaxQueuedBytes(trafficClass, model.memberCount - 1),
                TrafficPolicy.getScheduling(trafficClass));
    }

    Peer getPeer(MeshModel recipient) {
        return peers.computeIfAbsent(recipient, _ -> {
            Route route = new Route(model, this, recipient);
            return new Peer(route, new DatagramModel(route), new StreamModel(route), new StreamModel(route));
        });
    }

    /** Runs {@code reader} on the event loop, unless the socket's buffer has no space for {@code train}. */
    void receiveDatagrams(PacketTrain train, Runnable reader) {
        if (train.packetCount() > 0 && unreadDatagramBytes + train.getWireBytes() <= SOCKET_BUFFER_BYTES) {
            unreadDatagramBytes += train.getWireBytes();
            host.execute(() -> {
                unreadDatagramBytes -= train.getWireBytes();
                processor.chargeEventLoop(ProcessorCosts.getReceiveMillis(train));
                reader.run();
            });
        }
    }

    /** Runs {@code action} after the event loop's queued tasks. Each node starts with the member after its own. */
    void scheduleFlush(MeshModel recipient, Runnable action) {
        if (flushes.isEmpty()) {
            host.execute(() -> {
                flushes.sort(Comparator.comparingInt(Flush::offset));
                flushes.forEach(flush -> flush.action().run());
                flushes.clear();
            });
        }
        flushes.add(new Flush(Math.floorMod(recipient.host.getMember() - host.getMember(), model.memberCount), action));
    }

    public PathMonitor getPath(MeshModel recipient) {
        return getPeer(recipient).datagrams().getPath();
    }

    private void advanceTick() {
        peers.keySet().removeIf(peer -> !peer.host.isRunning());
        livePeerCount = (int) peers.keySet().stream()
                .filter(peer -> peer.host.canReach(host) && votingPeers.contains(peer.host.getMember()))
                .count();
        for (Peer peer : List.copyOf(peers.values())) {
            peer.datagrams().advanceTick();
            peer.control().dropExpiredMessages();
            peer.bulk().dropExpiredMessages();
        }
        host.schedule(Endpoint.TICK_MILLIS, this::advanceTick);
    }
}

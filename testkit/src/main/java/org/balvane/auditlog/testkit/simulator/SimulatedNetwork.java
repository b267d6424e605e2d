package org.balvane.auditlog.testkit.simulator;

import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.message.Delivery;
import org.balvane.auditlog.consensus.message.EscrowPads;
import org.balvane.auditlog.consensus.message.LotteryTicket;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.resources.EncodedMessage;
import org.jspecify.annotations.Nullable;

/**
 * The links of one shard. Links join endpoints: the node of member m has endpoint m, and its twin or clone has endpoint
 * n + m. A message to a member goes to each of its endpoints.
 */
public final class SimulatedNetwork {
    /** The transport drops unreliable messages, and resets a connection, beyond this much queued data. */
    private static final int MAX_QUEUE_MILLIS = 2000;

    private static final int MAX_STRAGGLER_MILLIS = 3000;
    private static final int MIN_RETRANSMIT_MILLIS = 20;

    /** Decides whether a message is delivered, for scenarios that lose particular messages. */
    public interface MessageFilter {
        boolean accepts(int sender, int recipient, Message message);
    }

    private final SimulatedShard shard;
    private final Settings settings;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final int endpointCount;
    private final boolean[][] cutLinks;

    /** The time from which a link that was cut, or that leads to a new process, carries messages. */
    private final long[][] connectMillis;

    private final double[] uploadIdleMillis;
    private final int[] extraDelayMillis;
    private NetworkProfile profile;
    private @Nullable MessageFilter filter;

    SimulatedNetwork(SimulatedShard shard, Settings settings, EventLoop loop, RandomGenerator random) {
        this.shard = shard;
        this.settings = settings;
        this.loop = loop;
        this.random = random;
        profile = settings.network;
        endpointCount = 2 * settings.memberCount;
        cutLinks = new boolean[endpointCount][endpointCount];
        connectMillis = new long[endpointCount][endpointCount];
        uploadIdleMillis = new double[endpointCount];
        extraDelayMillis = new int[endpointCount];
    }

    public void setProfile(NetworkProfile newProfile) {
        profile = newProfile;
        shard.recordChange("network becomes " + newProfile);
    }

    public void setFilter(@Nullable MessageFilter newFilter) {
        filter = newFilter;
        shard.recordChange(newFilter == null ? "remove the message filter" : "filter messages");
    }

    /** Delays everything that {@code endpoint} sends. */
    public void setExtraDelayMillis(int endpoint, int delayMillis) {
        extraDelayMillis[endpoint] = delayMillis;
        shard.recordChange("endpoint " + endpoint + " sends " + delayMillis + " ms late");
    }

    public boolean isDelayed(int endpoint) {
        return extraDelayMillis[endpoint] > 0;
    }

    public boolean isTimely() {
        return filter == null && profile.isTimely();
    }

    public boolean isCut(int senderEndpoint, int recipientEndpoint) {
        return cutLinks[senderEndpoint][recipientEndpoint];
    }

    /** Returns every endpoint that is not in {@code endpoints}. */
    public MemberSet getOthers(MemberSet endpoints) {
        return MemberSet.ofAll(endpointCount).subtract(endpoints);
    }

    /** Cuts the links between {@code side} and all other endpoints, in both directions. */
    public void isolate(MemberSet side) {
        setCut(side, getOthers(side));
        setCut(getOthers(side), side);
        shard.recordChange("isolate " + side);
    }

    /** Cuts one direction only. */
    public void cut(MemberSet senders, MemberSet recipients) {
        setCut(senders, recipients);
        shard.recordChange("cut links from " + senders + " to " + recipients);
    }

    /** Restores every link. */
    public void heal() {
        for (int first = 0; first < endpointCount; first++) {
            for (int second = 0; second < first; second++) {
                if (cutLinks[first][second] || cutLinks[second][first]) {
                    cutLinks[first][second] = false;
                    cutLinks[second][first] = false;
                    connect(first, second);
                }
            }
        }
        shard.recordChange("heal the network");
    }

    int getExtraDelayMillis(int endpoint) {
        return extraDelayMillis[endpoint];
    }

    void connectToAll(int endpoint) {
        for (int peer = 0; peer < endpointCount; peer++) {
            connect(endpoint, peer);
        }
    }

    void send(SimulatedNode sender, MemberSet recipients, Message message) {
        Delivery delivery = message.getDelivery();
        boolean queued = profile.bytesPerMillisecond() > 0 && delivery != Delivery.CONTROL && delivery != Delivery.VOTE;
        Bytes encoded = queued || settings.encodesMessages || settings.resources != null
                ? Message.CODEC.encode(message)
                : Bytes.EMPTY;
        Message received = settings.encodesMessages ? Message.CODEC.decode(encoded) : message;
        if (settings.tracesMessages) {
            shard.trace(sender + " -> " + recipients + " " + MessageText.format(message));
        }
        for (int member : recipients.toArray()) {
            if (member >= settings.memberCount || member == sender.getMember()) {
                throw new IllegalArgumentException(sender + " sends to member " + member + ": " + message);
            }
            for (int endpoint = member; endpoint < endpointCount; endpoint += settings.memberCount) {
                SimulatedNode recipient = shard.findNode(endpoint);
                if (recipient == null || !canSend(sender.getEndpoint(), endpoint, received)) {
                    continue;
                }
                if (settings.resources == null) {
                    transmit(sender, recipient, received, queued ? encoded.length() : 0);
                } else {
                    sender.getMesh().send(recipient.getMesh(), new EncodedMessage(received, encoded));
                }
            }
        }
    }

    void closeConnections(SimulatedNode node) {
        for (int endpoint = 0; endpoint < endpointCount; endpoint++) {
            SimulatedNode peer = shard.findNode(endpoint);
            if (peer != null && peer.getMember() != node.getMember() && !cutLinks[node.getEndpoint()][endpoint]) {
                // The close, the peer's dial and its refusal.
                loop.schedule(
                        3L * profile.getDelayMillis(node.getMember(), peer.getMember()) + profile.jitterMillis() + 1,
                        () -> peer.execute(() -> peer.getReplica().onPeerDisconnected(node.getMember())));
            }
        }
    }

    private boolean canSend(int from, int to, Message message) {
        return !cutLinks[from][to]
                && connectMillis[from][to] <= loop.getTimeMillis()
                && !(settings.dropsLotteryTickets && message instanceof LotteryTicket)
                && !(settings.dropsEscrowPads && message instanceof EscrowPads)
                && (filter == null || filter.accepts(from, to, message));
    }

    private void transmit(SimulatedNode sender, SimulatedNode recipient, Message message, int queuedByteCount) {
        int from = sender.getEndpoint();
        int to = recipient.getEndpoint();
        long nowMillis = loop.getTimeMillis();
        int linkMillis = profile.getDelayMillis(sender.getMember(), recipient.getMember());
        long delayMillis = (long) linkMillis + extraDelayMillis[from] + random.nextInt(profile.jitterMillis() + 1);
        if (queuedByteCount > 0) {
            double startMillis = Math.max(uploadIdleMillis[from], (double) nowMillis);
            if (startMillis - nowMillis > MAX_QUEUE_MILLIS) {
                return;
            }
            uploadIdleMillis[from] = startMillis + (double) queuedByteCount / profile.bytesPerMillisecond();
            delayMillis += (long) uploadIdleMillis[from] - nowMillis;
        }
        while (draw(profile.lossRate())) {
            Delivery delivery = message.getDelivery();
            if (!profile.retransmits()
                    || delivery == Delivery.VOTE
                    || delivery == Delivery.PROBE
                    || delivery == Delivery.CHUNK) {
                return;
            }
            delayMillis += 2L * linkMillis + MIN_RETRANSMIT_MILLIS;
        }
        if (draw(profile.stragglerRate())) {
            delayMillis += random.nextInt(MAX_STRAGGLER_MILLIS);
        }
        Runnable arrival = () -> {
            if (!cutLinks[from][to]) {
                recipient.receive(sender.getMember(), message);
            }
        };
        loop.schedule(delayMillis, arrival);
        if (draw(profile.duplicationRate())) {
            loop.schedule(delayMillis + random.nextInt(MAX_STRAGGLER_MILLIS), arrival);
        }
    }

    private boolean draw(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private void setCut(MemberSet senders, MemberSet recipients) {
        for (int sender : senders.toArray()) {
            for (int recipient : recipients.without(sender).toArray()) {
                cutLinks[sender][recipient] = true;
            }
        }
    }

    private void connect(int first, int second) {
        SimulatedNode firstNode = shard.findNode(first);
        SimulatedNode secondNode = shard.findNode(second);
        if (firstNode == null || secondNode == null || firstNode.getMember() == secondNode.getMember()) {
            return;
        }
        int delayMillis = random.nextInt(settings.maxReconnectMillis + 1);
        connectMillis[first][second] = loop.getTimeMillis() + delayMillis;
        connectMillis[second][first] = connectMillis[first][second];
        loop.schedule(delayMillis, () -> {
            if (!cutLinks[first][second] && !cutLinks[second][first]) {
                firstNode.execute(() -> firstNode.getReplica().onPeerConnected(secondNode.getMember()));
                secondNode.execute(() -> secondNode.getReplica().onPeerConnected(firstNode.getMember()));
            }
        });
    }
}

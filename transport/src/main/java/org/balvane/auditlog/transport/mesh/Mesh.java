package org.balvane.auditlog.transport.mesh;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.Arrays;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.transport.Acceptor;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.HostAddresses;
import org.balvane.auditlog.transport.Purpose;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.Scheduling;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.datagram.DatagramMessage;
import org.balvane.auditlog.transport.datagram.DatagramTransport;
import org.balvane.auditlog.transport.datagram.PathMonitor;
import org.balvane.auditlog.transport.datagram.Protection;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's connections to the other nodes of its shard (peers) and to its member's nodes in other shards (siblings). Of
 * each pair, the lower member or shard number dials first. Except for {@link #start}, call every method on the endpoint's
 * event loop. Closing the endpoint closes the mesh.
 */
public final class Mesh {
    /** Messages carry a channel number below this, so that several services can share the mesh. */
    public static final int CHANNEL_COUNT = 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(Mesh.class);
    private static final long SIBLING_QUEUE_BYTES = 256 * 1024;

    /** Bounds what all bulk connections hold beyond their limit for {@link TrafficClass#BULK}: forwards, and one long message each. */
    private static final long MAX_EXCESS_BULK_BYTES = 256 << 20;

    private final Endpoint endpoint;
    private final Identity.Node self;
    private final MeshSettings settings;
    private final MeshListener listener;
    private final @Nullable DatagramTransport datagrams;

    // Indexed by member and by shard. The node's own elements never connect.
    private Peer[] peers = {};
    private final Link[] siblings;

    private MemberSet votingPeers = MemberSet.ofAll(Limits.MAX_MEMBER_COUNT);
    private int livePeerCount;
    private SendConditions conditions = SendConditions.NORMAL;

    /** Creates the mesh of the node that the endpoint's certificate names; nothing happens until {@link #start}. */
    public Mesh(Endpoint endpoint, MeshSettings settings, MeshListener listener) throws CertificateException {
        Identity identity = endpoint.getIdentity();
        if (!(identity instanceof Identity.Node node)) {
            throw new CertificateException("the TLS certificate belongs to " + identity + "; expected a node");
        }
        this.endpoint = endpoint;
        this.self = node;
        this.settings = settings;
        this.listener = new GuardedListener(listener, endpoint.getCounters());
        this.datagrams = settings.useDatagrams() && DatagramTransport.isSupported()
                ? new DatagramTransport(endpoint, node.member(), Peer::getMaxMessageRate)
                : null;
        this.siblings = new Link[endpoint.getConfigurations().getNewest().shardCount()];
        addPeers(endpoint.getConfigurations().getNewest().getSlotCount());
        Arrays.setAll(
                siblings,
                shard -> new Link(
                        endpoint,
                        new Identity.Node(node.member(), shard),
                        Purpose.SIBLING,
                        connection -> admitSibling(shard)));
    }

    /**
     * Binds the node's port and starts to connect. Blocks, so it must not run on the event loop.
     *
     * @param clientAcceptor gets the connections of clients, operators and auditors
     */
    public void start(Acceptor clientAcceptor) throws IOException {
        InetSocketAddress address = settings.listenAddress() == null
                ? HostAddresses.selectListenAddress(endpoint, self)
                : Sockets.resolveAddress(settings.listenAddress());
        if (datagrams != null) {
            datagrams.bind(address);
        }
        endpoint.listen(self, address, this::acceptNode, clientAcceptor);
        endpoint.addTickListener(this::maintainLinks);
        endpoint.getEventLoop().execute(this::maintainLinks);
    }

    public Identity.Node getSelf() {
        return self;
    }

    /** Sends {@code message}, which must not change afterwards, to each of {@code recipients} but this node. */
    public void send(MemberSet recipients, TrafficClass trafficClass, int channel, Bytes message) {
        Objects.checkIndex(channel, CHANNEL_COUNT);
        Protection protection = TrafficPolicy.selectProtection(
                trafficClass,
                message.length(),
                livePeerCount,
                endpoint.getPeerConfiguration().getQuorum(),
                conditions);
        DatagramMessage datagramMessage = protection == null ? null : new DatagramMessage(channel, message, protection);
        for (int member : recipients
                .intersect(MemberSet.ofAll(peers.length))
                .without(self.member())
                .toArray()) {
            if (datagramMessage == null) {
                peers[member].send(trafficClass, channel, message);
            } else {
                peers[member].send(trafficClass, datagramMessage);
            }
        }
        if (datagramMessage == null && (trafficClass == TrafficClass.BULK || trafficClass == TrafficClass.FORWARD)) {
            limitBulkBacklog();
        }
    }

    /** Sends a small message to this member's node in {@code shard}. */
    public void sendToSibling(int shard, int channel, Bytes message) {
        siblings[shard].send(
                Objects.checkIndex(channel, CHANNEL_COUNT), message, SIBLING_QUEUE_BYTES, Scheduling.RELIABLE);
    }

    /** Sets the peers that take part in consensus. The fewer of them are connected, the more parity a message gets. */
    public void setVotingPeers(MemberSet members) {
        votingPeers = members;
    }

    public void setConditions(SendConditions newConditions) {
        conditions = newConditions;
        if (datagrams != null) {
            datagrams.getUplinkLoss().setSaturated(newConditions.isSaturated());
        }
    }

    /** Returns the peers whose connections are open and not silent. */
    public MemberSet getConnectedPeers() {
        return MemberSet.select(peers.length, member -> peers[member].isLive());
    }

    /** Returns the peers that votes, chunks and forwarded bundles currently reach as datagrams. */
    public MemberSet getDatagramPeers() {
        return MemberSet.select(peers.length, member -> peers[member].hasDatagramPath());
    }

    /** Returns whether the bulk queue to {@code member} is short, so that a background transfer should continue. */
    public boolean isWritable(int member) {
        Connection connection =
                member < peers.length ? peers[member].getLink(Purpose.BULK).getConnection() : null;
        return connection != null && connection.isWritable();
    }

    static void logClosure(Connection connection, String reason) {
        LOGGER.debug("The {} connection with {} closed: {}", connection.getPurpose(), connection.getPeer(), reason);
    }

    /** Returns the datagram path to {@code member}, or null if there is none. */
    public @Nullable PathMonitor findPath(int member) {
        return member < peers.length ? peers[member].findPath() : null;
    }

    /** Closes the connections that hold the most, since a message that is partly written cannot be dropped. */
    private void limitBulkBacklog() {
        long reservedBytes = TrafficPolicy.getMaxQueuedBytes(
                TrafficClass.BULK, endpoint.getPeerConfiguration().getVoterCount() - 1);
        while (true) {
            long excessBytes = 0;
            Connection largest = null;
            for (Peer peer : peers) {
                Connection connection = peer.getLink(Purpose.BULK).getConnection();
                if (connection != null && connection.getHeldBytes() > reservedBytes) {
                    excessBytes += connection.getHeldBytes() - reservedBytes;
                    largest = largest == null || connection.getHeldBytes() > largest.getHeldBytes()
                            ? connection
                            : largest;
                }
            }
            if (largest == null || excessBytes <= MAX_EXCESS_BULK_BYTES) {
                return;
            }
            endpoint.getCounters().add(Counter.DROPPED_BYTES, largest.getQueuedBytes());
            largest.close("the queues to all peers exceed their limits by " + excessBytes
                    + " bytes, and this one holds the most");
        }
    }

    private void addPeers(int slotCount) {
        while (peers.length < slotCount) {
            peers = Arrays.copyOf(peers, peers.length + 1);
            peers[peers.length - 1] =
                    new Peer(endpoint, new Identity.Node(peers.length - 1, self.shard()), listener, datagrams);
        }
    }

    private void maintainLinks() {
        limitBulkBacklog();
        livePeerCount = getConnectedPeers().intersect(votingPeers).size();
        for (int member : endpoint.getNodeMembers().without(self.member())) {
            addPeers(member + 1);
            peers[member].maintainLinks(member > self.member());
        }
        for (int shard = 0; shard < siblings.length; shard++) {
            if (shard != self.shard()) {
                siblings[shard].advanceTick(shard > self.shard());
            }
        }
    }

    private ConnectionHandler acceptNode(Connection connection) throws IOException {
        if (connection.getPeer() instanceof Identity.Node node && !node.equals(self)) {
            boolean isSibling = connection.getPurpose() == Purpose.SIBLING;
            if (isSibling && node.member() == self.member()) {
                return siblings[node.shard()].adoptConnection(connection);
            }
            if (!isSibling && node.shard() == self.shard()) {
                addPeers(node.member() + 1);
                return peers[node.member()].getLink(connection.getPurpose()).adoptConnection(connection);
            }
        }
        throw new RejectedConnectionException(
                connection.getPeer() + " may not open a " + connection.getPurpose() + " connection to " + self);
    }

    private ConnectionHandler admitSibling(int shard) {
        endpoint.getEventLoop().execute(() -> listener.onSiblingConnected(shard));
        return new ConnectionHandler() {
            @Override
            public boolean admitMessage(int channel, int tag, int length) {
                return listener.admitSiblingMessage(tag, length);
            }

            @Override
            public void onMessage(Connection connection, int channel, Bytes message) {
                listener.onSiblingMessage(shard, channel, message);
            }

            @Override
            public void onClosed(Connection connection, String reason) {
                logClosure(connection, reason);
            }
        };
    }
}

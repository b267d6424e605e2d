package org.balvane.auditlog.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.tls.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's listening socket, and the limits on incoming connections. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Server {
    static final int MAX_HANDSHAKE_COUNT = 512;
    static final int MAX_OWN_CLIENT_COUNT = 2048;

    /** Another owner's share of {@link #TOTAL_FOREIGN_CLIENT_COUNT} is at least this. */
    private static final int MIN_FOREIGN_CLIENT_COUNT = 256;

    /** In a small shard, each node may be the standby of all producers of a member, whose readers must still connect. */
    private static final int MAX_FOREIGN_CLIENT_COUNT = Limits.MAX_PRODUCERS_PER_MEMBER + MIN_FOREIGN_CLIENT_COUNT;

    private static final int TOTAL_FOREIGN_CLIENT_COUNT = 44 * MIN_FOREIGN_CLIENT_COUNT;
    private static final long OWN_REASSEMBLY_BYTES = 64L * Connection.MAX_REQUEST_BYTES;
    private static final long FOREIGN_REASSEMBLY_BYTES = 8L * Connection.MAX_REQUEST_BYTES;
    private static final long TOTAL_FOREIGN_REASSEMBLY_BYTES = 64L * Connection.MAX_REQUEST_BYTES;

    /** Bounds the event loop's time in TLS handshakes; the excess waits in the listen backlog. */
    private static final int MAX_ACCEPTS_PER_TICK = 512 * Endpoint.TICK_MILLIS / 1000;

    private static final int CONFIGURATION_FRAMES_PER_SECOND = 100;

    private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);

    private final Endpoint endpoint;
    private final Identity.Node self;
    private final Acceptor nodeAcceptor;
    private final Acceptor clientAcceptor;
    private final LinkedHashSet<Connection> handshakes = new LinkedHashSet<>();

    /** The clients of each member (by number) and auditor (by name), so that none can exhaust another's limits. */
    private final Map<Object, ClientGroup> clientGroups = new HashMap<>();

    private final ReassemblyBudget.Total foreignTotal = new ReassemblyBudget.Total(TOTAL_FOREIGN_REASSEMBLY_BYTES);
    private final ReassemblyBudget configurationBudget =
            new ReassemblyBudget(8L * ConfigurationReceiver.MAX_MESSAGE_BYTES);
    private final ServerChannel channel;
    private int tickAcceptCount;

    private record ClientGroup(Set<Connection> connections, ReassemblyBudget budget) {}

    Server(Endpoint endpoint, Identity.Node self, Acceptor nodeAcceptor, Acceptor clientAcceptor) {
        this.endpoint = endpoint;
        this.self = self;
        this.nodeAcceptor = nodeAcceptor;
        this.clientAcceptor = clientAcceptor;
        this.channel = Sockets.createServerChannel();
    }

    ChannelFuture bind(InetSocketAddress address) {
        return new ServerBootstrap()
                .group(endpoint.getEventLoop())
                .channelFactory((ChannelFactory<ServerChannel>) () -> channel)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel child) {
                        acceptChannel(child);
                    }
                })
                .bind(address);
    }

    void advanceTick() {
        if (tickAcceptCount >= MAX_ACCEPTS_PER_TICK) {
            channel.config().setAutoRead(true);
        }
        tickAcceptCount = 0;
    }

    void close() {
        channel.close();
    }

    private void acceptChannel(Channel child) {
        if (++tickAcceptCount >= MAX_ACCEPTS_PER_TICK) {
            channel.config().setAutoRead(false);
        }
        if (handshakes.size() >= MAX_HANDSHAKE_COUNT) {
            selectEvictedHandshake().close("more than " + MAX_HANDSHAKE_COUNT + " handshakes are pending");
        }
        Connection connection = endpoint.addConnection(child, false, new Admission());
        if (connection.isOpen()) {
            handshakes.add(connection);
        }
    }

    /** Returns the oldest handshake of the host that has the most, so that its flood evicts no peer and no other client. */
    private Connection selectEvictedHandshake() {
        Map<InetAddress, List<Connection>> byHost = handshakes.stream()
                .collect(Collectors.groupingBy(
                        connection -> connection.getRemoteAddress().getAddress(),
                        LinkedHashMap::new,
                        Collectors.toList()));
        return Collections.max(byHost.values(), Comparator.comparingInt(List::size))
                .getFirst();
    }

    private int getMaxClientCount(Identity client) {
        if (client.getLimitKey().equals(self.member())) {
            return MAX_OWN_CLIENT_COUNT;
        }
        Configuration configuration = endpoint.getConfigurations().getNewest();
        int ownerCount =
                configuration.getSlotCount() - 1 + configuration.auditors().size();
        return Math.clamp(TOTAL_FOREIGN_CLIENT_COUNT / ownerCount, MIN_FOREIGN_CLIENT_COUNT, MAX_FOREIGN_CLIENT_COUNT);
    }

    private ClientGroup findClientGroup(Identity peer) throws RejectedConnectionException {
        if (peer instanceof Identity.Node) {
            throw new RejectedConnectionException(peer + " cannot connect as a client");
        }
        ClientGroup group = clientGroups.computeIfAbsent(
                peer.getLimitKey(),
                key -> new ClientGroup(
                        new HashSet<>(),
                        key.equals(self.member())
                                ? new ReassemblyBudget(OWN_REASSEMBLY_BYTES)
                                : foreignTotal.createBudget(FOREIGN_REASSEMBLY_BYTES)));
        group.connections().removeIf(connection -> !connection.isOpen());

        return group;
    }

    private final class Admission extends Handshake {
        Admission() {
            super(Server.this.endpoint);
        }

        @Override
        void onAuthenticated(Connection connection) {}

        @Override
        void onHello(Connection connection, Hello hello) throws IOException {
            Origin origin = endpoint.getConfigurations().getOrigin(self.shard());
            checkOrigin(hello.origin(), origin);
            if (hello.purpose() == Purpose.CONFIGURATIONS) {
                receiveConfigurations(connection, hello);
                return;
            }
            ClientGroup group = hello.purpose() == Purpose.CLIENT ? findClientGroup(getPeer()) : null;
            if (group != null && group.connections().size() >= getMaxClientCount(getPeer())) {
                throw new IOException("the owner of " + getPeer() + " has reached its limit of "
                        + getMaxClientCount(getPeer()) + " connections");
            }
            // The reply precedes whatever the acceptor sends, and is withdrawn if the acceptor rejects the connection.
            connection.sendFrame(
                    Connection.HELLO,
                    endpoint.createHello(self.shard(), hello.purpose()).encode());
            try {
                if (group == null) {
                    connection.establish(
                            nodeAcceptor.accept(connection), Connection.MAX_MESSAGE_BYTES, endpoint.getNodeBudget());
                } else {
                    connection.establish(
                            clientAcceptor.accept(connection), Connection.MAX_REQUEST_BYTES, group.budget());
                    group.connections().add(connection);
                }
            } catch (IOException e) {
                connection.discardQueuedFrames();
                throw e;
            }
            handshakes.remove(connection);
        }

        /** The sender may be anybody, so the connection stays within the limit on handshakes. */
        private void receiveConfigurations(Connection connection, Hello hello) {
            int knownEpoch = endpoint.getConfigurations().getEpoch();
            ConfigurationReceiver receiver =
                    new ConfigurationReceiver(endpoint, knownEpoch, hello.epoch(), () -> handshakes.remove(connection));
            connection.sendFrame(Connection.HELLO, new Hello(hello.origin(), hello.purpose(), 0, knownEpoch).encode());
            connection.establish(receiver, ConfigurationReceiver.MAX_MESSAGE_BYTES, configurationBudget);
            connection.limitFrameRate(CONFIGURATION_FRAMES_PER_SECOND);
            ConfigurationReceiver.closeAfterTimeout(endpoint, connection);
            receiver.closeIfComplete(connection);
        }

        @Override
        void fail(Connection connection, IOException cause) {
            handshakes.remove(connection);
            endpoint.getCounters().add(Counter.REJECTED_CONNECTIONS, 1);
            LOGGER.debug("Rejected a connection from {}: {}", connection.getRemoteAddress(), cause.getMessage());
        }

        @Override
        int getMaxOutboundLength() {
            return Connection.MAX_MESSAGE_BYTES;
        }
    }
}

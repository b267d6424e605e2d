package org.balvane.auditlog.transport.mesh;

import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.LoopBudget;
import org.balvane.auditlog.transport.Purpose;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.datagram.DatagramMessage;
import org.balvane.auditlog.transport.datagram.DatagramTransport;
import org.balvane.auditlog.transport.datagram.PathMonitor;
import org.balvane.auditlog.transport.datagram.SessionKey;
import org.balvane.auditlog.transport.datagram.SessionListener;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/** Another member's node in this shard: its control and bulk connections and datagram session, which lead to one process. */
final class Peer implements ConnectionHandler, SessionListener {
    /** Shared by all peers; bounds the replies that one peer can cause. */
    private static final int TOTAL_FRAMES_PER_SECOND = 200_000;

    /** Above the sender's window, so that only a peer that stays overdrawn is moved to TCP, which can push back. */
    private static final int MAX_DEFERRED_BYTES = 2 << 20;

    private static final int DEFERRED_MESSAGE_OVERHEAD_BYTES = 128;

    /** The listening socket of a process that ends may outlive its connections, and accept the first dial. */
    private static final int PROBE_ATTEMPT_COUNT = 2;

    private final Endpoint endpoint;
    private final Identity.Node node;
    private final MeshListener listener;
    private final int member;
    private final LoopBudget.Account account;
    private final Link control;
    private final Link bulk;
    private final @Nullable DatagramLink datagrams;

    /** A boot id that was rejected, and is reported once the live process proves to be still running. */
    private @Nullable Long rejectedBootId;

    private @Nullable Long reportedBootId;
    private boolean isProbing;

    /** The memory of the datagram messages that wait for {@link #account}. */
    private int deferredBytes;

    Peer(Endpoint endpoint, Identity.Node node, MeshListener listener, @Nullable DatagramTransport transport) {
        this.endpoint = endpoint;
        this.node = node;
        this.listener = listener;
        this.member = node.member();
        this.account = endpoint.getLoopBudget().addPeer(node);
        this.control = new Link(endpoint, node, Purpose.CONTROL, this::admitConnection);
        this.bulk = new Link(endpoint, node, Purpose.BULK, this::admitConnection);
        this.datagrams = transport == null ? null : new DatagramLink(endpoint, transport, node, this);
    }

    /** Returns how many messages per second a node accepts from one peer on one path. */
    static int getMaxMessageRate(int peerCount) {
        return TOTAL_FRAMES_PER_SECOND / peerCount;
    }

    Link getLink(Purpose purpose) {
        return purpose == Purpose.CONTROL ? control : bulk;
    }

    boolean isLive() {
        return control.isLive() && bulk.isLive();
    }

    boolean hasDatagramPath() {
        return datagrams != null && datagrams.isOpen();
    }

    /** Sends {@code message} as datagrams if possible, and otherwise over the connection of its class. */
    void send(TrafficClass trafficClass, DatagramMessage message) {
        Connection connection = control.getConnection();
        if (datagrams == null || connection == null || !datagrams.trySend(connection, message)) {
            send(trafficClass, message.channel(), message.body());
        }
    }

    void send(TrafficClass trafficClass, int channel, Bytes message) {
        getLink(TrafficPolicy.getPurpose(trafficClass))
                .send(
                        channel,
                        message,
                        TrafficPolicy.getMaxQueuedBytes(trafficClass, getPeerCount()),
                        TrafficPolicy.getScheduling(trafficClass));
    }

    /** Runs once per tick. */
    void maintainLinks(boolean isFirstDialer) {
        control.advanceTick(isFirstDialer);
        Connection connection = control.getConnection();
        if (connection != null) {
            bulk.advanceTick(connection.isDialer());
            if (datagrams != null) {
                datagrams.followAddress(connection);
            }
        }
    }

    @Override
    public boolean admitMessage(int channel, int tag, int length) {
        if (channel == DatagramLink.KEY_CHANNEL) {
            FormatException.checkRange("key frame length", length, 0, DatagramLink.MAX_KEY_FRAME_BYTES);
            return true;
        }
        return listener.admitMessage(member, channel, tag, length);
    }

    @Override
    public void onMessage(Connection connection, int channel, Bytes message) {
        reportDuplicate(connection.getPeerBootId());
        if (channel != DatagramLink.KEY_CHANNEL) {
            listener.onMessage(member, channel, message);
        } else if (datagrams != null && connection.getPurpose() == Purpose.CONTROL) {
            datagrams.readKey(connection, Decoder.decode(message, SessionKey::readFrom));
        }
    }

    @Override
    public void onDatagramMessage(int channel, Bytes body) {
        Connection connection = control.getConnection();
        if (connection != null) {
            reportDuplicate(connection.getPeerBootId());
            deferredBytes += DEFERRED_MESSAGE_OVERHEAD_BYTES + body.length();
            Bytes message = account.isDeferring() ? body.copy() : body;
            account.execute(() -> deliverDatagramMessage(channel, message));
        }
    }

    @Override
    public boolean isBacklogged() {
        return deferredBytes >= MAX_DEFERRED_BYTES;
    }

    @Override
    public void retransmitMessage(DatagramMessage message) {
        send(TrafficPolicy.getFallbackClass(message.protection()), message.channel(), message.body());
    }

    @Override
    public void onClosed(Connection connection, String reason) {
        Mesh.logClosure(connection, reason);
        endpoint.getEventLoop().execute(() -> probeProcess(PROBE_ATTEMPT_COUNT));
        if (datagrams != null && control.getConnection() == null) {
            datagrams.closeSession();
        }
    }

    @Nullable
    PathMonitor findPath() {
        return datagrams == null ? null : datagrams.findPath();
    }

    /** A closed connection may be a reset on the path, so only a refused dial shows that the peer's process has ended. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void probeProcess(int attemptCount) {
        if (attemptCount == 0 || isProbing || control.getConnection() != null || endpoint.isClosed()) {
            return;
        }
        isProbing = true;
        endpoint.connect(node, Purpose.CONTROL, () -> false, this::admitConnection)
                .whenCompleteAsync((_, failure) -> finishProbe(attemptCount, failure), endpoint.getEventLoop());
    }

    private void finishProbe(int attemptCount, @Nullable Throwable failure) {
        isProbing = false;
        if (failure == null || !isRefusal(failure.getCause())) {
            probeProcess(attemptCount - 1);
        } else if (control.getConnection() == null && !endpoint.isClosed()) {
            listener.onPeerDisconnected(member);
        }
    }

    private static boolean isRefusal(@Nullable Throwable cause) {
        return cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
    }

    private void deliverDatagramMessage(int channel, Bytes body) {
        deferredBytes -= DEFERRED_MESSAGE_OVERHEAD_BYTES + body.length();
        if (body.length() == 0 || listener.admitMessage(member, channel, new Decoder(body).readU8(), body.length())) {
            listener.onBorrowedMessage(member, channel, body);
        }
    }

    private ConnectionHandler admitConnection(Connection candidate) throws IOException {
        long bootId = candidate.getPeerBootId();
        for (Link link : List.of(control, bulk)) {
            Connection current = link.getConnection();
            if (current != null && current.getPeerBootId() != bootId) {
                if (control.isLive()) {
                    rejectedBootId = bootId;
                    throw new RejectedConnectionException("another process, with boot id " + current.getPeerBootId()
                            + ", is connected as member " + member);
                }
                current.close("member " + member + " has restarted with boot id " + bootId);
            }
        }
        getLink(candidate.getPurpose()).checkReconnectionRate();
        candidate.limitFrameRate(getMaxMessageRate(getPeerCount()));
        if (datagrams != null && candidate.getPurpose() == Purpose.CONTROL) {
            datagrams.startExchange(candidate);
        }
        endpoint.getEventLoop().execute(() -> announceConnection(candidate));
        return this;
    }

    private void announceConnection(Connection connection) {
        if (!connection.isOpen()) {
            return;
        }
        if (control.getConnection() != null && bulk.getConnection() != null) {
            listener.onPeerConnected(member);
        } else if (connection.isDialer()) {
            bulk.dialIfNeeded();
        }
    }

    private void reportDuplicate(long liveBootId) {
        Long bootId = rejectedBootId;
        if (bootId != null) {
            rejectedBootId = null;
            if (bootId != liveBootId && !bootId.equals(reportedBootId)) {
                reportedBootId = bootId;
                listener.onDuplicateNode(member, liveBootId, bootId);
            }
        }
    }

    private int getPeerCount() {
        return endpoint.getPeerConfiguration().getVoterCount() - 1;
    }
}

package org.balvane.auditlog.transport.mesh;

import java.net.InetAddress;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.HostAddresses;
import org.balvane.auditlog.transport.datagram.DatagramMessage;
import org.balvane.auditlog.transport.datagram.DatagramSession;
import org.balvane.auditlog.transport.datagram.DatagramTransport;
import org.balvane.auditlog.transport.datagram.PathMonitor;
import org.balvane.auditlog.transport.datagram.SessionKey;
import org.balvane.auditlog.transport.datagram.SessionListener;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a datagram session with a peer. Each side sends a new key on each new control connection, when its key is used
 * up, and in reply to a key that replaces a session. A peer that does not use datagrams sends none.
 */
final class DatagramLink {
    /** The control connection's channel for keys; services cannot use it. */
    static final int KEY_CHANNEL = Mesh.CHANNEL_COUNT;

    /** Bounds the replies and lookups that a peer can cause. An honest peer sends about one key a day. */
    static final int MAX_KEY_COUNT = 100;

    static final int MAX_KEY_FRAME_BYTES = 1024;

    private final Endpoint endpoint;
    private final DatagramTransport transport;
    private final Identity.Node target;
    private final SessionListener listener;

    /** The key that was sent and awaits the peer's. */
    private @Nullable SessionKey unansweredKey;

    /** Counts the key exchanges, so that one that is overtaken during its DNS lookup is abandoned. */
    private int exchangeCount;

    private int receivedKeyCount;
    private @Nullable String sessionAddress;
    private @Nullable DatagramSession session;

    DatagramLink(Endpoint endpoint, DatagramTransport transport, Identity.Node target, SessionListener listener) {
        this.endpoint = endpoint;
        this.transport = transport;
        this.target = target;
        this.listener = listener;
    }

    boolean isOpen() {
        return session != null && session.isOpen();
    }

    /** Queues {@code message}, or returns false if the caller must send it over TCP. */
    boolean trySend(Connection control, DatagramMessage message) {
        if (session != null && session.isKeyExhausted()) {
            sendKey(control);
        }
        return session != null && session.trySend(message);
    }

    /** Ends the session and starts a key exchange on a new connection. */
    void startExchange(Connection control) {
        receivedKeyCount = 0;
        sendKey(control);
    }

    /** Starts a key exchange if a configuration has moved the peer since the last one. */
    void followAddress(Connection control) {
        if (sessionAddress != null && !sessionAddress.equals(endpoint.getAddress(target))) {
            sendKey(control);
        }
    }

    @Nullable
    PathMonitor findPath() {
        return session == null ? null : session.getPath();
    }

    private SessionKey sendKey(Connection control) {
        closeSession();
        SessionKey key = SessionKey.generate();
        unansweredKey = key;
        control.send(KEY_CHANNEL, key.encode());
        return key;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // If the lookup fails, the peer is reached over TCP.
    void readKey(Connection control, SessionKey remoteKey) {
        FormatException.checkRange("key count of the connection", ++receivedKeyCount, 1, MAX_KEY_COUNT);
        SessionKey localKey = unansweredKey != null ? unansweredKey : sendKey(control);
        unansweredKey = null;
        int exchange = exchangeCount;
        InetAddress localAddress = control.getLocalAddress().getAddress();
        InetAddress remoteAddress = control.getRemoteAddress().getAddress();
        sessionAddress = endpoint.getAddress(target);
        HostAddresses.resolveAllAsync(sessionAddress)
                .thenApply(addresses -> HostAddresses.selectConnected(addresses, remoteAddress))
                .thenAcceptAsync(
                        address -> {
                            if (exchange == exchangeCount) {
                                session = transport.openSession(
                                        target.member(), address, localAddress, localKey, remoteKey, listener);
                            }
                        },
                        endpoint.getEventLoop());
    }

    void closeSession() {
        exchangeCount++;
        sessionAddress = null;
        session = null;
        transport.closeSession(target.member());
    }
}

package org.balvane.auditlog.transport.mesh;

import java.net.InetAddress;
import java.net.InetSocketAddress;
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

    private static final int LOOKUP_TICKS = 3000 / Endpoint.TICK_MILLIS;

    private final Endpoint endpoint;
    private final DatagramTransport transport;
    private final Identity.Node target;
    private final SessionListener listener;

    /** The key that was sent and awaits the peer's. */
    private @Nullable SessionKey unansweredKey;

    /** The keys of the session, which opens once the peer's address is known. */
    private @Nullable Keys keys;

    private int receivedKeyCount;
    private @Nullable DatagramSession session;

    /** The {@code host:port} of the last lookup. */
    private @Nullable String configuredAddress;

    private int ticksSinceLookup;

    private record Keys(SessionKey local, SessionKey remote) {}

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

    /** Runs once per tick. Looks the peer up again if a configuration has moved it, or if its name may have moved. */
    void followAddress(Connection control) {
        if (keys != null
                && (!endpoint.getAddress(target).equals(configuredAddress)
                        || (!isOpen() && ++ticksSinceLookup >= LOOKUP_TICKS))) {
            lookUpAddress(control, keys);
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

    void readKey(Connection control, SessionKey remoteKey) {
        FormatException.checkRange("key count of the connection", ++receivedKeyCount, 1, MAX_KEY_COUNT);
        SessionKey localKey = unansweredKey != null ? unansweredKey : sendKey(control);
        unansweredKey = null;
        keys = new Keys(localKey, remoteKey);
        lookUpAddress(control, keys);
    }

    void closeSession() {
        keys = null;
        session = null;
        transport.closeSession(target.member());
    }

    @SuppressWarnings(
            "FutureReturnValueIgnored") // If the lookup fails, the peer is reached over TCP until the next one.
    private void lookUpAddress(Connection control, Keys sessionKeys) {
        String name = endpoint.getAddress(target);
        configuredAddress = name;
        ticksSinceLookup = 0;
        InetAddress localAddress = control.getLocalAddress().getAddress();
        InetAddress remoteAddress = control.getRemoteAddress().getAddress();
        HostAddresses.resolveAllAsync(name)
                .thenApply(addresses -> HostAddresses.selectConnected(addresses, remoteAddress))
                .thenAcceptAsync(
                        address -> {
                            // A key exchange or a move may have overtaken the lookup.
                            if (sessionKeys.equals(keys) && name.equals(configuredAddress)) {
                                useAddress(address, localAddress, sessionKeys);
                            }
                        },
                        endpoint.getEventLoop());
    }

    /** A second session under the same keys would repeat their nonces. */
    private void useAddress(InetSocketAddress address, InetAddress localAddress, Keys sessionKeys) {
        if (session == null) {
            session = transport.openSession(
                    target.member(), address, localAddress, sessionKeys.local(), sessionKeys.remote(), listener);
        } else {
            session.setAddress(address);
        }
    }
}

package org.balvane.auditlog.transport.mesh;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.transport.Acceptor;
import org.balvane.auditlog.transport.ConfigurationSender;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.Purpose;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.Scheduling;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection to a node. One side dials first. A silent connection stays in use until its replacement is
 * established, so a false alarm costs a handshake and loses nothing.
 */
final class Link {
    private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);
    private static final int RETRY_TICKS = 500 / Endpoint.TICK_MILLIS;

    /** The other side waits this long before it dials too, since the first may know only an old address. */
    private static final int STANDBY_TICKS = 3000 / Endpoint.TICK_MILLIS;

    /** Bounds the retransmissions that a peer can cause by reconnecting. */
    private static final Duration MIN_ADOPTION_INTERVAL = Duration.ofMillis(100);

    private final Endpoint endpoint;
    private final Identity.Node target;
    private final Purpose purpose;
    private final Acceptor acceptor;
    private final @Nullable ConfigurationSender configurationSender;
    private @Nullable Connection connection;
    private long adoptionNanos = System.nanoTime() - MIN_ADOPTION_INTERVAL.toNanos();
    private boolean isDialing;
    private boolean isRejectionLogged;
    private int ticksSinceDial = RETRY_TICKS;
    private int standbyTickCount;
    private int failedDialCount;

    /** Creates a link whose {@code acceptor} may veto each new connection, and supplies its handler. */
    Link(Endpoint endpoint, Identity.Node target, Purpose purpose, Acceptor acceptor) {
        this.endpoint = endpoint;
        this.target = target;
        this.purpose = purpose;
        this.acceptor = acceptor;
        this.configurationSender = purpose == Purpose.CONTROL ? new ConfigurationSender(endpoint, target) : null;
    }

    @Nullable
    Connection getConnection() {
        return connection != null && connection.isOpen() ? connection : null;
    }

    boolean isLive() {
        Connection current = getConnection();
        return current != null && !current.isSilent();
    }

    /** Queues {@code message}, or drops it if there is no connection or {@code maxQueuedBytes} are queued already. */
    void send(int channel, Bytes message, long maxQueuedBytes, Scheduling scheduling) {
        Connection current = getConnection();
        if (current != null && current.getQueuedBytes() < maxQueuedBytes) {
            current.send(channel, message, scheduling);
        } else {
            endpoint.getCounters().add(Counter.DROPPED_MESSAGES, 1);
            endpoint.getCounters().add(Counter.DROPPED_BYTES, message.length());
        }
    }

    void checkReconnectionRate() throws IOException {
        if (System.nanoTime() - adoptionNanos < MIN_ADOPTION_INTERVAL.toNanos()) {
            throw new IOException(
                    "the previous connection is less than " + MIN_ADOPTION_INTERVAL.toMillis() + " ms old");
        }
    }

    /** Makes {@code candidate} the link's connection. */
    ConnectionHandler adoptConnection(Connection candidate) throws IOException {

        ConnectionHandler handler = acceptor.accept(candidate);
        adoptionNanos = System.nanoTime();
        Connection replaced = getConnection();
        if (replaced != null) {
            endpoint.getCounters().add(Counter.REPLACED_CONNECTIONS, 1);
            replaced.close("the connection is replaced");
        }
        connection = candidate;
        isRejectionLogged = false;
        return handler;
    }

    void advanceTick(boolean isFirstDialer) {
        Connection current = getConnection();
        if (current != null && configurationSender != null) {
            configurationSender.checkConnection(current);
        }
        ticksSinceDial = Math.min(ticksSinceDial + 1, RETRY_TICKS);
        standbyTickCount = isLive() || isDialing ? 0 : standbyTickCount + 1;
        if (isFirstDialer || standbyTickCount >= STANDBY_TICKS) {
            standbyTickCount = 0;
            dialIfNeeded();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void dialIfNeeded() {
        if (isLive() || isDialing || ticksSinceDial < RETRY_TICKS) {
            return;
        }
        isDialing = true;
        ticksSinceDial = 0;
        List<String> addresses = endpoint.getAddresses(target);
        String address = addresses.get(Math.floorMod(failedDialCount, addresses.size()));
        endpoint.connect(target, address, purpose, () -> !isLive(), this::adoptConnection)
                .whenCompleteAsync((established, failure) -> finishDial(failure), endpoint.getEventLoop());
    }

    private void finishDial(@Nullable Throwable failure) {
        isDialing = false;
        if (failure instanceof RejectedConnectionException && !isRejectionLogged) {
            isRejectionLogged = true;
            LOGGER.warn("{}", failure.getMessage());
        }
        if (failure != null && !endpoint.isClosed()) {
            if (failure instanceof RejectedConnectionException && configurationSender != null) {
                configurationSender.onRejection();
            }
            failedDialCount++;
            dialIfNeeded();
        }
    }
}

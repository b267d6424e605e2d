package org.balvane.auditlog.transport;

import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.format.VerificationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adopts the signed configurations that an unauthenticated sender supplies. Each must be the next, so a sender without one gets a single check. */
final class ConfigurationReceiver implements ConnectionHandler {
    static final int MAX_MESSAGE_BYTES = Limits.MAX_CONFIGURATION_BYTES + TaggedCodec.SHORT_MESSAGE_BYTES;

    private static final long TIMEOUT_SECONDS = 15;
    private static final Logger LOGGER = LoggerFactory.getLogger(ConfigurationReceiver.class);

    private final Endpoint endpoint;
    private final int lastEpoch;
    private final Runnable onClosed;
    private int receivedEpoch;

    /** Expects the epochs after {@code knownEpoch}, up to {@code lastEpoch}. */
    ConfigurationReceiver(Endpoint endpoint, int knownEpoch, int lastEpoch, Runnable onClosed) {
        this.endpoint = endpoint;
        this.receivedEpoch = knownEpoch;
        this.lastEpoch = lastEpoch;
        this.onClosed = onClosed;
    }

    static void closeAfterTimeout(Endpoint endpoint, Connection connection) {
        // A closed connection holds no buffers, and closing it again does nothing.
        var _ = endpoint.getEventLoop()
                .schedule(() -> connection.close("the transfer timed out"), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    void closeIfComplete(Connection connection) {
        if (endpoint.getConfigurations().getEpoch() >= lastEpoch) {
            connection.close("this node knows epoch " + lastEpoch);
        }
    }

    @Override
    public void onMessage(Connection connection, int channel, Bytes message) {
        SignedConfiguration successor = Decoder.decode(message, SignedConfiguration::readFrom);
        receivedEpoch++;
        FormatException.checkRange("epoch", successor.configuration().epoch(), receivedEpoch, receivedEpoch);
        try {
            ConfigurationChain known = endpoint.getConfigurations();
            if (receivedEpoch > known.getEpoch()) {
                endpoint.addConfigurations(known.extend(successor));
                LOGGER.info(
                        "Received the configuration of epoch {} from {}", receivedEpoch, connection.getRemoteAddress());
            }
        } catch (VerificationException e) {
            throw new FormatException(String.valueOf(e.getMessage()), e);
        }
        closeIfComplete(connection);
    }

    @Override
    public void onClosed(Connection connection, String reason) {
        onClosed.run();
    }
}

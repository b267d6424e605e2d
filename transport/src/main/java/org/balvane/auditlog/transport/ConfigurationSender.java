package org.balvane.auditlog.transport;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Sends signed configurations to a peer that cannot catch up without them: one that does not know this node's member,
 * or that has missed a disaster recovery. Confined to the event loop.
 */
public final class ConfigurationSender {
    private static final long MIN_INTERVAL_MILLIS = 2000;

    private final Endpoint endpoint;
    private final Identity.Node target;
    private @Nullable Connection servedConnection;
    private long nextAttemptMillis = Long.MIN_VALUE;
    private int servedEpoch;

    public ConfigurationSender(Endpoint endpoint, Identity.Node target) {
        this.endpoint = endpoint;
        this.target = target;
    }

    /** The target has rejected a dial. */
    public void onRejection() {
        if (createHello(endpoint, target).epoch() > 0) {
            tryConnect(() -> {});
        }
    }

    /** Sends the configurations, once for each recovery, if the target opened {@code connection} in an epoch before it. */
    public void checkConnection(Connection connection) {
        int epoch = endpoint.getConfigurations().findRecoveryEpoch(target.shard());
        if (connection.getHandshake().getPeerHello().epoch() < epoch
                && (!connection.equals(servedConnection) || servedEpoch < epoch)) {
            tryConnect(() -> {
                servedConnection = connection;
                servedEpoch = epoch;
            });
        }
    }

    /** Runs {@code onAnswer} if the target accepts the connection, or rejects it as a release without this purpose does. */
    private void tryConnect(Runnable onAnswer) {
        if (endpoint.getTimeMillis() < nextAttemptMillis) {
            return;
        }
        nextAttemptMillis = endpoint.getTimeMillis() + MIN_INTERVAL_MILLIS;
        int lastEpoch = createHello(endpoint, target).epoch();
        var _ = endpoint.connect(
                        target, Purpose.CONFIGURATIONS, () -> true, connection -> new Transfer(connection, lastEpoch))
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null || failure instanceof RejectedConnectionException) {
                                onAnswer.run();
                            }
                        },
                        endpoint.getEventLoop());
    }

    /** The hello names the last epoch to send: the active one, or a later one that restarts the shard. */
    static Hello createHello(Endpoint endpoint, Identity.Node target) {
        Hello active = endpoint.createHello(target.shard(), Purpose.CONFIGURATIONS);
        int epoch = Math.max(active.epoch(), endpoint.getConfigurations().findRecoveryEpoch(target.shard()));
        return new Hello(active.origin(), active.purpose(), active.bootId(), epoch);
    }

    /** The receiver closes the connection once it has the epoch of this node's hello. */
    private final class Transfer implements ConnectionHandler {
        private final int lastEpoch;
        private int sentEpoch;

        Transfer(Connection connection, int lastEpoch) {
            this.lastEpoch = lastEpoch;
            sentEpoch = connection.getHandshake().getPeerHello().epoch();
            onWritable(connection);
            ConfigurationReceiver.closeAfterTimeout(endpoint, connection);
        }

        @Override
        public void onWritable(Connection connection) {
            while (sentEpoch < lastEpoch && connection.isWritable()) {
                connection.send(endpoint.getConfigurations()
                        .getSuccessors()
                        .get(sentEpoch++)
                        .encode());
            }
        }

        @Override
        public boolean admitMessage(int channel, int tag, int length) {
            return false;
        }

        @Override
        public void onMessage(Connection connection, int channel, Bytes message) {}

        @Override
        public void onClosed(Connection connection, String reason) {}
    }
}

package org.balvane.auditlog.node;

import java.io.IOException;
import java.util.concurrent.Executor;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.RestartFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands the operator's order to restart the shard, if there is one, to the replica, and deletes it once it is carried out. */
final class RestartOrder {
    private static final Logger LOG = LoggerFactory.getLogger(RestartOrder.class);

    private final RestartFiles files;
    private final Executor blockingExecutor;
    private @Nullable SignedConfiguration order;

    RestartOrder(NodeContext context) throws IOException {
        files = new RestartFiles(context.files().getDataDirectory());
        blockingExecutor = context.threads().getBlockingExecutor();
        order = files.readOrder();
        if (order != null
                && !context.endpoint().getConfigurations().getSuccessors().stream()
                        .map(SignedConfiguration::configuration)
                        .toList()
                        .contains(order.configuration())) {
            throw new FormatException("configurations.json lacks the epoch "
                    + order.configuration().epoch() + " of 'auditlog recovery start'; repeat that command");
        }
    }

    void applyTo(Replica replica) {
        if (order != null) {
            LOG.warn(
                    "Restarting the shard from the recovery point of epoch {}",
                    order.configuration().epoch());
            replica.restartShard(order);
        }
    }

    void onCheckpoint(LedgerState state) {
        // The first block of the new epoch shows that a quorum has stored the end of the old one.
        if (order != null && state.getHeader().epoch() >= order.configuration().epoch()) {
            order = null;
            blockingExecutor.execute(() -> {
                try {
                    files.deleteOrder();
                } catch (IOException e) {
                    LOG.warn("Cannot delete the order to restart the shard: {}", e.toString());
                }
            });
        }
    }
}

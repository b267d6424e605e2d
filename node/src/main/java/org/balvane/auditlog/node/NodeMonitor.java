package org.balvane.auditlog.node;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.node.monitoring.Health;
import org.balvane.auditlog.node.monitoring.MonitoringServer;

/** Reads a node's health and gauges from its event loop. */
record NodeMonitor(NodeContext context, Dispatcher dispatcher) implements MonitoringServer.Source {
    @Override
    public Health readHealth() throws InterruptedException, ExecutionException, TimeoutException {
        return context.threads().queryEventLoop(this::computeHealth);
    }

    @Override
    public MetricSnapshots readMetrics() throws InterruptedException, ExecutionException, TimeoutException {
        long freeDiskBytes = context.files().getDataDirectory().toFile().getUsableSpace();
        context.threads().queryEventLoop(() -> {
            ReplicaSession session = dispatcher.findRunningSession();
            context.metrics()
                    .updateNode(
                            computeHealth(),
                            session == null && dispatcher.getOutage().isStorageFailure(),
                            freeDiskBytes,
                            context.files().getCredentials().getExpiry());
            if (session != null) {
                context.metrics().updateCustody(session.getReplica().getCheckpointedState(), session.getCustody());
                context.metrics().updateUpgradeConsent(session.getUpgradeConsent());
                context.metrics()
                        .updateVotingPeerCount(
                                session.getReplica().getVotingPeers().size());
                context.metrics()
                        .updateReplica(
                                session.getReplica().getStatus(),
                                session.getReplica().getCheckpointedState(),
                                session.countMissingBlocks());
            }
            context.metrics()
                    .updateDatagramPeerCount(
                            dispatcher.getMesh().getDatagramPeers().size());
            dispatcher.getRelay().getAnchoredTreeSizes().forEach(context.metrics()::updateAnchor);
            return true;
        });
        return context.metrics().scrape();
    }

    private Health computeHealth() {
        NodeSettings settings = context.files().getSettings();
        ReplicaSession session = dispatcher.findRunningSession();
        String problem = session == null
                ? dispatcher.getOutage().reason()
                : session.getHealth().findProblem();
        return new Health(
                ProcessHandle.current().pid(),
                settings.member(),
                settings.shard(),
                dispatcher.getLeader(),
                problem == null,
                problem == null ? "the node takes appends" : problem);
    }
}

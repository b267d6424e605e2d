package org.balvane.auditlog.testkit.gateway;

import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;

/** Removes the entries of a cluster with one shard from all its nodes. */
final class Pruning {
    private Pruning() {}

    /** Waits for {@code entryCount} entries, moves them to archives in {@code directory}, and restarts the nodes. */
    static void pruneAllNodes(LocalCluster cluster, Path directory, int entryCount) throws Exception {
        for (NodeId node : cluster.getNodes()) {
            waitUntil(
                    node + " has every entry",
                    () -> cluster.getProbe(node).readMetrics().contains("auditlog_tree_size " + entryCount));
        }
        cluster.stop(cluster.getNodes());
        for (NodeId node : cluster.getNodes()) {
            Path genesis = cluster.getDirectory().getGenesisFile();
            Path archive = directory.resolve("archive-" + node.member());
            Path data = cluster.getDirectory().getMember(node.member()).getDataDirectory(0);
            Auditlog.runSuccessfully("archive", "--genesis", genesis, "--archive", archive, data);
            Auditlog.runSuccessfully(
                    "prune", "--genesis", genesis, "--archive", archive, "--before-index", entryCount, data);
        }
        cluster.start(cluster.getNodes());
        cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
    }
}

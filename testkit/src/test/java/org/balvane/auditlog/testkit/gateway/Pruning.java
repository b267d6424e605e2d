package org.balvane.auditlog.testkit.gateway;

import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;

/** Removes the entries of a cluster with one shard from all its nodes. */
final class Pruning {
    private Pruning() {}

    private interface ArchiveStep {
        void run(Path genesis, Path archive, MemberDirectory member) throws Exception;
    }

    /** Waits for {@code entryCount} entries, moves them to archives in {@code directory}, and restarts the nodes. */
    static void pruneAllNodes(LocalCluster cluster, Path directory, int entryCount) throws Exception {
        archiveAllNodes(
                cluster,
                directory,
                entryCount,
                (genesis, archive, member) -> pruneNode(genesis, archive, member, entryCount));
    }

    /** Ends a segment after {@code entryCount} entries. */
    static void archiveAllNodes(LocalCluster cluster, Path directory, int entryCount) throws Exception {
        archiveAllNodes(cluster, directory, entryCount, (_, _, _) -> {});
    }

    /** Deletes the segments before {@code endIndex}, with their indexes, on all nodes but those of {@code keptMembers}. One more entry must follow them. */
    static void expireNodes(LocalCluster cluster, Path directory, int endIndex, List<MemberDirectory> keptMembers)
            throws Exception {
        archiveAllNodes(cluster, directory, endIndex + 1, (genesis, archive, member) -> {
            if (keptMembers.contains(member)) {
                return;
            }
            Auditlog.runSuccessfully(
                    "expire",
                    "--genesis",
                    genesis,
                    "--archive",
                    archive,
                    "--directory",
                    member.path(),
                    "--shard=0",
                    "--before-index",
                    endIndex,
                    "--delete");
            pruneNode(genesis, archive, member, endIndex);
        });
    }

    private static void pruneNode(Path genesis, Path archive, MemberDirectory member, int endIndex) throws Exception {
        Auditlog.runSuccessfully(
                "prune",
                "--genesis",
                genesis,
                "--archive",
                archive,
                "--before-index",
                endIndex,
                member.getDataDirectory(0));
    }

    private static void archiveAllNodes(LocalCluster cluster, Path directory, int entryCount, ArchiveStep nextStep)
            throws Exception {
        for (NodeId node : cluster.getNodes()) {
            waitUntil(
                    node + " has every entry",
                    () -> cluster.getProbe(node).readMetrics().contains("auditlog_tree_size " + entryCount));
        }
        cluster.stop(cluster.getNodes());
        for (NodeId node : cluster.getNodes()) {
            Path genesis = cluster.getDirectory().getGenesisFile();
            Path archive = directory.resolve("archive-" + node.member());
            MemberDirectory member = cluster.getDirectory().getMember(node.member());
            Auditlog.runSuccessfully("archive", "--genesis", genesis, "--archive", archive, member.getDataDirectory(0));
            nextStep.run(genesis, archive, member);
        }
        cluster.start(cluster.getNodes());
        cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
    }
}

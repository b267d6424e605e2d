package org.balvane.auditlog.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.PolicyOptions;
import org.balvane.auditlog.cli.membership.LocalMembership;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code cluster} commands. */
@Command(name = "cluster", description = "Runs a test cluster, one process per node.")
public final class ClusterCommand {
    private static final int DEFAULT_MEMBER_COUNT = 4;
    private static final int DEFAULT_MULTI_HOST_BASE_PORT = 7000;
    private static final int PROGRESS_NODE_COUNT = 45;

    static final class DirectoryOption {
        @Option(names = "--directory", required = true, paramLabel = "D", description = "The cluster directory.")
        Path path;

        LocalCluster open() throws IOException {
            return LocalCluster.open(path, LaunchHooks.NONE);
        }
    }

    static final class LayoutOptions {
        @Option(names = "--members", paramLabel = "N", description = "Members of a new cluster, 4 to 100 (default 4).")
        @Nullable
        Integer memberCount;

        @Option(names = "--shards", paramLabel = "S", description = "Shards of a new cluster (default 1).")
        @Nullable
        Integer shardCount;

        @Option(
                names = "--base-port",
                paramLabel = "P",
                description = "First port of a new cluster; each node on a host takes two (default: a free range "
                        + "below 16384, or 7000 with --hosts).")
        @Nullable
        Integer basePort;

        @Option(
                names = "--set",
                paramLabel = "NAME=VALUE",
                description = "A TOML line for every node.toml. Repeatable.")
        List<String> settings = new ArrayList<>();

        @Option(
                names = "--jvm-option",
                paramLabel = "OPTION",
                description = "A JVM option of every node, kept for later starts: --jvm-option=-Xmx2g. Repeatable.")
        List<String> jvmOptions = new ArrayList<>();

        @Mixin
        PolicyOptions policy = new PolicyOptions();

        void generate(Path directory, @Nullable Path hostsFile) throws IOException {
            int members = Objects.requireNonNullElse(memberCount, DEFAULT_MEMBER_COUNT);
            int shards = Objects.requireNonNullElse(shardCount, 1);
            HostAssignment hosts = hostsFile == null
                    ? HostAssignment.createLoopback(members, shards)
                    : HostAssignment.read(hostsFile, members, shards);
            int port = Objects.requireNonNullElseGet(
                    basePort,
                    () -> hostsFile == null ? ClusterGenerator.findFreeBasePort(hosts) : DEFAULT_MULTI_HOST_BASE_PORT);
            ConfigurationExtension extension = policy.applyTo(ConfigurationExtension.EMPTY);
            ClusterGenerator.generate(
                    directory,
                    hosts,
                    port,
                    settings,
                    jvmOptions,
                    newMembers -> Configuration.createGenesis(newMembers).withExtension(extension));
        }

        void checkPolicyMatches(Path genesisFile) throws IOException {
            ConfigurationExtension extension =
                    GenesisFile.read(genesisFile).getNewest().extension();
            if (!policy.applyTo(extension).equals(extension)) {
                throw new FormatException("the existing cluster has the settings " + extension.settings()
                        + "; change its policy with 'configuration propose'");
            }
        }

        void checkMatches(List<NodeId> nodes) {
            int existingShardCount = nodes.getLast().shard() + 1;
            int existingMemberCount = nodes.size() / existingShardCount;
            if ((memberCount != null && memberCount != existingMemberCount)
                    || (shardCount != null && shardCount != existingShardCount)) {
                throw new FormatException(
                        "the existing cluster has --members " + existingMemberCount + " --shards " + existingShardCount
                                + "; the shard count is fixed at genesis, and 'cluster add-member' and 'remove-member' change the members");
            }
        }
    }

    static final class ChangeOptions {
        @Mixin
        DirectoryOption directory = new DirectoryOption();

        @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long each step may wait (default 120).")
        int timeoutSeconds = 120;

        LocalMembership open() {
            return new LocalMembership(
                    directory.path,
                    Duration.ofSeconds(FormatException.checkRange("--timeout", timeoutSeconds, 1, 86_400)),
                    System.out::println);
        }
    }

    static final class NodeSelection {
        @Option(names = "--member", required = true, paramLabel = "M", description = "The member number.")
        int member;

        @Option(names = "--shard", paramLabel = "S", description = "One shard (default: all of the member's nodes).")
        @Nullable
        Integer shard;

        List<NodeId> select(LocalCluster cluster) {
            NodeId lastNode = cluster.getNodes().getLast();
            FormatException.checkRange("--member", member, 0, lastNode.member());
            List<NodeId> nodes = cluster.selectNodes(node -> node.member() == member);
            if (nodes.isEmpty()) {
                throw new FormatException("--member is " + member + ", which has left the cluster");
            }
            if (shard == null) {
                return nodes;
            }
            return List.of(new NodeId(member, FormatException.checkRange("--shard", shard, 0, lastNode.shard())));
        }
    }

    @Command(name = "generate", description = "Writes keys and settings for a new cluster and starts nothing.")
    void generateCluster(
            @Mixin DirectoryOption directory,
            @Mixin LayoutOptions layout,
            @Option(
                            names = "--hosts",
                            paramLabel = "FILE",
                            description = "Lines of 'HOST' or 'HOST MEMBERS', such as 'node1 0-8' (default: loopback).")
                    @Nullable
                    Path hostsFile)
            throws IOException {
        layout.generate(directory.path, hostsFile);
        LocalCluster cluster = directory.open();
        System.out.println("Generated " + cluster.getNodes().size() + " nodes on " + countHosts(cluster) + " hosts in "
                + directory.path);
    }

    @Command(name = "up", description = "Creates or restarts a cluster, and returns once every shard takes appends.")
    void startCluster(
            @Mixin DirectoryOption directory,
            @Mixin LayoutOptions layout,
            @Option(
                            names = "--host",
                            paramLabel = "H",
                            description = "Starts only the nodes of this host, and returns once they listen.")
                    @Nullable
                    String host,
            @Option(names = "--wait", description = "With --host, also waits until the nodes take appends.")
                    boolean waitsForAppends,
            @Option(
                            names = "--timeout",
                            paramLabel = "SECONDS",
                            defaultValue = "120",
                            description = "How long to wait for appends once the nodes listen.")
                    int timeoutSeconds)
            throws IOException, InterruptedException, TimeoutException {
        if (host == null && !new ClusterDirectory(directory.path).isGenerated()) {
            layout.generate(directory.path, null);
        } else {
            layout.checkMatches(directory.open().getNodes());
            layout.checkPolicyMatches(new ClusterDirectory(directory.path).getGenesisFile());
            ClusterGenerator.updateOptions(directory.path, layout.settings, layout.jvmOptions);
        }
        LocalCluster cluster = directory.open();
        List<NodeId> nodes = selectHostNodes(cluster, host);
        startNodes(cluster, nodes);
        if (host == null || waitsForAppends) {
            cluster.waitUntilReady(nodes, Duration.ofSeconds(timeoutSeconds))
                    .forEach((node, reason) -> System.err.println(node + " is not ready: " + reason));
        }
        Path clientFile =
                cluster.getDirectory().getMember(nodes.getFirst().member()).getClientFile();
        System.out.println(nodes.size() + " nodes are up. Try: auditlog status --client " + clientFile);
    }

    @Command(name = "down", description = "Stops the nodes on this machine and keeps their data.")
    void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
        LocalCluster cluster = directory.open();
        cluster.stop(cluster.getNodes());
    }

    @Command(
            name = "add-member",
            description = "Signs and activates a new member, and returns once it votes in every shard.")
    void addMember(
            @Mixin ChangeOptions options,
            @Option(
                            names = "--count",
                            paramLabel = "N",
                            defaultValue = "1",
                            description = "Members to add in this one change.")
                    int count)
            throws IOException, VerificationException, InterruptedException, TimeoutException {
        options.open()
                .changeMembers(FormatException.checkRange("--count", count, 1, Limits.MAX_MEMBER_COUNT), List.of());
    }

    @Command(name = "remove-member", description = "Signs and activates a member's removal, and stops its nodes.")
    void removeMember(
            @Mixin ChangeOptions options,
            @Option(
                            names = "--member",
                            required = true,
                            paramLabel = "M",
                            description = "The member number. Repeatable.")
                    List<Integer> members)
            throws IOException, VerificationException, InterruptedException, TimeoutException {
        options.open().changeMembers(0, members);
    }

    @Command(name = "start", description = "Starts a member's nodes and returns once they listen.")
    void startMember(@Mixin DirectoryOption directory, @Mixin NodeSelection selection)
            throws IOException, InterruptedException, TimeoutException {
        LocalCluster cluster = directory.open();
        cluster.start(selection.select(cluster));
    }

    @Command(name = "stop", description = "Stops a member's nodes with SIGTERM; a leader hands over first.")
    void stopMember(@Mixin DirectoryOption directory, @Mixin NodeSelection selection)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.open();
        cluster.stop(selection.select(cluster));
    }

    @Command(name = "kill", description = "Kills a member's nodes with SIGKILL.")
    void killMember(@Mixin DirectoryOption directory, @Mixin NodeSelection selection)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.open();
        cluster.kill(selection.select(cluster));
    }

    @Command(name = "pause", description = "Freezes a member's nodes with SIGSTOP.")
    void pauseMember(@Mixin DirectoryOption directory, @Mixin NodeSelection selection)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.open();
        cluster.pause(selection.select(cluster));
    }

    @Command(name = "resume", description = "Resumes a member's nodes with SIGCONT.")
    void resumeMember(@Mixin DirectoryOption directory, @Mixin NodeSelection selection)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.open();
        cluster.resume(selection.select(cluster));
    }

    /** Starts {@code nodes}; after a failure it kills those that it started. */
    private static void startNodes(LocalCluster cluster, List<NodeId> nodes)
            throws IOException, InterruptedException, TimeoutException {
        List<NodeId> stoppedNodes = new ArrayList<>();
        for (NodeId node : nodes) {
            if (cluster.findPid(node).isEmpty()) {
                stoppedNodes.add(node);
            }
        }
        try {
            cluster.start(nodes, (_, startedCount) -> {
                if (startedCount % PROGRESS_NODE_COUNT == 0) {
                    System.err.println("Started " + startedCount + " of " + nodes.size() + " nodes");
                }
            });
        } catch (IOException | TimeoutException | FormatException e) {
            cluster.kill(stoppedNodes);
            throw e;
        }
    }

    private static List<NodeId> selectHostNodes(LocalCluster cluster, @Nullable String host) {
        if (host == null && countHosts(cluster) > 1) {
            throw new CommandException(
                    ExitCode.BAD_INPUT, "the cluster has " + countHosts(cluster) + " hosts; name this one with --host");
        }
        List<NodeId> nodes = cluster.selectNodes(node -> host == null || host.equals(cluster.getHost(node)));
        if (nodes.isEmpty()) {
            throw new CommandException(ExitCode.BAD_INPUT, "cluster.json places no node on --host " + host);
        }
        return nodes;
    }

    private static long countHosts(LocalCluster cluster) {
        return cluster.getNodes().stream().map(cluster::getHost).distinct().count();
    }
}

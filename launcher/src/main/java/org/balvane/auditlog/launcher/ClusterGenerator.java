package org.balvane.auditlog.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.gateway.GatewaySetup;
import org.balvane.auditlog.launcher.ClusterDirectory.Manifest;
import org.balvane.auditlog.launcher.ClusterDirectory.Placement;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.storage.LogStore;

/** Writes a test cluster's directory, which holds the private keys of all members. */
public final class ClusterGenerator {
    /** A node listens on its port with TCP and UDP, and serves HTTP on the next. */
    static final int PORTS_PER_NODE = 2;
    /** HTTP and syslog, after the ports of all nodes. */
    static final int PORTS_PER_GATEWAY = 2;

    // Below the ephemeral ports, so that no outgoing connection takes the port of a stopped node.
    private static final String DEFAULT_PORT_RANGE = "10000-16383";

    /** A stopped node's ports look free, so clusters that are created side by side need separate ranges. */
    private static final String PORT_RANGE_VARIABLE = "AUDITLOG_PORT_RANGE";

    private static final int PORT_ATTEMPT_COUNT = 100;

    private static final Random RANDOM = new SecureRandom();

    private record PlannedNode(NodeId id, String host, int port) {}

    private ClusterGenerator() {}

    /**
     * Fills an empty or missing directory. After a failure the directory is empty.
     *
     * @param settings TOML lines for every node.toml
     */
    public static void generate(
            Path path, HostAssignment hosts, int basePort, List<String> settings, List<String> jvmOptions)
            throws IOException {
        generate(path, hosts, basePort, settings, jvmOptions, LedgerVersion.NEWEST);
    }

    /** Generates a cluster that starts at {@code ledgerVersion}, to rehearse an upgrade. */
    public static void generate(
            Path path,
            HostAssignment hosts,
            int basePort,
            List<String> settings,
            List<String> jvmOptions,
            int ledgerVersion)
            throws IOException {
        generate(
                path,
                hosts,
                basePort,
                settings,
                jvmOptions,
                members -> Configuration.createGenesis(members, ledgerVersion));
    }

    /** Generates a cluster whose genesis {@code createGenesis} makes from the new members. */
    public static void generate(
            Path path,
            HostAssignment hosts,
            int basePort,
            List<String> settings,
            List<String> jvmOptions,
            Function<List<Member>, Configuration> createGenesis)
            throws IOException {
        List<PlannedNode> nodes = planNodes(hosts, basePort);
        try (Stream<Path> entries = Files.list(Files.createDirectories(path))) {
            if (entries.findAny().isPresent()) {
                throw new FormatException(path + " is not empty; a new cluster needs an empty directory");
            }
        }
        ClusterDirectory directory = new ClusterDirectory(path);
        try {
            writeFiles(directory, hosts, nodes, settings, createGenesis);
            directory.writeManifest(
                    jvmOptions,
                    nodes.stream()
                            .map(node -> new Placement(node.id(), node.host()))
                            .toList());
        } catch (IOException | FormatException e) {
            deleteTree(path.resolve("members"));
            Files.deleteIfExists(directory.getGenesisFile());
            throw e;
        }
    }

    /** Applies {@code settings} to every node.toml, and replaces the JVM options unless {@code jvmOptions} is empty. */
    public static void updateOptions(Path path, List<String> settings, List<String> jvmOptions) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path);
        Manifest manifest = directory.readManifest();
        if (!settings.isEmpty()) {
            for (Placement placement : manifest.placements()) {
                directory
                        .getMember(placement.node().member())
                        .updateNodeSettings(placement.node().shard(), settings);
            }
        }
        if (!jvmOptions.isEmpty()) {
            directory.writeManifest(jvmOptions, manifest.placements());
        }
    }

    /** Returns the start of a range of loopback ports that is free now and fits all nodes of {@code hosts}. */
    public static int findFreeBasePort(HostAssignment hosts) {
        return findFreePorts(
                hosts.getMemberCount() * (hosts.getShardCount() * PORTS_PER_NODE + PORTS_PER_GATEWAY), Set.of());
    }

    /** Returns the first of {@code portCount} consecutive loopback ports that are free and not in {@code usedPorts}. */
    static int findFreePorts(int portCount, Set<Integer> usedPorts) {
        String range = System.getenv().getOrDefault(PORT_RANGE_VARIABLE, DEFAULT_PORT_RANGE);
        if (!range.matches("[0-9]{1,5}-[0-9]{1,5}")) {
            throw new FormatException(
                    PORT_RANGE_VARIABLE + " is '" + range + "'; expected FIRST-LAST, such as " + DEFAULT_PORT_RANGE);
        }
        int firstPort = FormatException.checkRange(
                "first port", Integer.parseInt(range.substring(0, range.indexOf('-'))), 1, 65535);
        int lastPort = FormatException.checkRange(
                "last port", Integer.parseInt(range.substring(range.indexOf('-') + 1)), firstPort, 65535);
        int choiceCount = lastPort - firstPort + 2 - portCount;
        for (int attempt = 0; choiceCount > 0 && attempt < PORT_ATTEMPT_COUNT; attempt++) {
            int basePort = firstPort + RANDOM.nextInt(choiceCount);
            if (IntStream.range(basePort, basePort + portCount)
                    .allMatch(port -> !usedPorts.contains(port) && isPortFree(port))) {
                return basePort;
            }
        }
        throw new UncheckedIOException(
                new BindException("found no " + portCount + " consecutive free ports; choose them with --base-port"));
    }

    /** Deletes {@code root}, if it exists, and everything below it. */
    public static void deleteTree(Path root) throws IOException {
        if (Files.exists(root)) {
            try (Stream<Path> paths = Files.walk(root)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }

    private static boolean isPortFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                DatagramSocket _ = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns the nodes by shard and then member. */
    private static List<PlannedNode> planNodes(HostAssignment hosts, int basePort) {
        FormatException.checkRange("base port", basePort, 1, 65535);
        List<PlannedNode> nodes = new ArrayList<>();
        Map<String, Integer> nodeCountsByHost = new HashMap<>();
        for (int shard = 0; shard < hosts.getShardCount(); shard++) {
            for (int member = 0; member < hosts.getMemberCount(); member++) {
                NodeId id = new NodeId(member, shard);
                String host = hosts.getHost(id);
                int endPort = basePort + nodeCountsByHost.merge(host, 1, Integer::sum) * PORTS_PER_NODE;
                FormatException.checkRange("last port on " + host, endPort - 1, 1, 65535);
                nodes.add(new PlannedNode(id, host, endPort - PORTS_PER_NODE));
            }
        }
        return nodes;
    }

    private static void writeFiles(
            ClusterDirectory directory,
            HostAssignment hosts,
            List<PlannedNode> nodes,
            List<String> settings,
            Function<List<Member>, Configuration> createGenesis)
            throws IOException {
        List<Member> members = new ArrayList<>();
        for (int member = 0; member < hosts.getMemberCount(); member++) {
            members.add(directory.getMember(member).createKeys("member-" + member, listAddresses(nodes, member)));
        }
        ConfigurationChain chain = ConfigurationChain.fromGenesis(createGenesis.apply(members));
        Path genesisFile = directory.getGenesisFile();
        GenesisFile.write(genesisFile, chain);
        int firstGatewayPort = nodes.stream().mapToInt(PlannedNode::port).max().orElseThrow() + PORTS_PER_NODE;

        for (int number = 0; number < members.size(); number++) {
            createClients(directory, chain, number, firstGatewayPort + number * PORTS_PER_GATEWAY);
        }
        int timerScale = nodes.stream().map(PlannedNode::host).allMatch(Member::isLoopbackHost)
                ? NodeDensity.createForLocalMachine(nodes.size()).getTimerScale()
                : 1;
        for (PlannedNode node : nodes) {
            NodeId id = node.id();
            MemberDirectory member = directory.getMember(id.member());
            List<String> overrides = new ArrayList<>(settings);
            if (timerScale > 1) {
                overrides.addFirst("timer_scale = " + timerScale);
            }
            if (!Member.isLoopbackHost(node.host())) {
                // On the host itself, its name or public address may resolve to loopback or to no local interface.
                overrides.addFirst("listen_host = '" + NodeSettings.ALL_INTERFACES + "'");
            }
            member.createNode(genesisFile, id, node.port() + 1, overrides);
            LogStore.initialize(member.readDataDirectory(id.shard()), chain.getOrigin(id.shard()), id.member());
        }
    }

    /** Writes client 0, the operator and the gateway of member {@code number}. */
    static void createClients(ClusterDirectory directory, ConfigurationChain chain, int number, int gatewayPort)
            throws IOException {
        MemberDirectory member = directory.getMember(number);
        member.createClient(member.getClientFile(), directory.getGenesisFile(), chain, new ClientId(number, 0));
        member.createOperator(directory.getGenesisFile());
        // A trial cluster takes every protocol, plain syslog too.
        GatewaySetup.create(
                member.getGatewayDirectory(),
                member.getClientFile(),
                new GatewaySetup.Options("127.0.0.1", gatewayPort, gatewayPort + 1, true, false));
    }

    private static List<String> listAddresses(List<PlannedNode> nodes, int member) {
        return nodes.stream()
                .filter(node -> node.id().member() == member)
                .map(node -> node.host() + ":" + node.port())
                .toList();
    }
}

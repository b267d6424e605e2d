package org.balvane.auditlog.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.launcher.ClusterDirectory.Manifest;
import org.balvane.auditlog.launcher.ClusterDirectory.Placement;
import org.balvane.auditlog.transport.HostAddresses;

/** Adds the files and nodes of members to a test cluster on this machine, and removes their nodes. */
public final class ClusterMembers {
    private static final String HOST = "127.0.0.1";

    private ClusterMembers() {}

    public static void checkLocal(ClusterDirectory directory) throws IOException {
        if (!directory.readManifest().placements().stream().map(Placement::host).allMatch(Member::isLoopbackHost)) {
            throw new FormatException(
                    directory.path() + " has nodes on other hosts; change its members with 'configuration propose'");
        }
    }

    /** Returns the addresses of {@code memberCount} newcomers. Each one's gateway takes the ports after its nodes'. */
    public static List<List<String>> selectAddresses(ConfigurationChain chain, int memberCount) {
        int shardCount = chain.getNewest().shardCount();
        int portCount = shardCount * ClusterGenerator.PORTS_PER_NODE + ClusterGenerator.PORTS_PER_GATEWAY;
        // The ports of stopped nodes and gateways look free.
        Set<Integer> usedPorts = new HashSet<>();
        for (int member = 0; member < chain.getNewest().getSlotCount(); member++) {
            int genesisCount = chain.getConfiguration(0).getSlotCount();
            int reservedCount = ClusterGenerator.PORTS_PER_NODE
                    + ClusterGenerator.PORTS_PER_GATEWAY * (member < genesisCount ? genesisCount : 1);
            for (String address : chain.getNewest().members().get(member).addresses()) {
                IntStream.range(0, reservedCount)
                        .forEach(offset -> usedPorts.add(HostAddresses.getPort(address) + offset));
            }
        }
        int basePort = ClusterGenerator.findFreePorts(memberCount * portCount, usedPorts);
        return IntStream.range(0, memberCount)
                .mapToObj(member -> IntStream.range(0, shardCount)
                        .mapToObj(shard ->
                                HOST + ":" + (basePort + member * portCount + shard * ClusterGenerator.PORTS_PER_NODE))
                        .toList())
                .toList();
    }

    /** Makes {@code keys} the directory of {@code member}, whose nodes get the settings of an existing one. It can be repeated. */
    public static void addMember(ClusterDirectory directory, ConfigurationChain chain, int member, MemberDirectory keys)
            throws IOException {
        Manifest manifest = directory.readManifest();
        if (manifest.placements().stream()
                .anyMatch(placement -> placement.node().member() == member)) {
            return;
        }
        MemberDirectory target = directory.getMember(member);
        if (Files.exists(keys.path())) {
            if (Files.exists(target.path())) {
                Files.move(target.path(), target.path().resolveSibling(member + "-before-epoch-" + chain.getEpoch()));
            }
            Files.move(keys.path(), target.path());
        }
        List<String> addresses = chain.getNewest().members().get(member).addresses();
        List<Integer> ports = addresses.stream().map(HostAddresses::getPort).toList();
        if (!Files.exists(target.getClientFile())) {
            ClusterGenerator.createClients(directory, chain, member, ports.getLast() + ClusterGenerator.PORTS_PER_NODE);
        }
        MemberDirectory template =
                directory.getMember(manifest.placements().getFirst().node().member());
        List<Placement> placements = new ArrayList<>(manifest.placements());
        for (int shard = 0; shard < ports.size(); shard++) {
            NodeId node = new NodeId(member, shard);
            target.copyNode(template, node, ports.get(shard) + 1);
            placements.add(new Placement(node, HostAddresses.getHost(addresses.get(shard))));
        }
        placements.sort(Comparator.comparingInt(
                        (Placement placement) -> placement.node().shard())
                .thenComparingInt(placement -> placement.node().member()));
        directory.writeManifest(manifest.jvmOptions(), placements);
    }

    /** Keeps the members' directories. */
    public static void removeMembers(ClusterDirectory directory, MemberSet members) throws IOException {
        Manifest manifest = directory.readManifest();
        directory.writeManifest(
                manifest.jvmOptions(),
                manifest.placements().stream()
                        .filter(placement -> !members.contains(placement.node().member()))
                        .toList());
    }
}

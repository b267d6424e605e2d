package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.MemberSet;

/**
 * Which processes of a shard can work together.
 *
 * @param core honest, responsive voters with intact disks and no clone, among which no link is cut; found greedily
 * @param minority the endpoints that no path of links, in either direction, joins to a quorum of any epoch that they can reach
 */
public record Connectivity(MemberSet core, MemberSet minority) {
    static Connectivity compute(SimulatedShard shard) {
        List<SimulatedNode> nodes = shard.getNodes();
        MemberSet connected = findCore(shard, nodes);
        // Until one of them has the last checkpoint of its epoch, the connected nodes need that epoch's quorum too.
        int reachedEpoch = Arrays.stream(connected.toArray())
                .map(member -> getEpoch(shard.getNode(member)))
                .max()
                .orElse(0);
        boolean canReachEpoch = IntStream.range(reachedEpoch, shard.getEpoch())
                .allMatch(epoch -> shard.getVoters(epoch).equals(shard.getVoters())
                        || isQuorum(connected, shard.getVoters(epoch)));
        return new Connectivity(
                canReachEpoch ? connected.intersect(shard.getVoters()) : MemberSet.EMPTY, findMinority(shard, nodes));
    }

    private static int getEpoch(SimulatedNode node) {
        return node.getReplica().getCheckpointedState().getConfigurations().getEpoch();
    }

    private static boolean isQuorum(MemberSet members, MemberSet voters) {
        return members.intersect(voters).size() >= Settings.computeQuorum(voters);
    }

    private static MemberSet findCore(SimulatedShard shard, List<SimulatedNode> nodes) {
        int memberCount = shard.getSettings().memberCount;
        MemberSet core = MemberSet.EMPTY;
        for (SimulatedNode node : nodes) {
            if (node.isHonest()
                    && node.isResponsive()
                    && shard.hasIntactDisk(node)
                    && shard.findNode(memberCount + node.getMember()) == null) {
                core = core.with(node.getMember());
            }
        }
        while (true) {
            int[] members = core.toArray();
            int worstMember = -1;
            int worstCutCount = 0;
            for (int member : members) {
                int cutCount = 0;
                for (int peer : members) {
                    if (shard.getNetwork().isCut(member, peer)
                            || shard.getNetwork().isCut(peer, member)) {
                        cutCount++;
                    }
                }
                if (cutCount > worstCutCount) {
                    worstMember = member;
                    worstCutCount = cutCount;
                }
            }
            if (worstMember < 0) {
                return core;
            }
            core = core.without(worstMember);
        }
    }

    private static MemberSet findMinority(SimulatedShard shard, List<SimulatedNode> nodes) {
        MemberSet minority = MemberSet.EMPTY;
        MemberSet visited = MemberSet.EMPTY;
        for (SimulatedNode root : nodes) {
            if (visited.contains(root.getEndpoint())) {
                continue;
            }
            MemberSet endpoints = MemberSet.of(root.getEndpoint());
            MemberSet members = MemberSet.of(root.getMember());
            Deque<SimulatedNode> unexpanded = new ArrayDeque<>(List.of(root));
            while (!unexpanded.isEmpty()) {
                int endpoint = unexpanded.remove().getEndpoint();
                for (SimulatedNode peer : nodes) {
                    if (!endpoints.contains(peer.getEndpoint())
                            && !(shard.getNetwork().isCut(endpoint, peer.getEndpoint())
                                    && shard.getNetwork().isCut(peer.getEndpoint(), endpoint))) {
                        endpoints = endpoints.with(peer.getEndpoint());
                        members = members.with(peer.getMember());
                        unexpanded.add(peer);
                    }
                }
            }
            visited = visited.union(endpoints);
            MemberSet component = members;
            int lowestEpoch = Arrays.stream(endpoints.toArray())
                    .map(endpoint -> getEpoch(shard.getNode(endpoint)))
                    .min()
                    .orElseThrow();
            if (IntStream.rangeClosed(
                            lowestEpoch,
                            shard.getSimulation().getConsortium().getNewest().getEpoch())
                    .noneMatch(epoch -> isQuorum(component, shard.getVoters(epoch)))) {
                minority = minority.union(endpoints);
            }
        }
        return minority;
    }
}

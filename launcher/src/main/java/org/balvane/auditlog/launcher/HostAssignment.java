package org.balvane.auditlog.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;

/**
 * Which host runs which node. Each line of a hosts file is {@code HOST} or {@code HOST MEMBERS}, where MEMBERS is a
 * list such as {@code 0-8,12} and defaults to all. The nodes of one list are divided evenly over the hosts that name
 * it, in order of member and then shard, so that a member's nodes share as few hosts as possible.
 */
public final class HostAssignment {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private final int memberCount;
    private final int shardCount;
    private final Map<MemberSet, List<String>> hostsByMembers = new LinkedHashMap<>();

    public HostAssignment(List<String> lines, int memberCount, int shardCount) {
        this.memberCount = FormatException.checkRange(
                "member count", memberCount, Limits.MIN_MEMBER_COUNT, Limits.MAX_MEMBER_COUNT);
        this.shardCount = FormatException.checkRange("shard count", shardCount, 1, Limits.MAX_SHARD_COUNT);
        for (int i = 0; i < lines.size(); i++) {
            try {
                addLine(lines.get(i).replaceFirst("#.*", "").strip());
            } catch (FormatException e) {
                throw new FormatException("hosts file, line " + (i + 1) + ": " + e.getMessage(), e);
            }
        }
        MemberSet unassigned = MemberSet.ofAll(memberCount).subtract(getAssignedMembers());
        if (!unassigned.isEmpty()) {
            throw new FormatException("the hosts file assigns no host to members " + unassigned);
        }
    }

    public static HostAssignment read(Path file, int memberCount, int shardCount) throws IOException {
        return new HostAssignment(Files.readAllLines(file, StandardCharsets.ISO_8859_1), memberCount, shardCount);
    }

    public static HostAssignment createLoopback(int memberCount, int shardCount) {
        return new HostAssignment(List.of(LOOPBACK_HOST), memberCount, shardCount);
    }

    public int getMemberCount() {
        return memberCount;
    }

    public int getShardCount() {
        return shardCount;
    }

    public String getHost(NodeId node) {
        Map.Entry<MemberSet, List<String>> group = hostsByMembers.entrySet().stream()
                .filter(entry -> entry.getKey().contains(node.member()))
                .findFirst()
                .orElseThrow();
        MemberSet members = group.getKey();
        List<String> hosts = group.getValue();
        long nodeIndex = (long) members.getRank(node.member()) * shardCount + node.shard();
        int nodeCount = members.size() * shardCount;
        return hosts.get((int) (nodeIndex * Math.min(hosts.size(), nodeCount) / nodeCount));
    }

    private void addLine(String line) {
        if (line.isEmpty()) {
            return;
        }
        String[] fields = line.split("\\s+", 2);
        MemberSet members = fields.length == 1 ? MemberSet.ofAll(memberCount) : MemberSet.parse(fields[1], memberCount);
        MemberSet overlap = members.intersect(getAssignedMembers());
        if (!hostsByMembers.containsKey(members) && !overlap.isEmpty()) {
            throw new FormatException("members " + overlap + " are in a different list on an earlier line");
        }
        hostsByMembers.computeIfAbsent(members, _ -> new ArrayList<>()).add(fields[0]);
    }

    private MemberSet getAssignedMembers() {
        return hostsByMembers.keySet().stream().reduce(MemberSet.EMPTY, MemberSet::union);
    }
}

package org.balvane.auditlog.cli.operations;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.transport.api.ReleaseStatus;
import org.jspecify.annotations.Nullable;

/**
 * The releases and ledger versions of one shard, as its nodes report them.
 *
 * @param activeVersion the highest version that f + 1 nodes report as active, so one honest node at least; null if fewer nodes report any
 */
record UpgradeReport(int shard, @Nullable Integer activeVersion, List<Node> nodes) {
    /**
     * The release and the versions are null if the node did not report them.
     *
     * @param consentedVersion 0 without consent
     */
    record Node(
            int member,
            String name,
            ShardStatus.State state,
            @Nullable String release,
            @Nullable Integer newestVersion,
            @Nullable Integer activeVersion,
            @Nullable Integer consentedVersion,
            List<Integer> waivedMembers) {
        static Node from(ShardStatus.Node node) {
            ReleaseStatus status = node.releaseStatus();
            return status == null
                    ? new Node(node.member(), node.name(), node.state(), null, null, null, null, List.of())
                    : new Node(
                            node.member(),
                            node.name(),
                            node.state(),
                            status.release(),
                            status.newestVersion(),
                            status.activeVersion(),
                            status.consent().version(),
                            Arrays.stream(status.consent().waivedMembers().toArray())
                                    .boxed()
                                    .toList());
        }
    }

    static UpgradeReport from(ShardStatus status, int faultLimit) {
        return new UpgradeReport(
                status.shard(),
                status.findLedgerVersion(faultLimit),
                status.nodes().stream().map(Node::from).toList());
    }

    String format() {
        int nameWidth =
                nodes.stream().mapToInt(node -> node.name().length()).max().orElseThrow();
        String row = "  %6s  %-" + Math.max(4, nameWidth) + "s  %-11s  %-14s  %6s  %6s  %s%n";
        StringBuilder text = new StringBuilder("shard " + shard + ": " + describeProgress() + "\n");
        text.append(row.formatted("member", "name", "state", "release", "newest", "active", "consent"));
        for (Node node : nodes) {
            text.append(row.formatted(
                    node.member(),
                    node.name(),
                    node.state(),
                    Objects.toString(node.release(), "-"),
                    Objects.toString(node.newestVersion(), "-"),
                    Objects.toString(node.activeVersion(), "-"),
                    (isAbove(node.consentedVersion(), 0) ? String.valueOf(node.consentedVersion()) : "-")
                            + (node.waivedMembers().isEmpty() ? "" : " without " + node.waivedMembers())));
        }
        return text.toString();
    }

    private String describeProgress() {
        if (activeVersion == null) {
            return "too few nodes report their ledger version";
        }
        int active = activeVersion;
        String text = "ledger version " + active + " is active";
        if (listMembers(node -> isAbove(node.newestVersion(), active)).isEmpty()) {
            return text;
        }
        List<Integer> awaited = listMembers(node -> !isAbove(node.consentedVersion(), active));
        return text + "; version " + (active + 1)
                + (awaited.isEmpty() ? " has every member's consent" : " lacks the consent of members " + awaited);
    }

    private List<Integer> listMembers(Predicate<Node> isSelected) {
        return nodes.stream().filter(isSelected).map(Node::member).toList();
    }

    private static boolean isAbove(@Nullable Integer version, int bound) {
        return version != null && version > bound;
    }
}

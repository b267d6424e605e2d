package org.balvane.auditlog.cli.client;

import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.transport.api.NodeStatus;

/** Formats the status of a shard for a terminal. */
final class StatusText {
    private static final int SHOWN_TERM_COUNT = 5;

    private StatusText() {}

    static String format(ShardStatus shard) {
        StringBuilder text = new StringBuilder("shard " + shard.shard() + ": " + describeShard(shard) + "\n");
        int nameWidth = shard.nodes().stream()
                .mapToInt(node -> node.name().length())
                .max()
                .orElseThrow();
        String row = "  %6s  %-" + Math.max(4, nameWidth) + "s  %-11s  %5s  %-8s  %10s  %-14s  %s%n";
        text.append(
                String.format(row, "member", "name", "state", "score", "eligible", "lag blocks", "release", "reason"));
        for (ShardStatus.Node node : shard.nodes()) {
            text.append(String.format(
                    row,
                    node.member(),
                    node.name(),
                    node.state(),
                    node.score(),
                    node.banned() ? "banned" : node.eligible() ? "yes" : "no",
                    Objects.toString(node.lagBlocks(), "-"),
                    Objects.toString(node.getRelease(), "-"),
                    node.reason() + (node.error() == null ? "" : " [" + node.error() + "]")));
        }
        shard.missingSpans()
                .forEach(span -> text.append("  MISSING: several nodes have not rebuilt their fragments of " + span
                        + "; if that lasts, too few remain\n"));
        shard.describeSlowMembers().forEach(sentence -> text.append("  SLOW: " + sentence + "\n"));
        List<NodeStatus.TermEnd> terms = shard.endedTerms();
        for (NodeStatus.TermEnd end : terms.subList(Math.max(0, terms.size() - SHOWN_TERM_COUNT), terms.size())) {
            text.append("  term " + end.term() + (end.leader() < 0 ? "" : " (leader " + end.leader() + ")") + " ended: "
                    + end.reason() + "\n");
        }
        return text.toString();
    }

    private static String describeShard(ShardStatus shard) {
        if (shard.nodes().stream().allMatch(node -> node.state() == ShardStatus.State.DOWN)) {
            return "UNAVAILABLE to this client: no node answered, so the leader and size are unknown";
        }
        return (shard.leader() == null ? "no leader" : "leader " + shard.leader()) + ", term " + shard.term()
                + ", epoch " + shard.epoch() + ", size " + shard.size()
                + (shard.codedSize() == 0
                        ? ""
                        : " (" + shard.codedSize() + " coded, with "
                                + shard.fragmentHolders().size() + " holders"
                                + (shard.expiredSize() == 0 ? "" : "; " + shard.expiredSize() + " expired") + ")")
                + "; " + describeTolerance(shard);
    }

    private static String describeTolerance(ShardStatus shard) {
        int count = shard.toleratedFailures();
        if (shard.available()) {
            return "tolerates " + count + (count == 1 ? " more failure" : " more failures");
        }
        return "UNAVAILABLE: "
                + (count >= 0
                                && shard.nodes().stream()
                                        .anyMatch(
                                                node -> node.state() != ShardStatus.State.DOWN && node.error() != null)
                        ? "at least "
                        : "")
                + (shard.quorum() + count) + " nodes are up and can vote; "
                + (count < 0
                        ? "it needs " + shard.quorum()
                        : shard.leader() == null
                                ? "it needs a leader"
                                : "fewer than " + shard.quorum() + " take appends");
    }
}

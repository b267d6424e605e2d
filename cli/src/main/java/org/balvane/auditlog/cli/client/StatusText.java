package org.balvane.auditlog.cli.client;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.transport.api.NodeStatus;

/** Formats the status of a shard for a terminal. */
final class StatusText {
    private static final int SHOWN_TERM_COUNT = 5;

    private StatusText() {}

    static String format(ShardStatus shard) {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "shard %d: %s, term %d, epoch %d, size %d; %s%n",
                shard.shard(),
                shard.leader() == null ? "no leader" : "leader " + shard.leader(),
                shard.term(),
                shard.epoch(),
                shard.size(),
                describeTolerance(shard)));
        int nameWidth = shard.nodes().stream()
                .mapToInt(node -> node.name().length())
                .max()
                .orElseThrow();
        String row = "  %6s  %-" + Math.max(4, nameWidth) + "s  %-11s  %5s  %-8s  %10s  %s%n";
        text.append(String.format(row, "member", "name", "state", "score", "eligible", "lag blocks", "reason"));
        for (ShardStatus.Node node : shard.nodes()) {
            text.append(String.format(
                    row,
                    node.member(),
                    node.name(),
                    node.state(),
                    node.score(),
                    node.banned() ? "banned" : node.eligible() ? "yes" : "no",
                    Objects.toString(node.lagBlocks(), "-"),
                    node.reason() + (node.error() == null ? "" : " [" + node.error() + "]")));
        }
        List<NodeStatus.TermEnd> terms = shard.endedTerms();
        for (NodeStatus.TermEnd end : terms.subList(Math.max(0, terms.size() - SHOWN_TERM_COUNT), terms.size())) {
            text.append("  term " + end.term() + (end.leader() < 0 ? "" : " (leader " + end.leader() + ")") + " ended: "
                    + end.reason() + "\n");
        }
        return text.toString();
    }

    private static String describeTolerance(ShardStatus shard) {
        int count = shard.toleratedFailures();
        if (count < 0) {
            return "UNAVAILABLE: " + (shard.quorum() + count) + " nodes are up; it needs " + shard.quorum();
        }
        return (shard.available() ? "" : "UNAVAILABLE: fewer than " + shard.quorum() + " nodes take appends; ")
                + "tolerates " + count + (count == 1 ? " more failure" : " more failures");
    }
}

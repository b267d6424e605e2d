package org.balvane.auditlog.gateway.http;

import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ShardStatus;

/** The read-only status page. Other members' nodes supply its text, so the template escapes every value. */
public final class StatusPage {
    private static final Template TEMPLATE =
            Mustache.compiler().defaultValue("-").compile(MonitoringEndpoints.readResource("status.html"));
    /** One page asks every node, so viewers share it for this long. */
    private static final Duration MAX_AGE = Duration.ofSeconds(2);

    private final AuditLogClient client;
    private String page = "";
    private long renderedNanos = System.nanoTime() - MAX_AGE.toNanos();

    public StatusPage(AuditLogClient client) {
        this.client = client;
    }

    synchronized String render() {
        if (System.nanoTime() - renderedNanos >= MAX_AGE.toNanos()) {
            List<CompletableFuture<ShardStatus>> answers = IntStream.range(0, client.getShardCount())
                    .mapToObj(client::fetchStatus)
                    .toList();
            page = format(answers.stream().map(CompletableFuture::join).toList(), Instant.now());
            renderedNanos = System.nanoTime();
        }
        return page;
    }

    public static String format(List<ShardStatus> shards, Instant time) {
        return TEMPLATE.execute(Map.of(
                "time", time.truncatedTo(ChronoUnit.SECONDS),
                "shards", shards.stream().map(StatusPage::describeShard).toList()));
    }

    private static Map<String, Object> describeShard(ShardStatus shard) {
        List<ShardStatus.Node> nodes = shard.nodes();
        return Map.of(
                "status", shard,
                "health",
                        !shard.available()
                                ? "stopped"
                                : shard.toleratedFailures() < nodes.size() - shard.quorum() ? "degraded" : "healthy",
                "leaderName",
                        shard.leader() == null
                                ? "none"
                                : nodes.get(shard.leader()).name(),
                "tolerated",
                        shard.toleratedFailures() >= 0
                                ? shard.toleratedFailures()
                                : "none; " + -shard.toleratedFailures() + " must return",
                "maxLag",
                        nodes.stream()
                                .map(ShardStatus.Node::lagBlocks)
                                .filter(Objects::nonNull)
                                .max(Long::compare)
                                .orElse(0L));
    }
}

package org.balvane.auditlog.gateway.http;

import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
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
    /** One page asks every node, so viewers share the answers for this long. */
    private static final Duration MAX_AGE = Duration.ofSeconds(2);

    private final AuditLogClient client;
    private List<ShardStatus> shards = List.of();
    private Instant fetchTime = Instant.EPOCH;
    private long fetchedNanos = System.nanoTime() - MAX_AGE.toNanos();

    public StatusPage(AuditLogClient client) {
        this.client = client;
    }

    /** Shows the gateway's own {@code problems}, and all shards or only the one in the query parameter {@code shard}. */
    synchronized String render(Call call, List<String> problems) {
        int shard = (int) call.getNumberParameter("shard", -1, 0, client.getShardCount() - 1);
        if (System.nanoTime() - fetchedNanos >= MAX_AGE.toNanos()) {
            fetchTime = Instant.now();
            List<CompletableFuture<ShardStatus>> answers = IntStream.range(0, client.getShardCount())
                    .mapToObj(client::fetchStatus)
                    .toList();
            shards = answers.stream().map(CompletableFuture::join).toList();
            fetchedNanos = System.nanoTime();
        }
        return shard < 0
                ? format(shards, fetchTime, "", problems)
                : format(List.of(shards.get(shard)), fetchTime, "?shard=" + shard, problems);
    }

    public static String format(List<ShardStatus> shards, Instant time) {
        return format(shards, time, "", List.of());
    }

    private static String format(List<ShardStatus> shards, Instant time, String query, List<String> problems) {
        return TEMPLATE.execute(Map.of(
                "time",
                time.truncatedTo(ChronoUnit.SECONDS),
                "problems",
                problems,
                "query",
                query,
                "isFiltered",
                !query.isEmpty(),
                "shards",
                shards.stream().map(StatusPage::describeShard).toList()));
    }

    private static Map<String, Object> describeShard(ShardStatus shard) {
        List<ShardStatus.Node> nodes = shard.nodes();
        long answerCount = nodes.stream()
                .filter(node -> node.state() != ShardStatus.State.DOWN)
                .count();
        Map<String, Object> values = new HashMap<>();
        values.put("status", shard);
        values.put("answerCount", answerCount);
        values.put("slowMembers", shard.describeSlowMembers());
        values.put("isUnknown", answerCount == 0);
        values.put("isStopped", answerCount > 0 && !shard.available());
        List.of("health", "leaderName", "currentTerm", "entryCount", "maxLag", "tolerated")
                .forEach(name -> values.put(name, "unknown"));
        if (answerCount > 0) {
            values.put("health", describeHealth(shard));
            values.put("leaderName", shard.leader() == null ? "none" : shard.getName(shard.leader()));
            values.put("currentTerm", shard.term());
            values.put(
                    "tolerated",
                    shard.toleratedFailures() >= 0
                            ? shard.toleratedFailures()
                            : "none; " + -shard.toleratedFailures() + " must return");
        }
        // The size, the epoch, eligibility and bans come from a verified header.
        boolean hasHeader = shard.timeMillis() > 0;
        values.put("hasHeader", hasHeader);
        if (hasHeader) {
            // Without a quorum, the nodes that do not answer may hold more.
            values.put("entryCount", (shard.available() ? "" : "at least ") + shard.size());
        }
        nodes.stream()
                .map(ShardStatus.Node::lagBlocks)
                .filter(Objects::nonNull)
                .max(Long::compare)
                .ifPresent(lag -> values.put("maxLag", lag));
        return values;
    }

    private static String describeHealth(ShardStatus shard) {
        if (!shard.available()) {
            return "stopped";
        }
        boolean isEveryNodeWorking = shard.nodes().stream()
                .allMatch(node -> !node.banned()
                        && (node.state() == ShardStatus.State.LEADER || node.state() == ShardStatus.State.FOLLOWER));
        return isEveryNodeWorking
                        && shard.slowMembers().isEmpty()
                        && shard.leader() != null
                        && shard.toleratedFailures() == shard.nodes().size() - shard.quorum()
                ? "healthy"
                : "degraded";
    }
}

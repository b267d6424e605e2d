package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.RefusedException;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.RefusalReason;

/** Submits a successor until every shard has activated it. A stopped shard does not hold up the others. */
final class Activation {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private Activation() {}

    static void activateSuccessor(
            AuditLogClient client,
            SignedConfiguration successor,
            Replacements replacements,
            VersionRequirement requirement,
            Duration timeout,
            IntConsumer onActive)
            throws IOException, VerificationException, InterruptedException, TimeoutException {
        int epoch = successor.configuration().epoch();
        Instant deadline = Instant.now().plus(timeout);
        Set<Integer> pendingShards =
                IntStream.range(0, client.getShardCount()).boxed().collect(Collectors.toCollection(TreeSet::new));
        for (boolean isSubmitted = false; ; Thread.sleep(POLL_INTERVAL)) {
            List<ShardStatus> statuses = pendingShards.stream().map(client::fetchStatus).toList().stream()
                    .map(CompletableFuture::join)
                    .toList();
            for (ShardStatus status : statuses) {
                if (status.epoch() >= epoch && hasCheckpoint(status)) {
                    pendingShards.remove(status.shard());
                    onActive.accept(status.shard());
                    isSubmitted = true;
                }
            }
            if (pendingShards.isEmpty()) {
                return;
            }
            // Nodes pass a configuration on to the other shards, so all must be ready before the first request.
            Optional<String> problem = isSubmitted
                    ? Optional.empty()
                    : statuses.stream()
                            .flatMap(status ->
                                    Stream.of(requirement.findProblem(status), replacements.findProblem(status)))
                            .filter(Objects::nonNull)
                            .findFirst();
            for (ShardStatus status : statuses) {
                if (problem.isEmpty() && status.available() && pendingShards.contains(status.shard())) {
                    isSubmitted = true;
                    submitSuccessor(client, status.shard(), successor);
                }
            }
            if (Instant.now().isAfter(deadline)) {
                throw new TimeoutException(problem.map(cause -> "nothing was submitted: " + cause)
                                .orElse("shards " + pendingShards + " have not confirmed epoch " + epoch
                                        + " yet; submit it again")
                        + describeNodeError(statuses));
            }
        }
    }

    /** Without a checkpoint, the status names the client's epoch instead of the shard's. */
    private static boolean hasCheckpoint(ShardStatus status) {
        return status.nodes().stream().anyMatch(node -> node.lagBlocks() != null);
    }

    private static void submitSuccessor(AuditLogClient client, int shard, SignedConfiguration successor)
            throws IOException, VerificationException, InterruptedException {
        try {
            client.submitConfiguration(shard, successor);
        } catch (RefusedException e) {
            // The successor may have just ended this client's credential, which can still ask for the status.
            if (e.getReason() != RefusalReason.FORBIDDEN
                    || client.getConfigurations().getEpoch()
                            < successor.configuration().epoch()) {
                throw e;
            }
        } catch (UnavailableException _) {
            // The shard stays pending.
        }
    }

    private static String describeNodeError(List<ShardStatus> statuses) {
        return statuses.stream()
                .flatMap(status -> status.nodes().stream())
                .filter(node -> node.error() != null)
                .findFirst()
                .map(node -> ". Member " + node.member() + ": " + node.error())
                .orElse("");
    }
}

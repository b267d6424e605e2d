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
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.RefusedException;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.tls.Identity;

/** Submits a successor until every shard has activated it. A stopped shard does not hold up the others. */
final class Activation {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final SignedConfiguration successor;
    private final int epoch;
    private final Replacements replacements;
    private final VersionRequirement requirement;
    private final VoterChange voterChange;
    private final Consumer<String> printLine;

    /** Nodes pass a configuration on to the other shards, so all must be ready before the first request. */
    private boolean isSubmitted;

    Activation(Configuration previous, SignedConfiguration successor, Consumer<String> printLine) {
        this.successor = successor;
        this.printLine = printLine;
        epoch = successor.configuration().epoch();
        replacements = Replacements.checkSuccessor(previous, successor.configuration());
        requirement = new VersionRequirement(previous, successor.configuration());
        voterChange = new VoterChange(previous, successor.configuration());
    }

    boolean hasNewcomers() {
        return !voterChange.getJoining().isEmpty();
    }

    boolean removesMembers() {
        return !replacements.members().union(voterChange.getLeaving()).isEmpty();
    }

    boolean endsCredential(Identity identity) {
        MemberSet endedMembers = replacements.members().union(voterChange.getLeaving());
        return switch (identity) {
            case Identity.Client(ClientId id) ->
                successor.configuration().revokedClients().contains(id) || endedMembers.contains(id.member());
            case Identity.Operator(int member) -> endedMembers.contains(member);
            case Identity.Node node -> endedMembers.contains(node.member());
            case Identity.Auditor(String name) ->
                successor.configuration().auditors().stream()
                        .noneMatch(auditor -> auditor.name().equals(name));
        };
    }

    /** Waits until no shard has a reason to refuse the successor, or one has activated it. */
    void waitUntilSafe(AuditLogClient client, Duration timeout) throws InterruptedException, TimeoutException {
        Instant deadline = Instant.now().plus(timeout);
        while (!isSubmitted) {
            List<ShardStatus> statuses = fetchStatuses(client, listShards(client));
            Optional<String> problem = statuses.stream()
                    .flatMap(status -> Stream.of(
                            requirement.findProblem(status),
                            replacements.findProblem(status),
                            voterChange.findProblem(status)))
                    .filter(Objects::nonNull)
                    .findFirst();
            if (problem.isEmpty() || statuses.stream().anyMatch(this::isActive)) {
                return;
            }
            if (Instant.now().isAfter(deadline)) {
                throw new TimeoutException("nothing was submitted: " + problem.get() + describeNodeError(statuses));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns once every shard has logged the successor, so that its newcomers can connect. */
    void announce(AuditLogClient client, Duration timeout)
            throws IOException, VerificationException, InterruptedException, TimeoutException {
        waitUntilSafe(client, timeout);
        isSubmitted = true;
        for (ShardStatus status : fetchStatuses(client, listShards(client))) {
            int shard = status.shard();
            if (isActive(status)) {
                printLine.accept("shard " + shard + ": epoch " + epoch + " was active already");
                continue;
            }
            client.announceConfiguration(shard, successor);
            printLine.accept("shard " + shard + ": epoch " + epoch + " is logged, and activates once members "
                    + voterChange.getJoining() + " have caught up");
        }
    }

    /** Returns once every shard has activated the successor, and needs nothing more from a leaving member. */
    void activate(AuditLogClient client, Duration timeout)
            throws IOException, VerificationException, InterruptedException, TimeoutException {
        Instant deadline = Instant.now().plus(timeout);
        waitUntilSafe(client, timeout);
        Set<Integer> pendingShards = listShards(client);
        while (true) {
            List<ShardStatus> statuses = fetchStatuses(client, pendingShards);
            for (ShardStatus status : statuses) {
                if (isActive(status) && voterChange.findHistoryProblem(status) == null) {
                    pendingShards.remove(status.shard());
                    printLine.accept("shard " + status.shard() + ": epoch " + epoch + " is active");
                } else if (!isActive(status) && status.available()) {
                    submitSuccessor(client, status.shard());
                }
            }
            if (pendingShards.isEmpty()) {
                return;
            }
            if (Instant.now().isAfter(deadline)) {
                throw new TimeoutException("shards " + pendingShards + " have not confirmed epoch " + epoch
                        + " yet; submit it again" + describeNodeError(statuses));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static Set<Integer> listShards(AuditLogClient client) {
        return IntStream.range(0, client.getShardCount()).boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    private static List<ShardStatus> fetchStatuses(AuditLogClient client, Set<Integer> shards) {
        return shards.stream().map(client::fetchStatus).toList().stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private boolean isActive(ShardStatus status) {
        return status.epoch() >= epoch && hasCheckpoint(status);
    }

    /** Without a checkpoint, the status names the client's epoch instead of the shard's. */
    private static boolean hasCheckpoint(ShardStatus status) {
        return status.nodes().stream().anyMatch(node -> node.lagBlocks() != null);
    }

    private void submitSuccessor(AuditLogClient client, int shard)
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
                .filter(node -> node.error() != null || node.reason().contains("leaving"))
                .findFirst()
                .map(node ->
                        ". Member " + node.member() + ": " + Objects.requireNonNullElse(node.error(), node.reason()))
                .orElse("");
    }
}

package org.balvane.auditlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.balvane.auditlog.cli.client.ClientMixin;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.RefusedException;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "handover", description = "Makes a member's nodes give up leadership, and waits for their successors.")
final class HandoverCommand implements Callable<Integer> {
    private static final Duration SUCCESSOR_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    @Option(names = "--client", required = true, paramLabel = "C", description = "The member's operator.toml.")
    Path operatorFile;

    @Option(names = "--shard", paramLabel = "S", description = "One shard (default: all that the member leads).")
    @Nullable
    Integer onlyShard;

    @Override
    public Integer call() throws IOException, InterruptedException, TimeoutException, VerificationException {
        ClientConfig config = ClientConfig.read(operatorFile);
        int member = ClientMixin.getOperatorMember(config, operatorFile);
        try (AuditLogClient client = AuditLogClient.open(config, ClientOptions.DEFAULT)) {
            List<Integer> shards = onlyShard == null
                    ? IntStream.range(0, client.getShardCount()).boxed().toList()
                    : List.of(FormatException.checkRange("--shard", onlyShard, 0, client.getShardCount() - 1));
            List<Integer> failedShards = new ArrayList<>();
            for (int shard : shards) {
                try {
                    System.out.println("shard " + shard + ": " + handOver(client, shard, member));
                } catch (IOException | TimeoutException e) {
                    System.err.println("auditlog: shard " + shard + ": " + ErrorHandler.describe(e));
                    failedShards.add(shard);
                }
            }
            if (!failedShards.isEmpty()) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE, "shards " + failedShards + " have not confirmed the handover");
            }
        }
        return ExitCode.SUCCESS;
    }

    private static String handOver(AuditLogClient client, int shard, int member)
            throws IOException, InterruptedException, TimeoutException, VerificationException {
        try {
            client.requestHandover(shard);
        } catch (RefusedException e) {
            if (e.getReason() != RefusalReason.NOT_LEADER) {
                throw e;
            }
            return "member " + member + " does not lead";
        }
        Instant deadline = Instant.now().plus(SUCCESSOR_TIMEOUT);
        while (Instant.now().isBefore(deadline)) {
            Integer leader = client.fetchStatus(shard).join().leader();
            if (leader != null && leader != member) {
                return "member " + leader + " leads in place of member " + member;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new TimeoutException(
                "shard " + shard + " has no new leader after " + SUCCESSOR_TIMEOUT.toSeconds() + " s");
    }
}

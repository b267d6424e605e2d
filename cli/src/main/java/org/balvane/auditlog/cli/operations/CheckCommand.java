package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "check",
        description =
                "Checks a node's or gateway's keys, cluster, shard, disk, clock and network settings. It changes nothing.")
public final class CheckCommand implements Callable<Integer> {
    /** Log time trails the members' median clock by up to two scoring windows. */
    private static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofSeconds(30);

    /** After an outage, the log time needs this many advances to pass the windows that were open when it began. */
    private static final int CATCH_UP_ADVANCE_COUNT = 3;

    private static final Duration LOG_TIME_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration LOG_TIME_POLL_INTERVAL = Duration.ofMillis(500);

    private static final ClientOptions CLIENT_OPTIONS = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(10));

    static final class Target {
        @Option(names = "--node", paramLabel = "FILE", description = "A node.toml.")
        @Nullable
        Path nodeFile;

        @Option(names = "--gateway", paramLabel = "FILE", description = "A gateway.toml.")
        @Nullable
        Path gatewayFile;
    }

    @Spec
    CommandSpec spec;

    @ArgGroup(multiplicity = "1")
    Target target = new Target();

    @Option(
            names = "--client",
            paramLabel = "C",
            description =
                    "With --node: the client.toml or operator.toml with which to ask the cluster for its time and epoch.")
    @Nullable
    Path clientFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CheckReport report = new CheckReport(spec.commandLine().getOut());
        if (target.nodeFile != null) {
            checkNode(report, new NodeChecks(target.nodeFile));
        } else {
            checkGateway(report, GatewayFiles.load(Objects.requireNonNull(target.gatewayFile)));
        }
        report.run("bbr", () -> ServiceAccountChecks.checkBbr(ServiceAccountChecks.ALLOWED_CONGESTION_CONTROL_FILE));
        if (report.getFailureCount() > 0) {
            throw new CommandException(ExitCode.BAD_INPUT, report.getFailureCount() + " of the checks failed");
        }
        return ExitCode.SUCCESS;
    }

    private void checkNode(CheckReport report, NodeChecks node) throws InterruptedException {
        node.run(report);
        report.run("clock", () -> {
            if (clientFile == null) {
                throw new CheckReport.Warning("not checked; --client compares it with the cluster's");
            }
            ClientConfig client = ClientConfig.read(clientFile);
            if (!client.getConfigurations().getGenesisHash().equals(node.getGenesisHash())) {
                throw new FormatException(clientFile + " and the node belong to different clusters");
            }
            return checkClock(client, node.getShard());
        });
        if (clientFile != null) {
            Path file = clientFile;
            report.run(
                    "epoch", () -> checkEpoch(fetchStatus(ClientConfig.read(file), node.getShard()), node.getEpoch()));
        }
    }

    /** The other checks hold only for {@code knownEpoch}. */
    private static String checkEpoch(ShardStatus status, int knownEpoch) throws CheckReport.Warning {
        if (status.timeMillis() == 0) {
            throw new CheckReport.Warning(
                    "not checked, because no node of shard " + status.shard() + " has answered with a log time");
        }
        if (status.epoch() > knownEpoch) {
            throw new FormatException(
                    "the shard has reached epoch " + status.epoch() + ", but this node's files end at epoch "
                            + knownEpoch + "; update configurations.json with 'auditlog configuration fetch'");
        }
        return "the node knows the shard's epoch " + status.epoch();
    }

    private static ShardStatus fetchStatus(ClientConfig config, int shard) throws IOException {
        try (AuditLogClient client = AuditLogClient.open(config, CLIENT_OPTIONS)) {
            return client.fetchStatus(shard).join();
        }
    }

    private static void checkGateway(CheckReport report, GatewayFiles files) throws InterruptedException {
        new GatewayChecks(files).run(report);
        report.run("clock", () -> checkClock(files.client(), 0));
        report.run("credential", () -> checkCredential(files.client()));
    }

    /** A member revokes a client in each shard's log, so no local file shows it. Nodes then report their status, but refuse reads. */
    private static String checkCredential(ClientConfig config) throws IOException, InterruptedException {
        try (AuditLogClient client = AuditLogClient.open(config, CLIENT_OPTIONS)) {
            List<Integer> uncheckedShards = new ArrayList<>();
            for (var query : IntStream.range(0, client.getShardCount())
                    .mapToObj(client::fetchStatus)
                    .toList()) {
                ShardStatus status = query.join();
                if (status.available()) {
                    try {
                        var _ = client.fetchCheckpoint(status.shard());
                    } catch (IOException | VerificationException e) {
                        throw new IOException(
                                "shard " + status.shard() + " does not serve this client: " + e.getMessage(), e);
                    }
                } else if (client.isCertificateRejected(status.shard())) {
                    throw new IOException("the nodes of shard " + status.shard()
                            + " reject this client's TLS certificate; a configuration may have revoked it");
                } else {
                    uncheckedShards.add(status.shard());
                }
            }
            if (!uncheckedShards.isEmpty()) {
                throw new CheckReport.Warning("not checked in the unavailable shards " + uncheckedShards);
            }
            return "no shard has revoked " + client.getClientId();
        }
    }

    /** Returns how far {@code clock} is ahead of the log time. Takes further samples only while an outage may explain that. */
    static Duration measureClockLead(InstantSource clock, PrimitiveIterator.OfLong logTimesMillis)
            throws CheckReport.Warning {
        long newestMillis = 0;
        int advanceCount = -1;
        while (logTimesMillis.hasNext()) {
            long sampleMillis = logTimesMillis.nextLong();
            if (sampleMillis > newestMillis) {
                newestMillis = sampleMillis;
                advanceCount++;
                Duration lead = Duration.between(Instant.ofEpochMilli(sampleMillis), clock.instant());
                if (lead.compareTo(MAX_CLOCK_DIFFERENCE) <= 0 || advanceCount == CATCH_UP_ADVANCE_COUNT) {
                    return lead;
                }
            }
        }
        throw new CheckReport.Warning(
                "not checked, because the log time stays at " + Instant.ofEpochMilli(newestMillis));
    }

    private static String checkClock(ClientConfig config, int shard) throws IOException {
        try (AuditLogClient client = AuditLogClient.open(config, CLIENT_OPTIONS)) {
            return checkClock(client, shard);
        }
    }

    private static String checkClock(AuditLogClient client, int shard) throws CheckReport.Warning {
        ShardStatus status = client.fetchStatus(shard).join();
        if (!status.available() || status.timeMillis() == 0) {
            throw new CheckReport.Warning(
                    "not checked, because shard " + shard + " is unavailable or has no log time yet"
                            + status.nodes().stream()
                                    .filter(node -> node.error() != null)
                                    .findFirst()
                                    .map(node -> "; member " + node.member() + ": " + node.error())
                                    .orElse(""));
        }
        long deadlineNanos = System.nanoTime() + LOG_TIME_TIMEOUT.toNanos();
        Duration lead = measureClockLead(
                InstantSource.system(),
                LongStream.iterate(status.timeMillis(), _ -> System.nanoTime() - deadlineNanos < 0, _ -> {
                            LockSupport.parkNanos(LOG_TIME_POLL_INTERVAL.toNanos());
                            return client.fetchStatus(shard).join().timeMillis();
                        })
                        .iterator());
        if (lead.abs().compareTo(MAX_CLOCK_DIFFERENCE) > 0) {
            throw new FormatException("this machine's clock is " + lead.abs().toSeconds() + " s "
                    + (lead.isNegative() ? "behind" : "ahead of") + " the log time of shard " + shard
                    + "; expected at most " + MAX_CLOCK_DIFFERENCE.toSeconds() + " s");
        }
        return "within " + MAX_CLOCK_DIFFERENCE.toSeconds() + " s of the log time of shard " + shard;
    }
}

package org.balvane.auditlog.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.loadgen.AppendTarget;
import org.balvane.auditlog.loadgen.ClientPool;
import org.balvane.auditlog.loadgen.GatewayPool;
import org.balvane.auditlog.loadgen.HistoryWriter;
import org.balvane.auditlog.loadgen.Measurement;
import org.balvane.auditlog.loadgen.result.RunResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description =
                "Sends open-loop load to a test cluster, reports latency, and checks every receipt against the log.",
        subcommands = MergeCommand.class)
public final class BenchCommand implements Callable<Integer> {
    /** Large, so that a pause of the cluster shows as latency and not as refused entries. */
    private static final int BUFFER_BYTES = 64 << 20;

    @Option(names = "--directory", paramLabel = "D", description = "The cluster directory. Required.")
    private @Nullable Path path;

    @Mixin
    private LoadOptions loadOptions;

    @Mixin
    private ReportPrinter printer;

    @Option(names = "--history", paramLabel = "H", description = "Record every append and its outcome in this file.")
    private @Nullable Path historyFile;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "After this, a receipt counts as missing.")
    private int timeoutSeconds;

    @Option(
            names = "--members",
            paramLabel = "LIST",
            description =
                    "Send only the share of these members, such as 0-8,12 or 'none', and leave the log check to 'bench merge'.")
    private @Nullable String memberList;

    @Option(
            names = "--shards",
            paramLabel = "S",
            split = ",",
            description = "Send only the entries of these shards, for a member whose nodes run on several machines.")
    private @Nullable List<Integer> shardList;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description = "Start the load at this time, for generators on several machines.")
    private @Nullable Long startSeconds;

    @Option(names = "--result", paramLabel = "FILE", description = "Write this generator's result for 'bench merge'.")
    private @Nullable Path resultFile;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Client threads. Default: one per 8 cores, and at least one.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--gateway",
            paramLabel = "MODE",
            description =
                    "Post each entry to its member's running gateway: 'direct', or 'spooled' with an Idempotency-Key.")
    private GatewayPool.@Nullable Mode gatewayMode;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (path == null) {
            throw new FormatException("--directory is required");
        }
        if (gatewayMode != null && (historyFile != null || shardList != null)) {
            throw new FormatException(
                    "--gateway excludes --history and --shards, because sealing changes each entry's bytes and shard");
        }
        // The cluster is not closed, because that would kill its nodes.
        LocalCluster cluster = LocalCluster.open(path, LaunchHooks.NONE);
        ClusterDirectory directory = cluster.getDirectory();
        ConfigurationChain chain = GenesisFile.read(directory.getGenesisFile());
        int memberCount = chain.getNewest().getSlotCount();
        MemberSet all = chain.getNewest().getVoters();
        MemberSet senders = memberList == null ? all : parseMembers(memberList, memberCount);
        List<Integer> shards = selectShards(chain.getNewest().shardCount());
        LoadOptions.Load load = loadOptions.createLoad(chain.getNewest(), senders);
        ClientOptions options = ClientOptions.DEFAULT
                .withMaxBufferedBytes(BUFFER_BYTES)
                .withTimeout(Duration.ofSeconds(FormatException.checkRange("--timeout", timeoutSeconds, 1, 86_400)));
        int threads = threadCount == null
                ? Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8)
                : FormatException.checkRange("--threads", threadCount, 1, 1024);
        Instant startTime = startSeconds == null
                ? null
                : Instant.ofEpochSecond(FormatException.checkRange("--start-at", startSeconds, 0, Integer.MAX_VALUE));
        if (resultFile != null) {
            // Fails before the run, not after it, if the file cannot be written.
            Json.write(resultFile, List.of());
        }
        Path observerFile = directory
                .getMember(senders.isEmpty() ? 0 : senders.toArray()[0])
                .getClientFile();

        try (HistoryWriter history =
                        historyFile == null ? null : new HistoryWriter(historyFile, chain.getGenesisHash());
                AuditLogClient observer = AuditLogClient.open(ClientConfig.read(observerFile), options);
                AppendTarget target = gatewayMode == null
                        ? new ClientPool(directory, senders, options, threads)
                        : new GatewayPool(directory, senders, gatewayMode, options.timeout(), threads)) {
            target.prepareAppends(shards);
            RunResult result = new Measurement(
                            cluster, target, observer, senders, shards, startTime, load.warmup(), load.duration())
                    .run(load.workload(), history);
            if (resultFile != null) {
                Json.write(resultFile, result);
            }
            printer.printReport(List.of(result), senders.equals(all) ? observer : null);
        }
        return ExitCode.SUCCESS;
    }

    private List<Integer> selectShards(int shardCount) {
        return shardList == null
                ? IntStream.range(0, shardCount).boxed().toList()
                : shardList.stream()
                        .map(shard -> FormatException.checkRange("--shards", shard, 0, shardCount - 1))
                        .distinct()
                        .toList();
    }

    private static MemberSet parseMembers(String list, int memberCount) {
        return list.equals("none") ? MemberSet.EMPTY : MemberSet.parse(list, memberCount);
    }
}

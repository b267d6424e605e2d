package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows each shard's leader, size and nodes, and why recent terms ended.")
public final class StatusCommand implements Callable<Integer> {
    public static final ClientOptions CLIENT_OPTIONS = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));

    record Report(List<ShardStatus> shards, List<LostSpan> lostSpans) {}

    record LostSpan(int shard, LogSpan span) {}

    @Spec
    CommandSpec command;

    @Mixin
    ClientMixin clientOptions;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        List<ShardStatus> shards;
        List<LostSpan> lostSpans = new ArrayList<>();
        try (AuditLogClient client = clientOptions.openClient(CLIENT_OPTIONS)) {
            shards = fetchShards(client);
            for (ShardStatus status : shards) {
                client.getConfigurations()
                        .listLostSpans(status.shard())
                        .forEach(span -> lostSpans.add(new LostSpan(status.shard(), span)));
            }
        }
        PrintWriter output = command.commandLine().getOut();
        output.print(
                json
                        ? Json.format(new Report(shards, lostSpans))
                        : shards.stream().map(StatusText::format).collect(Collectors.joining("\n")));
        if (!json) {
            lostSpans.forEach(lost -> output.println(
                    "LOST in shard " + lost.shard() + ": a disaster recovery could not rebuild " + lost.span()));
        }
        output.flush();
        requireAnswer(shards);
        return ExitCode.SUCCESS;
    }

    public static List<ShardStatus> fetchShards(AuditLogClient client) {
        List<CompletableFuture<ShardStatus>> queries = IntStream.range(0, client.getShardCount())
                .mapToObj(client::fetchStatus)
                .toList();
        return queries.stream().map(CompletableFuture::join).toList();
    }

    public static void requireAnswer(List<ShardStatus> shards) {
        if (shards.stream()
                .flatMap(shard -> shard.nodes().stream())
                .allMatch(node -> node.state() == ShardStatus.State.DOWN)) {
            throw new CommandException(ExitCode.UNAVAILABLE, "no node answered");
        }
    }
}

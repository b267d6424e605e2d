package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.AuditOptions;
import org.balvane.auditlog.audit.SegmentInventory;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.checker.proof.Header;
import org.balvane.auditlog.checker.verdict.Findings;
import org.balvane.auditlog.checker.verdict.HistoryCheck;
import org.balvane.auditlog.checker.verdict.Promise;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.HistoryFile;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Check recorded histories, and any final logs, against P1 to P8.")
public final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Option(names = "--genesis", paramLabel = "G", required = true, description = "The cluster's genesis.json.")
    private Path genesisFile;

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "Also check the logs of the stopped nodes that ran in this cluster directory.")
    private @Nullable Path path;

    @Option(
            names = "--clock-error-ms",
            defaultValue = "0",
            description = "How far the clocks of two recording machines may differ.")
    private int clockErrorMillis;

    @Option(names = "--shard", paramLabel = "S", description = "One shard (default: all).")
    private @Nullable Integer shard;

    @Parameters(paramLabel = "HISTORY", arity = "1..*")
    private List<Path> historyFiles;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = command.commandLine().getOut();
        boolean isClean = checkHistories(
                genesisFile,
                shard,
                historyFiles,
                path == null ? null : new ClusterDirectory(path),
                Integer.MAX_VALUE,
                clockErrorMillis,
                output);
        return isClean ? ExitCode.SUCCESS : ExitCode.VERIFICATION_FAILED;
    }

    /**
     * Prints the verdicts, holding one shard in memory at a time, and returns whether no promise is violated.
     *
     * @param onlyShard the shard to check; null for all
     * @param directory holds the final logs of stopped nodes; null to check the histories alone
     * @param maxLogCount how many honest members' logs to check, lowest member first
     */
    static boolean checkHistories(
            Path genesisFile,
            @Nullable Integer onlyShard,
            List<Path> historyFiles,
            @Nullable ClusterDirectory directory,
            int maxLogCount,
            long clockErrorMillis,
            PrintWriter output)
            throws IOException {
        ConfigurationChain chain = GenesisFile.read(genesisFile);
        Epoch genesis = Epoch.readGenesis(genesisFile);
        int[] shards = onlyShard == null
                ? IntStream.range(0, genesis.getShardCount()).toArray()
                : new int[] {FormatException.checkRange("--shard", onlyShard, 0, genesis.getShardCount() - 1)};
        boolean isClean = true;
        for (int shard : shards) {
            List<Event> history = new ArrayList<>();
            for (Path file : historyFiles) {
                history.addAll(readShardHistory(file, genesis, shard));
            }
            Set<Integer> liars = HistoryCheck.findFirstLies(history).keySet();
            List<Path> logDirectories = directory == null
                    ? List.of()
                    : IntStream.range(0, genesis.getMemberCount())
                            .filter(member -> !liars.contains(member))
                            .mapToObj(directory::getMember)
                            .filter(member -> Files.exists(member.getLogFile(shard)))
                            .map(member -> member.getDataDirectory(shard))
                            .limit(maxLogCount)
                            .toList();
            HistoryCheck check = new HistoryCheck(genesis, shard, history, logDirectories, clockErrorMillis);
            logDirectories.parallelStream().forEach(log -> auditLog(chain, log, check.getFindings()));
            output.printf(
                    "%nShard %d: %d logs. Terms (term:leader):%s%n%s",
                    shard, logDirectories.size(), formatTerms(check.getHeaders()), check.formatResult());
            output.flush();
            isClean &= check.getFindings().getViolatedPromises().isEmpty();
        }
        return isClean;
    }

    private static List<Event> readShardHistory(Path file, Epoch genesis, int shard) throws IOException {
        Event.Start expected = new Event.Start(Event.Start.VERSION, genesis.formatHash());
        return HistoryFile.readFile(file, event -> {
            if (event instanceof Event.Start && !event.equals(expected)) {
                throw new FormatException(file + " has " + event + "; expected " + expected);
            }
            return !(event instanceof Event.Call call) || call.shard() == shard;
        });
    }

    /** The product's audit also replays the elections, scores and anchors, which the checker skips. */
    private static void auditLog(ConfigurationChain chain, Path directory, Findings findings) {
        try {
            AuditOptions options = new AuditOptions(List.of(), false, Instant.MAX, false, false);
            Audit.run(chain, SegmentInventory.scan(List.of(directory)), options, _ -> {})
                    .findings()
                    .forEach(finding -> findings.addViolation(Promise.P4, directory + ": " + finding));
        } catch (IOException | VerificationException | FormatException e) {
            findings.addViolation(Promise.P4, directory + ": " + e);
        }
    }

    private static String formatTerms(List<Header> headers) {
        StringBuilder text = new StringBuilder();
        for (Header header : headers) {
            if (header.startsTerm()) {
                text.append(" %d:%d".formatted(header.getTerm(), header.getLeader()));
            }
            if (header.getHandover() != 0) {
                text.append("(%s)".formatted(List.of(Handover.values()).get(header.getHandover())));
            }
        }
        return text.toString();
    }
}

package org.balvane.auditlog.testkit.history;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.jspecify.annotations.Nullable;

/** Runs every checker on every shard, holding one shard in memory at a time. */
public final class HistoryCheck {
    private HistoryCheck() {}

    /**
     * Prints the timeline and the verdicts, and returns whether no promise is violated.
     *
     * @param onlyShard the shard to check; null for all
     * @param directory holds the final logs of stopped nodes; null to check the histories alone
     */
    public static boolean checkPromises(
            ConfigurationChain chain,
            @Nullable Integer onlyShard,
            List<Path> historyFiles,
            @Nullable ClusterDirectory directory,
            Duration clockError,
            PrintWriter output)
            throws IOException {
        boolean isClean = true;
        int shardCount = chain.getNewest().shardCount();
        int[] shards = onlyShard == null
                ? IntStream.range(0, shardCount).toArray()
                : new int[] {FormatException.checkRange("--shard", onlyShard, 0, shardCount - 1)};
        for (int shard : shards) {
            ShardRecord record = ShardRecord.read(chain, shard, historyFiles, directory, clockError.toNanos() / 1000);
            History history = record.history();
            output.printf(
                    "%nShard %d: %d saved appends, %d others, %d answered reads, %d logs%n",
                    shard,
                    history.saved.size(),
                    history.unconfirmed.size(),
                    history.reads.size(),
                    record.logs().size());
            Timeline.print(record, output);
            for (Promise promise : Promise.values()) {
                Verdict verdict = promise.check(record);
                isClean &= !verdict.hasViolations();
                output.printf("%s %s: %s%n", promise, promise.getTitle(), verdict);
            }
            output.flush();
        }
        return isClean;
    }
}

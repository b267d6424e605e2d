package org.balvane.auditlog.testkit.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the checkers know about one shard.
 *
 * @param logs the final logs of the honest nodes that are available
 * @param reference null if none of {@code logs} verifies
 * @param clockErrorUs how far the clocks of two recorders may differ
 */
record ShardRecord(
        ConfigurationChain chain,
        int shard,
        History history,
        List<NodeLog> logs,
        @Nullable ReferenceLog reference,
        long clockErrorUs) {
    /** Reads the logs of the nodes in {@code directory} that have ever run there, if it is given. */
    static ShardRecord read(
            ConfigurationChain chain,
            int shard,
            List<Path> historyFiles,
            @Nullable ClusterDirectory directory,
            long clockErrorUs)
            throws IOException {
        History history = History.read(historyFiles, chain, shard);
        List<NodeLog> logs = directory == null
                ? List.of()
                : IntStream.range(0, chain.getNewest().getMemberCount())
                        .parallel()
                        .filter(member -> !history.liars.contains(member)
                                && Files.exists(directory.getMember(member).getLogFile(shard)))
                        .mapToObj(member ->
                                NodeLog.read(member, directory.getMember(member).getDataDirectory(shard), chain))
                        .toList();
        Optional<NodeLog> longest =
                logs.stream().filter(log -> log.problems().isEmpty()).max(Comparator.comparingLong(NodeLog::getHeight));
        return new ShardRecord(
                chain,
                shard,
                history,
                logs,
                longest.isPresent() ? ReferenceLog.read(longest.get()) : null,
                clockErrorUs);
    }

    /** Returns two thirds plus one. It does not ask the product, whose quorum is under test. */
    int computeQuorum() {
        return chain.getNewest().getMemberCount() * 2 / 3 + 1;
    }
}

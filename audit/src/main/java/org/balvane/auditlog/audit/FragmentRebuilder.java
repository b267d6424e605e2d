package org.balvane.auditlog.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.custody.LogPeriod;
import org.balvane.auditlog.custody.SegmentRebuilder;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.jspecify.annotations.Nullable;

/** Rebuilds the segments of one audit below a directory, and keeps the result of each shard. Not thread-safe. */
public final class FragmentRebuilder implements Audit.Rebuilder {
    private final ConfigurationChain chain;
    private final LogPeriod period;
    private final Path outputDirectory;
    private final Map<Integer, SegmentRebuilder.Replay> replays = new HashMap<>();
    private final Map<Integer, String> problems = new HashMap<>();

    public FragmentRebuilder(ConfigurationChain chain, LogPeriod period, Path outputDirectory) {
        this.chain = chain;
        this.period = period;
        this.outputDirectory = outputDirectory;
    }

    @Override
    public List<SegmentFile> rebuildSegments(List<Path> directories) throws IOException {
        problems.putAll(SegmentRebuilder.rebuildSegments(chain, directories, period, outputDirectory, replays));
        return SegmentFiles.list(outputDirectory);
    }

    @Override
    public SegmentRebuilder.@Nullable Replay findReplay(int shard) {
        return replays.get(shard);
    }

    /** Returns, by shard, why the later ranges could not be rebuilt. */
    public Map<Integer, String> getProblems() {
        return problems;
    }
}

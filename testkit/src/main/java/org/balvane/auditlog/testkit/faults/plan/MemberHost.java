package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.checker.verdict.MemberCheck;
import org.balvane.auditlog.checker.verdict.MemberReport;
import org.balvane.auditlog.history.HistoryFile;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.testkit.faults.network.VirtualNetwork;

/**
 * Where one member runs.
 *
 * @param outputDirectory receives the history and the processes' logs; a power loss must not affect it
 * @param isVirtual whether the host is a network namespace of this machine, with a disk image per node
 */
public record MemberHost(int member, RunDirectory run, Path outputDirectory, boolean isVirtual) {
    public Path getHistoryDirectory() {
        return outputDirectory.resolve("history");
    }

    /** Returns, for each shard, the existing directories that hold the member's segments. */
    public List<List<Path>> findLogDirectories() {
        return IntStream.range(0, run.readSettings().shardCount())
                .mapToObj(shard -> Stream.of(
                                getDataDirectory(shard), getArchiveDirectory().resolve("shards/" + shard))
                        .filter(Files::exists)
                        .toList())
                .toList();
    }

    /** Runs the first stage of the check. The member's nodes must have stopped. */
    public MemberReport checkMember() throws IOException {
        return checkAgainst(this);
    }

    /** Like {@link #checkMember}, with the logs of {@code logHost}. A member that has left lacks the end of the log. */
    MemberReport checkAgainst(MemberHost logHost) throws IOException {
        MemberReport report = MemberCheck.checkMember(
                Epoch.readGenesis(run.getGenesisFile()),
                member,
                HistoryFile.readDirectory(getHistoryDirectory()),
                logHost.findLogDirectories());
        report.writeFile(outputDirectory.resolve("report.json.gz"));
        return report;
    }

    List<String> getCommandPrefix() {
        return isVirtual ? VirtualNetwork.getCommandPrefix(member) : List.of();
    }

    Path getMemberDirectory() {
        return run.getMemberDirectory(member);
    }

    Path getDataDirectory(int shard) {
        return new MemberDirectory(getMemberDirectory()).getDataDirectory(shard);
    }

    Path getArchiveDirectory() {
        return outputDirectory.resolve("archive");
    }
}

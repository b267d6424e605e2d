package org.balvane.auditlog.checker.verdict;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.balvane.auditlog.history.Event;
import tools.jackson.databind.json.JsonMapper;

/** The result of checking one member's history against its own logs. It is small enough to collect from many hosts. */
public record MemberReport(
        int member,
        int memberCount,
        Findings findings,
        List<Event.Fault> faults,
        List<Event.Equivocation> equivocations,
        Set<Integer> expectedBans,
        List<Shard> shards) {
    /** The {@code member} of a report on external clients: those of any members, which reach every node whatever the faults. */
    static final int EXTERNAL = -1;

    /**
     * The member's final log of one shard, and its operations there.
     *
     * @param headerHashes a sample by height; each hash covers all blocks below it
     * @param convictedMembers those against whom the log holds valid evidence
     * @param bannedMembers those whom any header lists as banned
     */
    public record Shard(
            int shard,
            long treeSize,
            List<EpochSummary> epochs,
            long termCount,
            Map<Long, String> headerHashes,
            Set<Integer> convictedMembers,
            Set<Integer> bannedMembers,
            List<Operation> operations) {}

    /** One epoch of a log, which starts at the tree size {@code firstIndex}. */
    public record EpochSummary(List<Integer> voters, long firstIndex) {}

    public static MemberReport readFile(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return JsonMapper.shared().readValue(input, MemberReport.class);
        }
    }

    public void writeFile(Path file) throws IOException {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            JsonMapper.shared().writeValue(output, this);
        }
    }
}

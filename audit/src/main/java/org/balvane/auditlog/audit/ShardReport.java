package org.balvane.auditlog.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard as of its newest verified checkpoint.
 *
 * @param firstIndex the first entry that a verified segment holds
 * @param codedTailSize the entries after {@code size} whose signed headers a coded range holds, and no segment
 * @param root the tree root in base64, as in a checkpoint
 * @param checkpointHash the SHA-256 of the encoded checkpoint at {@code height}, in hex
 * @param sinceHash in an audit of a period, the {@code checkpointHash} that an audit of the previous period must have
 * @param complete whether every block from genesis verified and nothing contradicts them; then each producer's
 *     sequence numbers from 0 to its {@code entryCount} are present once and in order
 * @param expiry what a member's signed record says about the missing start of the log, or null
 * @param anchoredSize the entries that an anchor in another shard confirms
 * @param matchedCheckpointCount the checkpoints of receipts and anchors that equal this log's
 * @param gaps the gap entries, in which gateways state that records of their sources may be missing or repeated
 * @param members the standings that the replay recomputed
 */
public record ShardReport(
        int shard,
        long firstIndex,
        long size,
        long codedTailSize,
        String root,
        long height,
        int epoch,
        long timeMillis,
        String checkpointHash,
        @Nullable String sinceHash,
        boolean complete,
        @Nullable String expiry,
        long segmentCount,
        long anchoredSize,
        long matchedCheckpointCount,
        List<String> gaps,
        List<Activation> activations,
        List<Term> terms,
        List<EligibilityChange> eligibilityChanges,
        List<MemberStanding> members,
        List<Producer> producers) {
    /** The first position at which the keys of {@code epoch} count. */
    public record Activation(int epoch, long firstHeight, long firstIndex, long timeMillis) {}

    /** A committed term; {@code cause} is GENESIS, SUSPICION or the handover flag that ended the term before. */
    public record Term(
            long term,
            int epoch,
            int leader,
            String leaderName,
            long firstHeight,
            long firstIndex,
            long timeMillis,
            String cause) {}

    public record EligibilityChange(long height, long timeMillis, List<Integer> ineligible, List<Integer> banned) {}

    public record MemberStanding(
            int member, String name, int score, boolean eligible, boolean banned, int strikes, String reason) {}

    public record Producer(String producer, long entryCount) {}
}

package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.LockReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Candidacy;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.jspecify.annotations.Nullable;

/**
 * The rules from which P2 and P3 follow, checked on the messages of honest nodes across restarts. A broken rule shows
 * here long before a run happens to turn it into a fork.
 */
final class VoteRuleChecker extends Checker {
    private static final int REMEMBERED_VOTE_COUNT = 1024;

    /** What one member has sent. */
    private static final class Votes {
        final NavigableMap<BlockId, Hash> preparedHashes = new TreeMap<>(BlockId.ORDER);

        @Nullable
        Ballot ballot;

        @Nullable
        BlockId highestCommit;
    }

    private final List<Votes> votesByMember;
    private final NavigableMap<Long, Hash> signedHashesByHeight = new TreeMap<>();

    VoteRuleChecker(SimulatedShard shard) {
        super(shard, Property.VOTE_RULES);
        votesByMember = Stream.generate(Votes::new).limit(settings.memberCount).toList();
    }

    @Override
    public void onSend(SimulatedNode node, Message message) {
        if (!node.isHonest()) {
            return;
        }
        if (message instanceof CheckpointVote vote) {
            Checkpoint checkpoint = vote.checkpoint();
            require(
                    recordUnique(signedHashesByHeight, checkpoint.height(), checkpoint.headerHash()),
                    () -> node + " signs a checkpoint at height " + checkpoint.height()
                            + " that conflicts with an honest signature");
        } else if (!shard.hasReplacedDisk(node.getMember())) {
            check(node, votesByMember.get(node.getMember()), message);
        }
    }

    private void check(SimulatedNode node, Votes votes, Message message) {
        switch (message) {
            case Prepare(BlockId block, Signature _) -> checkPrepare(node, votes, block);
            case EarlyPrepare(BlockId block, Signature _) -> checkPrepare(node, votes, block);
            case CommitVote vote -> {
                BlockId block = vote.block();
                checkTerm(node, votes, block);
                if (votes.highestCommit == null || block.isAfter(votes.highestCommit)) {
                    votes.highestCommit = block;
                }
            }
            case Ballot ballot
            when !ballot.equals(votes.ballot) -> {
                Candidacy previous = votes.ballot == null ? null : votes.ballot.candidacy();
                Candidacy next = ballot.candidacy();
                require(
                        previous == null
                                || next.epoch() > previous.epoch()
                                || (next.epoch() == previous.epoch() && next.term() > previous.term()),
                        () -> node + " votes for " + next + " after " + previous);
                votes.ballot = ballot;
                if (votes.highestCommit != null && votes.highestCommit.epoch() == next.epoch()) {
                    checkLock(node, votes, ballot.vote().lock());
                }
            }
            case LockReply reply -> checkLock(node, votes, reply.lock());
            default -> {}
        }
    }

    private void checkPrepare(SimulatedNode node, Votes votes, BlockId block) {
        checkTerm(node, votes, block);
        require(
                recordUnique(votes.preparedHashes, block, block.hash()),
                () -> node + " prepares a second block in the slot of " + block);
    }

    private void checkTerm(SimulatedNode node, Votes votes, BlockId block) {
        Candidacy candidacy = votes.ballot == null ? null : votes.ballot.candidacy();
        require(
                candidacy == null
                        || block.epoch() > candidacy.epoch()
                        || (block.epoch() == candidacy.epoch() && block.term() >= candidacy.term()),
                () -> node + " votes for " + block + " after its term vote for " + candidacy);
    }

    /** The lock of a carrier block, which never enters the log, lapses with its epoch. */
    private void checkLock(SimulatedNode node, Votes votes, @Nullable BlockId lock) {
        BlockId commit = votes.highestCommit;
        require(
                commit == null
                        || node.getReplica().getStatus().epoch() > commit.epoch()
                        || (lock != null && !commit.isAfter(lock)),
                () -> node + " states lock " + lock + " after its commit vote for " + commit);
    }

    private static <K> boolean recordUnique(NavigableMap<K, Hash> hashes, K key, Hash hash) {
        Hash previous = hashes.putIfAbsent(key, hash);
        if (hashes.size() > REMEMBERED_VOTE_COUNT) {
            hashes.pollFirstEntry();
        }
        return previous == null || previous.equals(hash);
    }
}

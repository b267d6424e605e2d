package org.balvane.auditlog.consensus;

import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSet;

/** Pulls the headers and payloads that dissemination did not deliver, lowest first and from several peers at once. */
final class BlockFetcher {
    private static final long HEADER_DELAY_MILLIS = 60;
    private static final long REQUIRED_DELAY_MILLIS = 40;
    private static final long UNREQUIRED_DELAY_MILLIS = 300;
    private static final long REQUEST_TIMEOUT_MILLIS = 250;
    private static final long MIN_BYTES_PER_MILLISECOND = 2000;

    /** A whole payload travels over a TCP connection that was idle, and under loss its window opens slowly. */
    private static final long SLOW_START_BYTES_PER_MILLISECOND = 600;

    private static final long MAX_SLOW_START_MILLIS = 500;

    /**
     * Each missing block below it extends a request's timeout by this much. Its reply shares the link with theirs and is
     * not needed before them, so a repeated request would only add traffic.
     */
    private static final long QUEUED_MILLIS_PER_BLOCK = 25;

    private static final int MAX_OUTSTANDING_COUNT = 64;

    /** The time for a range to supply a nearer checkpoint, before payloads beyond the {@link Lookahead} are fetched. */
    private static final long RANGE_WAIT_MILLIS = 500;

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final HealthClock health;
    private final PipelineMetrics metrics;
    private final CertifiedHead head;
    private final CatchUpPacer pacer;
    private final HedgePolicy hedgePolicy;
    private final PayloadWindow window;
    private final Alarm alarm;

    BlockFetcher(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            HealthClock health,
            PipelineMetrics metrics,
            CertifiedHead head,
            CatchUpPacer pacer) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.metrics = metrics;
        this.health = health;
        this.head = head;
        this.pacer = pacer;
        this.window = new PayloadWindow(context);
        this.hedgePolicy = new HedgePolicy(context, tree, health, window);
        this.alarm = new Alarm(context);
    }

    void advance() {
        Election election = votes.getElection();
        if (election != null && election.highestLock() != null) {
            requestFromLockHolder(election.highestLock().block(), votes.getLeader());
        }
        long now = context.getTimeMillis();
        long precedingBytes = 0;
        boolean passedCheckpoint = false;
        int outstandingCount = 0;
        long outstandingBytes = 0;
        for (PendingBlock block : tree.getBlocks()) {
            precedingBytes += block.getPayloadLength();
            boolean isMissing = block.block == null
                    && !block.busy
                    && isNeeded(block)
                    && isInReach(block, precedingBytes, passedCheckpoint);
            passedCheckpoint |= block.checkpointSignatures != null;
            if (!isMissing) {
                continue;
            }
            if (++outstandingCount > MAX_OUTSTANDING_COUNT) {
                return;
            }
            long dueMillis = Math.max(getRetryMillis(block, outstandingCount - 1), getFirstDueMillis(block));
            if (dueMillis > now) {
                if (isRequired(block) && dueMillis < now + HealthClock.TICK_MILLIS) {
                    alarm.setNoLaterThan(dueMillis);
                }
            } else if (!needsWholePayload(block)
                    || (pacer.hasCapacity(block.getPayloadLength()) && window.hasRoom(outstandingBytes))) {
                request(block, now);
            }
            if (head.isStalled() && pacer.hasCapacity(block.getPayloadLength()) && hedgePolicy.tryHedge(block)) {
                hedge(block);
            }
            outstandingBytes += block.pulledMillis == Peers.NEVER ? 0 : block.getPayloadLength();
        }
    }

    /**
     * Asks {@code holder} at once for the blocks of its lock that may have only early votes. One honest node may be alone
     * in holding them, and f liars can claim to, so asking one peer after another would outlast the term.
     */
    void requestFromLockHolder(BlockId lock, int holder) {
        PendingBlock block = tree.find(BlockKey.of(lock));
        for (int depth = 0; depth < PrepareVoter.MAX_EARLY_DEPTH_BLOCKS && block != null && !block.committed; depth++) {
            if (block.block == null
                    && !block.busy
                    && !block.askedLockHolders.contains(holder)
                    && block.askedLockHolders.size() <= context.getCommittee().getFaultLimit()) {
                block.askedLockHolders = block.askedLockHolders.with(holder);
                context.send(holder, new PayloadRequest(block.getHeight(), block.key.hash(), MemberSet.EMPTY));
            }
            block = block.parent;
        }
    }

    /** Measures the reply against the request that it answers: an earlier one that was lost says nothing about delay. */
    void onPayloadReply(int sender, BlockHeader header) {
        PendingBlock block = tree.find(new BlockKey(header.height(), header.computeHash()));
        if (block == null || block.block != null || !block.rotation.hasAsked(sender)) {
            return;
        }
        if (block.pulledMillis != Peers.NEVER) {
            window.recordPayload(block.getPayloadLength());
            if (sender == block.source || sender == block.firstPulledPeer) {
                window.recordReplyTime(sender == block.source ? block.requestedMillis : block.pulledMillis);
            }
            block.pulledMillis = Peers.NEVER;
        }
    }

    /** A lying leader may have answered slowly, to delay the pulls that the next term needs. */
    void onTermChange() {
        window.expireSamples();
    }

    /** Asks another peer at once, instead of waiting for a timeout that may have grown to seconds. */
    void onHistoryMissing(int sender, long height) {
        for (PendingBlock block : tree.getBlocks()) {
            if (block.getHeight() == height
                    && block.rotation.hasAsked(sender)
                    && !block.lackingPeers.contains(sender)) {
                block.lackingPeers = block.lackingPeers.with(sender);
                if (block.source == sender) {
                    block.retryMillis = Peers.NEVER;
                }
            }
        }
    }

    private boolean isInReach(PendingBlock block, long precedingBytes, boolean passedCheckpoint) {
        if (block.header == null) {
            return block.getHeight() <= tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH;
        }
        // The root cannot move without the blocks up to the next checkpoint, however far that is.
        return block.proposed
                || Lookahead.covers(context, tree, block, precedingBytes)
                || (!passedCheckpoint
                        && precedingBytes <= 2 * CatchUp.MAX_RANGE_BYTES
                        && (block.ranged || context.getTimeMillis() - block.firstSeenMillis >= RANGE_WAIT_MILLIS));
    }

    private boolean isRequired(PendingBlock block) {
        return block.isRequired(votes.getTerm());
    }

    private boolean isNeeded(PendingBlock block) {
        return isRequired(block)
                || (block.header == null
                        ? block.attemptCount < 8
                        : block.isInTerm(context.getEpoch(), votes.getTerm()));
    }

    /**
     * Pulled chunks have no path, so after two failures only a whole block is worth asking for. An endorsed block of which
     * no chunk has arrived is part of a backlog, and only whole payloads are paced.
     */
    private static boolean needsWholePayload(PendingBlock block) {
        return block.header != null
                && (block.chunks == null
                        || block.attemptCount >= 2
                        || (block.endorsed
                                && block.chunks.getMissingCount()
                                        == block.header.payload().dataChunkCount()));
    }

    private static long getRequestedBytes(PendingBlock block) {
        return block.chunks == null || needsWholePayload(block)
                ? block.getPayloadLength()
                : (long) block.getPayloadLength()
                        * block.chunks.getMissingCount()
                        / block.getHeader().payload().dataChunkCount();
    }

    private long getRetryMillis(PendingBlock block, int precedingCount) {
        if (block.source < 0 || block.retryMillis == Peers.NEVER) {
            return block.retryMillis;
        }
        long retryMillis = block.retryMillis + precedingCount * QUEUED_MILLIS_PER_BLOCK + health.getLoopDelayMillis();
        // The window's timeout may stem from a delay that has ended, and repeating one request cannot cause a storm.
        return block.pulledMillis == Peers.NEVER || (precedingCount == 0 && head.isStalled())
                ? retryMillis
                : Math.max(retryMillis, block.pulledMillis + window.getTimeoutMillis());
    }

    /** Chunks that are merely late are worth waiting for, the more so the more congested the shard is. */
    private long getFirstDueMillis(PendingBlock block) {
        long congestionMillis = metrics.getBlockMillis() / 4;
        if (block.header == null) {
            return block.firstSeenMillis + (isRequired(block) ? 0 : HEADER_DELAY_MILLIS) + congestionMillis;
        }
        if (block.chunks == null && (isRequired(block) || block.header.payload().dataChunkCount() == 0)) {
            return Peers.NEVER;
        }
        long unrequiredDueMillis = block.firstSeenMillis + UNREQUIRED_DELAY_MILLIS + 4 * congestionMillis;
        // Early votes can certify a block before anyone has decoded it, and every follower would then ask the leader.
        boolean isWidelyHeld = block.holders.size() > context.getCommittee().getFaultLimit();
        long dueMillis = isRequired(block) && isWidelyHeld
                ? Math.min(unrequiredDueMillis, block.requiredMillis + REQUIRED_DELAY_MILLIS + congestionMillis)
                : unrequiredDueMillis;
        return dueMillis + health.getLoopDelayMillis();
    }

    /** Asks one more peer, and leaves the regular request and its timeout as they are. */
    private void hedge(PendingBlock block) {
        int leader = block.header == null ? votes.getLeader() : block.header.leader();
        MemberSet holders = leader < 0 ? getHolders(block) : getHolders(block).with(leader);
        MemberSet candidates = holders.subtract(block.lackingPeers).intersect(context.peers.getUsable());
        if (!candidates.isEmpty()) {
            pacer.recordRequest(block.getPayloadLength());
            send(block, block.rotation.chooseSource(context.peers, candidates), MemberSet.EMPTY);
        }
    }

    private MemberSet getHolders(PendingBlock block) {
        return block.holders.union(
                context.peers.select(peer -> isRequired(block) && peer.committedHeight >= block.getHeight()));
    }

    private void send(PendingBlock block, int peer, MemberSet chunkIndexes) {
        block.rotation.recordRequest(peer);
        context.send(
                peer,
                block.header == null
                        ? new HeaderRequest(block.getHeight(), block.key.hash(), tree.getRootHeight())
                        : new PayloadRequest(block.getHeight(), block.key.hash(), chunkIndexes));
    }

    private boolean tryRequestPayload(PendingBlock block) {
        if (!context.peers.tryRequestBulk(block.source, block.getPayloadLength())) {
            return false;
        }
        pacer.recordRequest(block.getPayloadLength());
        return true;
    }

    private void request(PendingBlock block, long now) {
        boolean isWholePayload = needsWholePayload(block);
        if (block.source >= 0) {
            context.peers.avoid(block.source);
        }
        MemberSet holders = getHolders(block).subtract(block.lackingPeers);
        // Liars can claim to hold a block and not answer, so after one timeout an uncommitted one is pulled from its
        // leader.
        boolean asksLeader = holders.isEmpty() || (block.proposed && !block.committed && block.attemptCount == 1);
        block.source = block.rotation.chooseSource(
                context.peers, asksLeader && block.header != null ? MemberSet.of(block.header.leader()) : holders);
        if (block.source >= 0 && isWholePayload && !tryRequestPayload(block)) {
            block.source = -1;
            return;
        }
        block.retryMillis = now
                + (REQUEST_TIMEOUT_MILLIS << Math.min(block.attemptCount / 4, 3))
                + getRequestedBytes(block) / MIN_BYTES_PER_MILLISECOND
                + (isWholePayload
                        ? Math.min(block.getPayloadLength() / SLOW_START_BYTES_PER_MILLISECOND, MAX_SLOW_START_MILLIS)
                        : 0);
        if (block.source < 0) {
            return;
        }
        send(
                block,
                block.source,
                block.chunks == null || isWholePayload ? MemberSet.EMPTY : block.chunks.selectMissingIndexes());
        block.requestedMillis = now;
        if (isWholePayload && block.pulledMillis == Peers.NEVER) {
            block.pulledMillis = now;
            block.firstPulledPeer = block.source;
        }
        block.attemptCount++;
    }
}

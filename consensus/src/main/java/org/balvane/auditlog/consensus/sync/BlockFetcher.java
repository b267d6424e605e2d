package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.congestion.BlockWindow;
import org.balvane.auditlog.consensus.dissemination.Dissemination;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.PrepareVoter;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSet;

/** Pulls the headers and payloads that dissemination did not deliver, lowest first and from several peers at once. */
public final class BlockFetcher implements BlockTree.Observer {
    private static final long HEADER_DELAY_MILLIS = 60;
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
    private final Dissemination dissemination;
    private final Peers peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final HealthClock health;
    private final BlockWindow metrics;
    private final CertifiedHead head;
    private final CatchUpPacer pacer;
    private final HedgePolicy hedgePolicy;
    private final PayloadWindow window;
    private final Alarm alarm;
    private final BlockTable<FetchState> fetches;

    public BlockFetcher(
            Context context,
            Dissemination dissemination,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            HealthClock health,
            BlockWindow metrics,
            CertifiedHead head,
            CatchUpPacer pacer) {
        this.context = context;
        this.dissemination = dissemination;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.metrics = metrics;
        this.health = health;
        this.head = head;
        this.pacer = pacer;
        this.window = new PayloadWindow(context);
        this.fetches = tree.createTable(FetchState::new);
        this.hedgePolicy = new HedgePolicy(context, fetches, tree, window);
        this.alarm = new Alarm(context);
    }

    public void advance() {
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
            boolean isMissing = block.findBlock() == null
                    && !block.isBusy()
                    && !dissemination.isReceiving(block)
                    && isNeeded(block)
                    && isInReach(block, precedingBytes, passedCheckpoint);
            passedCheckpoint |= block.findCheckpointSignatures() != null;
            if (!isMissing) {
                continue;
            }
            if (++outstandingCount > MAX_OUTSTANDING_COUNT) {
                return;
            }
            long dueMillis = Math.max(getRetryMillis(block, outstandingCount - 1), getFirstDueMillis(block));
            if (dueMillis > now) {
                if (isRequired(block) && dueMillis < now + Context.TICK_MILLIS) {
                    alarm.setNoLaterThan(dueMillis);
                }
            } else if (!needsWholePayload(block)
                    || (pacer.hasCapacity(block.getPayloadLength()) && window.hasRoom(outstandingBytes))) {
                request(block, now);
            }
            if (health.isStalled(head) && pacer.hasCapacity(block.getPayloadLength()) && hedgePolicy.tryHedge(block)) {
                hedge(block);
            }
            outstandingBytes += fetches.get(block).pulledMillis == Context.NEVER ? 0 : block.getPayloadLength();
        }
    }

    /**
     * Asks {@code holder} at once for the blocks of its lock that may have only early votes. One honest node may be alone
     * in holding them, and f liars can claim to, so asking one peer after another would outlast the term.
     */
    public void requestFromLockHolder(BlockId lock, int holder) {
        PendingBlock block = tree.find(BlockKey.of(lock));
        for (int depth = 0;
                depth < PrepareVoter.MAX_EARLY_DEPTH_BLOCKS && block != null && !block.isCommitted();
                depth++) {
            if (block.findBlock() == null
                    && !block.isBusy()
                    && !fetches.get(block).askedLockHolders.contains(holder)
                    && fetches.get(block).askedLockHolders.size()
                            <= context.getCommittee().getFaultLimit()) {
                fetches.get(block).askedLockHolders =
                        fetches.get(block).askedLockHolders.with(holder);
                context.send(
                        holder,
                        new PayloadRequest(block.getHeight(), block.getKey().hash()));
            }
            block = block.findParent();
        }
    }

    /** Measures the reply against the request that it answers: an earlier one that was lost says nothing about delay. */
    public void onPayloadReply(int sender, BlockHeader header) {
        PendingBlock block = tree.find(new BlockKey(header.height(), header.computeHash()));
        if (block == null
                || block.findBlock() != null
                || !fetches.get(block).rotation.hasAsked(sender)) {
            return;
        }
        if (fetches.get(block).pulledMillis != Context.NEVER) {
            window.recordPayload(block.getPayloadLength());
            if (sender == fetches.get(block).source || sender == fetches.get(block).firstPulledPeer) {
                window.recordReplyTime(
                        sender == fetches.get(block).source
                                ? fetches.get(block).requestedMillis
                                : fetches.get(block).pulledMillis);
            }
            fetches.get(block).pulledMillis = Context.NEVER;
        }
    }

    /** A lying leader may have answered slowly, to delay the pulls that the next term needs. */
    public void onTermChange() {
        window.expireSamples();
    }

    /** Asks another peer at once, instead of waiting for a timeout that may have grown to seconds. */
    public void onHistoryMissing(int sender, long height) {
        for (PendingBlock block : tree.getBlocks()) {
            if (block.getHeight() == height
                    && fetches.get(block).rotation.hasAsked(sender)
                    && !fetches.get(block).lackingPeers.contains(sender)) {
                fetches.get(block).lackingPeers =
                        fetches.get(block).lackingPeers.with(sender);
                if (fetches.get(block).source == sender) {
                    fetches.get(block).retryMillis = Context.NEVER;
                }
            }
        }
    }

    @Override
    public void onHeader(PendingBlock block) {
        fetches.get(block).resetFetch();
    }

    @Override
    public void onPayload(PendingBlock block) {
        fetches.get(block).resetFetch();
    }

    @Override
    public void onRequired(PendingBlock block) {
        fetches.get(block).askedLockHolders = MemberSet.EMPTY;
    }

    MemberSet getLackingPeers(PendingBlock block) {
        return fetches.get(block).lackingPeers;
    }

    private boolean isInReach(PendingBlock block, long precedingBytes, boolean passedCheckpoint) {
        if (block.findHeader() == null) {
            return block.getHeight() <= tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH;
        }
        // The root cannot move without the blocks up to the next checkpoint, however far that is.
        return block.isProposed()
                || Lookahead.covers(context, tree, block, precedingBytes)
                || (!passedCheckpoint
                        && precedingBytes <= 2 * CatchUp.MAX_RANGE_BYTES
                        && (block.isRanged()
                                || context.getTimeMillis() - block.getFirstSeenMillis() >= RANGE_WAIT_MILLIS));
    }

    private boolean isRequired(PendingBlock block) {
        return block.isRequired(votes.getTerm());
    }

    private boolean isNeeded(PendingBlock block) {
        return isRequired(block)
                || (block.findHeader() == null
                        ? fetches.get(block).attemptCount < 8
                        : block.isInTerm(context.getEpoch(), votes.getTerm()));
    }

    private static boolean needsWholePayload(PendingBlock block) {
        return block.findHeader() != null;
    }

    private long getRetryMillis(PendingBlock block, int precedingCount) {
        if (fetches.get(block).source < 0 || fetches.get(block).retryMillis == Context.NEVER) {
            return fetches.get(block).retryMillis;
        }
        long retryMillis = fetches.get(block).retryMillis + precedingCount * QUEUED_MILLIS_PER_BLOCK;
        // The window's timeout may stem from a delay that has ended, and repeating one request cannot cause a storm.
        return fetches.get(block).pulledMillis == Context.NEVER || (precedingCount == 0 && health.isStalled(head))
                ? retryMillis
                : Math.max(retryMillis, fetches.get(block).pulledMillis + window.getTimeoutMillis());
    }

    private long getFirstDueMillis(PendingBlock block) {
        return block.findHeader() != null
                ? Context.NEVER
                : block.getFirstSeenMillis()
                        + (isRequired(block) ? 0 : HEADER_DELAY_MILLIS)
                        + metrics.getBlockMillis() / 4;
    }

    /** Asks one more peer, and leaves the regular request and its timeout as they are. */
    private void hedge(PendingBlock block) {
        int leader = block.findHeader() == null
                ? votes.getLeader()
                : block.findHeader().leader();
        MemberSet holders = leader < 0 ? getHolders(block) : getHolders(block).with(leader);
        MemberSet candidates = holders.subtract(fetches.get(block).lackingPeers).intersect(peers.getUsable());
        if (!candidates.isEmpty()) {
            pacer.recordRequest(block.getPayloadLength());
            send(block, fetches.get(block).rotation.chooseSource(peers, candidates));
        }
    }

    private MemberSet getHolders(PendingBlock block) {
        return block.getHolders()
                .union(peers.select(peer -> isRequired(block) && peer.committedHeight >= block.getHeight()));
    }

    private void send(PendingBlock block, int peer) {
        fetches.get(block).rotation.recordRequest(peer);
        context.send(
                peer,
                block.findHeader() == null
                        ? new HeaderRequest(block.getHeight(), block.getKey().hash(), tree.getRootHeight())
                        : new PayloadRequest(block.getHeight(), block.getKey().hash()));
    }

    private boolean tryRequestPayload(PendingBlock block) {
        if (!peers.tryRequestBulk(fetches.get(block).source, block.getPayloadLength())) {
            return false;
        }
        pacer.recordRequest(block.getPayloadLength());
        return true;
    }

    private void request(PendingBlock block, long now) {
        boolean isWholePayload = needsWholePayload(block);
        if (fetches.get(block).source >= 0) {
            peers.avoid(fetches.get(block).source);
        }
        MemberSet holders = getHolders(block).subtract(fetches.get(block).lackingPeers);
        // Liars can claim to hold a block and not answer, so after one timeout an uncommitted one is pulled from its
        // leader.
        boolean asksLeader = holders.isEmpty()
                || (block.isProposed() && !block.isCommitted() && fetches.get(block).attemptCount == 1);
        fetches.get(block).source = fetches.get(block)
                .rotation
                .chooseSource(
                        peers,
                        asksLeader && block.findHeader() != null
                                ? MemberSet.of(block.findHeader().leader())
                                : holders);
        if (fetches.get(block).source >= 0 && isWholePayload && !tryRequestPayload(block)) {
            fetches.get(block).source = -1;
            return;
        }
        fetches.get(block).retryMillis = now
                + (REQUEST_TIMEOUT_MILLIS << Math.min(fetches.get(block).attemptCount / 4, 3))
                + block.getPayloadLength() / MIN_BYTES_PER_MILLISECOND
                + (isWholePayload
                        ? Math.min(block.getPayloadLength() / SLOW_START_BYTES_PER_MILLISECOND, MAX_SLOW_START_MILLIS)
                        : 0);
        if (fetches.get(block).source < 0) {
            return;
        }
        send(block, fetches.get(block).source);
        fetches.get(block).requestedMillis = now;
        if (isWholePayload && fetches.get(block).pulledMillis == Context.NEVER) {
            fetches.get(block).pulledMillis = now;
            fetches.get(block).firstPulledPeer = fetches.get(block).source;
        }
        fetches.get(block).attemptCount++;
    }
}

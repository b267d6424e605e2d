package org.balvane.auditlog.consensus.safety;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.HeaderOffer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.ComparisonQueue.Cause;
import org.balvane.auditlog.consensus.safety.OfferScheduler.Candidate;
import org.balvane.auditlog.consensus.safety.TermIndex.Outcome;
import org.balvane.auditlog.consensus.safety.TermIndex.Verdict;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.HeaderIndex;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * Brings conflicting headers together however far apart they arrived. Every header is compared with the log: at once
 * if the {@link TermIndex} decides, and otherwise from the {@link ComparisonQueue}. One that the log has passed without
 * a conflict is retained and offered to all peers, which may hold the other half (journal/late-evidence.md).
 */
public final class EquivocationDetector {
    /** This bounds the traffic that any number of headers can cause. */
    static final long OFFER_INTERVAL_MILLIS = 500;

    /** Reads and writes are each outstanding for one part in this many of the time. */
    private static final int DISK_TIME_DIVISOR = 10;

    private final Context context;
    private final BlockTree tree;
    private final Convictions convictions;
    private final ProposedHeaders proposed = new ProposedHeaders();
    private final OfferScheduler offers = new OfferScheduler();
    private final ComparisonQueue queue;
    private final UnverifiedHeaders unverified;
    private final TermIndex terms;
    private final HeaderWriter writer;
    private long nextSequence;
    private long nextOfferMillis = Context.NEVER;

    /** Whether a read, or the pause after it, is in progress. */
    private boolean isReading;

    /** {@code getRepairMillis} yields the time in which a lost message is normally replaced. */
    public EquivocationDetector(
            Context context, BlockTree tree, Convictions convictions, LongSupplier getRepairMillis) {
        this.context = context;
        this.tree = tree;
        this.convictions = convictions;
        IntSupplier capacity = () -> context.getVoterCount() * BlockTree.MAX_PROPOSAL_DEPTH;
        queue = new ComparisonQueue(capacity);
        unverified = new UnverifiedHeaders(capacity);
        terms = new TermIndex(capacity.getAsInt());
        writer = new HeaderWriter(context, tree, this::streamHeaders, unverified, getRepairMillis);
        terms.add(tree.getRoot().getHeader(), null);
    }

    /** {@code earlyHeaders} are those of the stored {@link VoteState}. */
    public void loadHeaders(RetainedHeaders stored, List<SignedHeader> earlyHeaders) {
        writer.setWritten(stored);
        Stream.concat(stored.proposed().stream(), earlyHeaders.stream())
                .forEach(signed -> retainProposed(context.self, createHeld(signed, true)));
        stored.relayed().forEach(signed -> queue.add(createHeld(signed, false), context.self, Cause.READ));
        stored.unverified().forEach(signed -> unverified.add(createHeld(signed, false), context.self));
    }

    /** Takes an authentic header of an elected leader. */
    void addProposedHeader(int sender, SignedHeader signed, BlockKey key) {
        if (reportConflict(context.self, signed)) {
            return;
        }
        if (!isPassed(signed.header())) {
            queue.remove(signed.header());
            retainProposed(sender, createHeld(signed, key, true));
        } else if (!isSlotOccupied(signed.header())) {
            // Anyone can replay the committed headers of a long term, so passed ones count as relayed.
            HeldHeader held = createHeld(signed, key, false);
            applyVerdict(sender, held, terms.compareWithLog(held));
        }
    }

    /** Takes an unverified header of any term. */
    void addRelayedHeader(int sender, SignedHeader signed) {
        BlockHeader header = signed.header();
        if (!header.origin().equals(context.getOrigin())
                || !(context.getCommittee().hasSlot(header.leader())
                        || (header.epoch() > context.getEpoch() && header.leader() < Limits.MAX_MEMBER_COUNT))) {
            return;
        }
        if (header.epoch() > context.getEpoch()) {
            unverified.add(createHeld(signed, false), sender);
            return;
        }
        if (convictions.isConvicted(header.leader()) || reportConflict(sender, signed) || isSlotOccupied(header)) {
            return;
        }

        HeldHeader held = createHeld(signed, false);
        Verdict verdict = terms.compareWithLog(held);
        if (verdict == Outcome.COMMITTED) {
            return;
        }
        if (signed.isAuthentic(tree.getRoot().getConfigurations())) {
            applyVerdict(sender, held, verdict);
        } else {
            context.reject(sender, "invalid signature on the relayed header at height " + header.height());
        }
    }

    /** {@code blocks} is empty after a snapshot. Offers follow checkpoints, so a stalled or isolated node sends none. */
    public void onCheckpoint(List<Block> blocks) {
        BlockHeader root = tree.getRoot().getHeader();
        for (Block block : blocks) {
            recordCommitted(block.signedHeader());
        }
        if (blocks.isEmpty()) {
            terms.add(root, null);
            removeChain(root);
        }
        queue.findReached(root).forEach(entry -> applyVerdict(entry, terms.compareWithLog(entry.held())));
        if (context.isRecovered() && context.getTimeMillis() >= nextOfferMillis) {
            nextOfferMillis = context.getTimeMillis() + OFFER_INTERVAL_MILLIS;
            removeBannedSigners();
            offerNextHeader();
        }
    }

    public void tick() {
        verifyReachedHeaders();
        writer.tick();
        if (!isReading) {
            startNextRead();
        }
    }

    /** Returns the pause after a disk operation. It is capped, because a long operation is a stall and no cost. */
    static long computeDiskPauseMillis(long operationMillis) {
        return Math.min((DISK_TIME_DIVISOR - 1) * (operationMillis + 1), OFFER_INTERVAL_MILLIS);
    }

    /** Takes one header per member and tick, which bounds the time of the signature checks. */
    private void verifyReachedHeaders() {
        for (int count = 0; count < context.getVoterCount(); count++) {
            UnverifiedHeaders.Entry entry = unverified.pollVerifiable(context.getEpoch());
            if (entry == null) {
                return;
            }
            // A forgery mutes nobody, because its sender may have been replaced since.
            if (entry.held().signed.isAuthentic(tree.getRoot().getConfigurations())) {
                addRelayedHeader(entry.sender(), entry.held().signed);
            }
        }
    }

    private HeldHeader createHeld(SignedHeader signed, boolean isProposed) {
        return createHeld(signed, BlockKey.of(signed.header().computeId()), isProposed);
    }

    private HeldHeader createHeld(SignedHeader signed, BlockKey key, boolean isProposed) {
        return new HeldHeader(signed, key, isProposed, nextSequence++, context.getTimeMillis());
    }

    /** A header that exceeds its signer's limit is queued like a relayed one, unless an honest node has its block. */
    private void retainProposed(int sender, HeldHeader held) {
        HeldHeader evicted = proposed.add(held);
        if (evicted != null) {
            PendingBlock block = tree.find(evicted.key);
            if (block == null || !block.endorsed) {
                queue.add(evicted, sender, isPassed(evicted.getHeader()) ? Cause.READ : Cause.FUTURE);
            }
        }
    }

    private void applyVerdict(ComparisonQueue.Entry entry, Verdict verdict) {
        queue.remove(entry.held().getHeader());
        applyVerdict(entry.sender(), entry.held(), verdict);
    }

    private void applyVerdict(int sender, HeldHeader held, Verdict verdict) {
        switch (verdict) {
            case Verdict.Conflict conflict ->
                convictions.accept(context.self, new Evidence(conflict.committed(), held.signed));
            case Verdict.Read _ -> queue.add(held, sender, Cause.READ);
            case Outcome.FUTURE -> queue.add(held, sender, Cause.FUTURE);
            case Outcome.COMMITTED -> proposed.remove(held.getHeader());
            case Outcome.NO_CONFLICT -> {
                held.isComparedWithLog = true;
                if (!proposed.isSlotOccupied(held.getHeader())) {
                    queue.add(held, held.getHeader().leader(), Cause.OTHER_HEADER);
                }
            }
        }
    }

    private void recordCommitted(SignedHeader committed) {
        terms.add(committed.header(), committed);
        removeHeader(committed.header());
        reportConflict(context.self, committed);
    }

    private boolean isPassed(BlockHeader header) {
        BlockHeader root = tree.getRoot().getHeader();
        return root.height() > 0
                && (header.height() <= root.height() || HeaderIndex.LOG_ORDER.compare(header, root) < 0);
    }

    private boolean isSlotOccupied(BlockHeader header) {
        return proposed.isSlotOccupied(header) || queue.findInSlot(header) != null;
    }

    private boolean reportConflict(int sender, SignedHeader signed) {
        Evidence conflict = proposed.findConflict(signed);
        if (conflict == null) {
            conflict = queue.findConflict(signed);
        }
        if (conflict != null) {
            convictions.accept(sender, conflict);
        }
        return conflict != null;
    }

    private Stream<HeldHeader> streamHeaders() {
        return Stream.concat(proposed.streamHeaders(), streamOnlyQueued().map(ComparisonQueue.Entry::held));
    }

    private Stream<ComparisonQueue.Entry> streamOnlyQueued() {
        return queue.streamEntries()
                .filter(entry -> !proposed.isSlotOccupied(entry.held().getHeader()));
    }

    private void removeHeader(BlockHeader header) {
        proposed.remove(header);
        queue.remove(header);
    }

    /** Removes {@code header} and the ancestors to which held headers link it. */
    private void removeChain(BlockHeader header) {
        Map<Hash, BlockHeader> headersByHash = new HashMap<>();
        streamHeaders().forEach(held -> headersByHash.put(held.key.hash(), held.getHeader()));
        for (BlockHeader current = header; current != null; current = headersByHash.get(current.parentHash())) {
            removeHeader(current);
        }
    }

    private void removeBannedSigners() {
        MemberSet banned = tree.getRoot().getHeader().summary().banned();
        streamHeaders()
                .map(HeldHeader::getHeader)
                .filter(header -> banned.contains(header.leader()))
                .toList()
                .forEach(this::removeHeader);
    }

    /** Each offer also starts or repeats the header's own comparison, because a missing block may have been fetched. */
    private void offerNextHeader() {
        long nowMillis = context.getTimeMillis();
        HeldHeader next = selectNextOffer(held -> held.nextOfferMillis <= nowMillis && isPassed(held.getHeader()));
        if (next == null) {
            return;
        }
        next.nextOfferMillis = nowMillis + (OFFER_INTERVAL_MILLIS << next.offerCount++);
        context.broadcast(new HeaderOffer(next.signed));
        if (!next.isComparedWithLog) {
            ComparisonQueue.Entry queued = queue.findInSlot(next.getHeader());
            queue.remove(next.getHeader());
            applyVerdict(queued == null ? context.self : queued.sender(), next, terms.compareWithLog(next));
        }
    }

    /**
     * Headers with and without a held child alternate, because a node that returns by snapshot can hold a chain of hundreds
     * of committed ones. Within each kind, proposed and queued headers alternate, and the queue's groups take turns.
     */
    private @Nullable HeldHeader selectNextOffer(Predicate<HeldHeader> isDue) {
        Set<Hash> parentHashes =
                streamHeaders().map(held -> held.getHeader().parentHash()).collect(Collectors.toSet());
        Stream<Candidate> proposedCandidates = proposed.streamHeaders()
                .map(held -> new Candidate(held, List.of(parentHashes.contains(held.key.hash()), "proposed")));
        Stream<Candidate> queuedCandidates = streamOnlyQueued()
                .filter(entry -> entry.cause() == Cause.MISSING_BLOCK || entry.cause() == Cause.OTHER_HEADER)
                .map(entry -> new Candidate(
                        entry.held(),
                        List.of(parentHashes.contains(entry.held().key.hash()), "queued", entry.getGroupKey())));
        List<Candidate> due = Stream.concat(proposedCandidates, queuedCandidates)
                .filter(candidate -> isDue.test(candidate.held()))
                .toList();
        return due.isEmpty() ? null : offers.selectNext(due);
    }

    /** Earlier reads may have decided a waiting header, which then needs none. */
    private void startNextRead() {
        isReading = false;
        for (ComparisonQueue.Entry entry = queue.selectNextRead(); entry != null; entry = queue.selectNextRead()) {
            Verdict verdict = terms.compareWithLog(entry.held());
            if (verdict instanceof Verdict.Read read) {
                readHeader(entry, read.height());
                return;
            }
            applyVerdict(entry, verdict);
        }
    }

    private void readHeader(ComparisonQueue.Entry entry, long height) {
        long startMillis = context.getTimeMillis();
        isReading = true;
        context.store.readSignedHeader(
                height,
                committed -> context.asEvent(() -> {
                            context.schedule(
                                    computeDiskPauseMillis(context.getTimeMillis() - startMillis), this::startNextRead);
                            onHeaderRead(entry, height, committed);
                        })
                        .run());
    }

    private void onHeaderRead(ComparisonQueue.Entry entry, long height, @Nullable SignedHeader committed) {
        HeldHeader held = entry.held();
        if (committed != null) {
            held.readCount++;
            recordCommitted(committed);
            if (Evidence.isConflict(committed.header(), held.getHeader())) {
                applyVerdict(entry, new Verdict.Conflict(committed));
            }
        } else if (entry.equals(queue.findInSlot(held.getHeader()))) {
            held.readCount = 0;
            held.isOwnHeightMissing = height == held.getHeader().height();
            queue.remove(held.getHeader());
            queue.add(held, entry.sender(), Cause.MISSING_BLOCK);
        }
    }
}

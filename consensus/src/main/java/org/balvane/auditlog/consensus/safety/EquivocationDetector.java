package org.balvane.auditlog.consensus.safety;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.HeaderOffer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.HeaderIndex;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * Brings conflicting headers together however far apart they arrived. It keeps each header until it is committed, on
 * disk too. Once the log has passed a header without it, the header is compared with the log and offered to all peers,
 * which do the same (journal/late-evidence.md).
 */
public final class EquivocationDetector {

    /** These two bound the traffic and the disk reads that any number of headers can cause. */
    private static final long OFFER_INTERVAL_MILLIS = 500;

    private static final long READ_INTERVAL_MILLIS = 100;

    /** The time between two offers of one header doubles from 2 s up to 18 hours. */
    private static final int MAX_REPEAT_DOUBLING_COUNT = 15;

    private static final Comparator<UncommittedHeaders.Item> OFFER_ORDER =
            Comparator.<UncommittedHeaders.Item, Boolean>comparing(item -> !item.isProposed)
                    .thenComparingInt(item -> item.offerCount);

    private final Context context;
    private final BlockTree tree;
    private final Convictions convictions;
    private final UncommittedHeaders headers = new UncommittedHeaders();
    private final LogSearchQueue searches = new LogSearchQueue();

    private RetainedHeaders written = RetainedHeaders.EMPTY;
    private long nextWriteMillis = Context.NEVER;
    private long nextOfferMillis = Context.NEVER;
    private long nextReadMillis = Context.NEVER;

    public EquivocationDetector(Context context, BlockTree tree, Convictions convictions) {
        this.context = context;
        this.tree = tree;
        this.convictions = convictions;
    }

    public void loadHeaders(RetainedHeaders stored) {
        written = stored;
        stored.proposed().forEach(signed -> retainProposed(signed));
        stored.relayed().forEach(signed -> retainRelayed(signed.header().leader(), signed));
    }

    /** Takes an authentic header of an elected leader. */
    void addProposedHeader(SignedHeader signed) {
        if (reportConflict(context.self, signed)) {
            return;
        }
        // Anyone can replay the committed headers of a long term, so passed ones count as relayed.
        if (isPassed(signed.header())) {
            retainRelayed(signed.header().leader(), signed);
        } else {
            retainProposed(signed);
        }
    }

    /** Takes an unverified header of any term. */
    void addRelayedHeader(int sender, SignedHeader signed) {
        BlockHeader header = signed.header();
        if (header.epoch() > context.getEpoch()
                || !header.origin().equals(context.getOrigin())
                || !context.getCommittee().hasMember(header.leader())
                || convictions.isConvicted(header.leader())
                || reportConflict(sender, signed)
                || headers.findInSlot(header) != null) {
            return;
        }

        if (!searches.hasRoomForRelayed(sender) && !headers.hasRoom(header, false)) {
            return;
        }
        if (!signed.isAuthentic(tree.getRoot().getConfigurations())) {
            context.reject(sender, "invalid signature on the relayed header at height " + header.height());
            return;
        }
        retainRelayed(sender, signed);
    }

    /** {@code blocks} is empty after a snapshot. Offers follow checkpoints, so a stalled or isolated node sends none. */
    public void onCheckpoint(List<Block> blocks) {
        for (Block block : blocks) {
            headers.remove(block.header());
            reportConflict(context.self, block.signedHeader());
        }
        if (blocks.isEmpty()) {
            headers.removeChain(tree.getRoot().getHeader());
        }
        if (context.isRecovered() && context.getTimeMillis() >= nextOfferMillis) {
            nextOfferMillis = context.getTimeMillis() + OFFER_INTERVAL_MILLIS;
            removeBannedSigners();
            offerNextHeader();
        }
    }

    public void tick() {
        if (context.getTimeMillis() >= nextWriteMillis) {
            writeHeaders();
        }
        if (context.getTimeMillis() >= nextReadMillis) {
            continueNextSearch();
        }
    }

    private void retainProposed(SignedHeader signed) {
        UncommittedHeaders.Item excess = headers.add(new UncommittedHeaders.Item(signed, true));
        if (excess != null && !excess.isComparedWithLog) {
            searches.add(signed.header().leader(), excess);
        }
    }

    /** Queues the search at once, so that a later eviction from {@link #headers} cannot cancel it. */
    private void retainRelayed(int sender, SignedHeader signed) {
        UncommittedHeaders.Item item = new UncommittedHeaders.Item(signed, false);
        headers.add(item);
        searches.add(sender, item);
    }

    private boolean isPassed(BlockHeader header) {
        BlockHeader root = tree.getRoot().getHeader();
        return root.height() > 0
                && (header.height() <= root.height() || HeaderIndex.LOG_ORDER.compare(header, root) < 0);
    }

    private boolean reportConflict(int sender, SignedHeader signed) {
        Evidence conflict = headers.findConflict(signed);
        if (conflict != null) {
            convictions.accept(sender, conflict);
        }
        return conflict != null;
    }

    private void removeBannedSigners() {
        MemberSet banned = tree.getRoot().getHeader().summary().banned();
        headers.streamItems()
                .map(item -> item.signed.header())
                .filter(header -> banned.contains(header.leader()))
                .toList()
                .forEach(headers::remove);
        searches.removeIf(header -> banned.contains(header.leader()));
    }

    private void offerNextHeader() {
        long nowMillis = context.getTimeMillis();
        Stream.concat(headers.streamItems(), searches.streamSuspended().map(search -> search.item))
                .filter(item -> item.nextOfferMillis <= nowMillis && isPassed(item.signed.header()))
                .min(OFFER_ORDER)
                .ifPresent(item -> {
                    item.nextOfferMillis = nowMillis
                            + ((4 * OFFER_INTERVAL_MILLIS) << Math.min(item.offerCount++, MAX_REPEAT_DOUBLING_COUNT));
                    context.broadcast(new HeaderOffer(item.signed));
                    if (!item.isComparedWithLog) {
                        resumeSearch(item);
                    }
                });
    }

    private void resumeSearch(UncommittedHeaders.Item item) {
        searches.streamSuspended()
                .filter(search -> search.item.equals(item))
                .findFirst()
                .ifPresentOrElse(search -> search.isSuspended = false, () -> searches.add(context.self, item));
    }

    private void writeHeaders() {
        // The first write covers the blocks that were stored before the restart, which a snapshot may soon discard.
        boolean isFirstWrite = nextWriteMillis == Context.NEVER;
        List<SignedHeader> proposed = new ArrayList<>();
        List<SignedHeader> relayed = new ArrayList<>();
        headers.streamItems().forEach(item -> {
            if (item.isPersistent || isFirstWrite) {
                (item.isProposed ? proposed : relayed).add(item.signed);
            }
            item.isPersistent = true;
        });

        RetainedHeaders current = new RetainedHeaders(proposed, relayed);
        // A header is written at the second interval that it outlasts, so normal operation writes nothing.
        long dueMillis = context.getTimeMillis() + OFFER_INTERVAL_MILLIS;
        if (current.equals(written)) {
            nextWriteMillis = dueMillis;
        } else {
            written = current;
            nextWriteMillis = Long.MAX_VALUE;
            context.store.writeRetainedHeaders(current, () -> nextWriteMillis = dueMillis);
        }
    }

    private void continueNextSearch() {
        LogSearch search = searches.selectNext(this::isPassed);
        if (search == null) {
            nextReadMillis = context.getTimeMillis() + READ_INTERVAL_MILLIS;
            return;
        }
        BlockHeader header = search.getHeader();
        BlockHeader root = tree.getRoot().getHeader();
        if (header.epoch() == root.epoch() && header.term() > root.term()) {
            // The log has no block of that term to read.
            finishSearch(search);
            return;
        }
        nextReadMillis = Long.MAX_VALUE;
        context.store.readBlock(
                search.selectNextHeight(root.height()),
                block -> context.asEvent(() -> compareWithCommitted(search, block))
                        .run());
    }

    private void compareWithCommitted(LogSearch search, @Nullable Block block) {
        nextReadMillis = context.getTimeMillis() + READ_INTERVAL_MILLIS;
        if (block == null) {
            search.isSuspended = true;
            return;
        }
        if (block.header().equals(search.getHeader())) {
            headers.remove(block.header());
        } else if (Evidence.isConflict(block.header(), search.getHeader())) {
            convictions.accept(context.self, new Evidence(block.signedHeader(), search.item.signed));
        } else if (search.narrowRange(block.header())) {
            return;
        }
        finishSearch(search);
    }

    private void finishSearch(LogSearch search) {
        search.item.isComparedWithLog = true;
        searches.removeIf(search.getHeader()::equals);
    }
}

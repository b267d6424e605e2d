package org.balvane.auditlog.consensus.safety;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** The time between two offers of one header doubles from this, up to 18 hours. */
    private static final long FIRST_REPEAT_MILLIS = 2000;

    private static final int MAX_REPEAT_DOUBLING_COUNT = 15;

    private static final Comparator<UncommittedHeaders.Item> OFFER_ORDER =
            Comparator.<UncommittedHeaders.Item, Boolean>comparing(item -> !item.isProposed)
                    .thenComparingInt(item -> item.offerCount);

    private final Context context;
    private final BlockTree tree;
    private final Convictions convictions;
    private final UncommittedHeaders headers = new UncommittedHeaders();

    /** At most one search for each member, this node included; they take turns. */
    private final LinkedHashMap<Integer, LogSearch> searchesByRequester = new LinkedHashMap<>();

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
        stored.proposed().forEach(signed -> headers.add(signed, true));
        stored.relayed().forEach(signed -> headers.add(signed, false));
    }

    /** Takes an authentic header of an elected leader. */
    void addProposedHeader(SignedHeader signed) {
        if (!reportConflict(context.self, signed)) {
            // Anyone can replay the committed headers of a long term, so passed ones count as relayed.
            headers.add(signed, !isPassed(signed.header()));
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

        boolean startsSearch = isPassed(header) && !searchesByRequester.containsKey(sender);
        if (!startsSearch && !headers.hasRoom(header, false)) {
            return;
        }
        if (!signed.isAuthentic(tree.getRoot().getConfigurations())) {
            context.reject(sender, "invalid signature on the relayed header at height " + header.height());
            return;
        }
        headers.add(signed, false);
        if (startsSearch) {
            searchesByRequester.put(sender, new LogSearch(signed, tree.getRootHeight()));
        }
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
        if (context.isRecovered()
                && context.getTimeMillis() >= nextOfferMillis
                && !searchesByRequester.containsKey(context.self)) {
            nextOfferMillis = context.getTimeMillis() + OFFER_INTERVAL_MILLIS;
            removeBannedSigners();
            offerNextHeader();
        }
    }

    public void tick() {
        if (context.getTimeMillis() >= nextWriteMillis) {
            writeHeaders();
        }
        if (context.getTimeMillis() >= nextReadMillis && !searchesByRequester.isEmpty()) {
            continueFirstSearch();
        }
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
    }

    private void offerNextHeader() {
        long nowMillis = context.getTimeMillis();
        headers.streamItems()
                .filter(item -> item.nextOfferMillis <= nowMillis && isPassed(item.signed.header()))
                .min(OFFER_ORDER)
                .ifPresent(item -> {
                    item.nextOfferMillis =
                            nowMillis + (FIRST_REPEAT_MILLIS << Math.min(item.offerCount++, MAX_REPEAT_DOUBLING_COUNT));
                    context.broadcast(new HeaderOffer(item.signed));
                    if (!item.isComparedWithLog) {
                        searchesByRequester.put(context.self, new LogSearch(item.signed, tree.getRootHeight()));
                    }
                });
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

    private void continueFirstSearch() {
        nextReadMillis = Long.MAX_VALUE;
        context.store.readBlock(
                searchesByRequester.firstEntry().getValue().getNextHeight(),
                block -> context.asEvent(() -> compareWithCommitted(block)).run());
    }

    /** A null {@code block} ends the search without a result. It is repeated at the header's next offer. */
    private void compareWithCommitted(@Nullable Block block) {
        nextReadMillis = context.getTimeMillis() + READ_INTERVAL_MILLIS;
        Map.Entry<Integer, LogSearch> search = searchesByRequester.pollFirstEntry();
        if (block == null) {
            return;
        }

        SignedHeader target = search.getValue().target;
        UncommittedHeaders.Item item = headers.findInSlot(target.header());
        if (block.header().equals(target.header())) {
            headers.remove(target.header());
        } else if (Evidence.isConflict(block.header(), target.header())) {
            convictions.accept(context.self, new Evidence(block.signedHeader(), target));
        } else if (search.getValue().narrowRange(block.header())) {
            searchesByRequester.put(search.getKey(), search.getValue());
        } else if (item != null && item.signed.equals(target)) {
            item.isComparedWithLog = true;
        }
    }
}

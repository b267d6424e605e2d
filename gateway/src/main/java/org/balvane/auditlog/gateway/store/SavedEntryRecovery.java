package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.SpoolRows.SpooledEntry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes from {@code queue} the entries that the log holds already, if resending them yields no receipts: their credential has
 * ended, or the nodes have dropped their index. No sender may run meanwhile.
 *
 * @param authorId that of the queue's numbering
 * @param numberedEnd the end of the entries that the numbering covers
 */
record SavedEntryRecovery(
        StoreContext context,
        ProducerStream stream,
        ShardQueue queue,
        ForeignEntries foreignEntries,
        Bytes authorId,
        long numberedEnd) {
    private static final Logger LOG = LoggerFactory.getLogger(SavedEntryRecovery.class);

    /** Returns false, after requesting a gap entry, if the log has left the queue's numbering at an entry that is pruned. */
    boolean removeSavedEntries() throws ExecutionException, InterruptedException {
        Progress start = getProgress();
        int shard = queue.getShard();
        ProducerState end = stream.fetchState(shard, start.producer()).get();
        try {
            new ProducerHistory(context.client(), shard, start.producer(), end.nextSequence())
                    .visitEntries(start.state().nextSequence(), this::recoverReceipt);
            return true;
        } catch (IOException | VerificationException e) {
            List<Leaf> leaves = rebuildLeaves(end);
            if (leaves != null) {
                queue.removeWithoutReceipts(leaves);
                return true;
            }
            rethrowUnlessPruned(e);
            String detail = "shard " + shard + " no longer shows which spooled entries producer " + start.producer()
                    + " has saved, so all are saved again";
            LOG.error("{}: {}", detail, e.getMessage());
            context.gaps().requestGap(Cause.POSSIBLE_DUPLICATE, detail);
            return false;
        }
    }

    /** Only pruning is permanent. After any other {@code failure} the caller is retried, or it would repeat entries. */
    static void rethrowUnlessPruned(Exception failure) throws ExecutionException {
        if (!(failure instanceof PrunedException)) {
            throw new ExecutionException(failure);
        }
    }

    /** Returns false unless {@code saved} is the first entry of the queue. */
    private boolean recoverReceipt(LogEntry saved) {
        removeForeignEntries();
        Progress first = getProgress();
        long number = first.next().number();
        if (number == numberedEnd
                || !createLeaf(number, first.producer(), first.state()).equals(saved.getLeaf())) {
            return false;
        }
        queue.storeReceipt(
                        Progress.createAfter(first.next(), saved.getLeaf()),
                        queue.readEntry(number),
                        saved.getIndex(),
                        saved::getReceipt)
                .join();
        return true;
    }

    /** Removes the first entries while another gateway has saved them, since those took no sequence number. */
    private void removeForeignEntries() {
        for (Progress first = getProgress(); first.next().number() < numberedEnd; first = getProgress()) {
            SpooledEntry spooled = queue.readEntry(first.next().number());
            Receipt receipt = foreignEntries.findReceipt(spooled.entry());
            if (receipt == null) {
                return;
            }
            Progress after =
                    new Progress(queue.getPosition(first.next().number() + 1), first.producer(), first.state());
            queue.storeReceipt(after, spooled, receipt.index(), () -> receipt).join();
        }
    }

    /** Returns the leaves of the first entries of the queue that lead to {@code end}, or null if none do. */
    private @Nullable List<Leaf> rebuildLeaves(ProducerState end) {
        Progress progress = getProgress();
        List<Leaf> leaves = new ArrayList<>();
        while (progress.next().number() < numberedEnd && progress.state().nextSequence() < end.nextSequence()) {
            leaves.add(createLeaf(progress.next().number(), progress.producer(), progress.state()));
            progress = Progress.createAfter(progress.next(), leaves.getLast());
        }
        return progress.state().equalsIgnoringNonce(end) ? leaves : null;
    }

    private Leaf createLeaf(long number, ProducerId producer, ProducerState state) {
        Entry entry = SpooledSeal.bindAuthor(queue.readEntry(number).entry(), authorId);
        return new Leaf(producer, state.nextSequence(), state.lastLeafHash(), Hash.compute(entry.data()), entry.key());
    }

    private Progress getProgress() {
        return Objects.requireNonNull(queue.getProgress());
    }
}

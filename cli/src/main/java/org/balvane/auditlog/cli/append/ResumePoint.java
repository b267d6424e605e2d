package org.balvane.auditlog.cli.append;

import java.io.IOException;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.receipt.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * The first record that a run submits.
 *
 * @param state precedes that record in an earlier run's numbering, or is null if no run has submitted it
 */
record ResumePoint(long ordinal, @Nullable ProducerState state) {
    static final ResumePoint START = new ResumePoint(0, null);

    /** Consumes and checks the records of {@code input} that have receipts. Those on a pipe are unknown, so a replay prints them again. */
    static ResumePoint skipSavedRecords(
            ResumeState earlier, AppendInput input, EntryFactory entries, ReceiptOutput receipts, LossCheck losses)
            throws IOException {
        long count = 0;
        ProducerState state = null;
        if (receipts.isRegular()) {
            for (Receipt receipt = receipts.readEarlierReceipt();
                    receipt != null;
                    receipt = receipts.readEarlierReceipt()) {
                Leaf leaf = receipt.leaf();
                AppendInput.Item item = readUnchanged(earlier, input, entries, count);
                if (count >= earlier.getCompletedCount() || !earlier.hasJournal()) {
                    checkLeaf(leaf, entries.prepareEntry(item).entry(), item);
                }
                losses.addEarlierReceipt(receipt, item.lineNumber());
                state = new ProducerState(leaf.sequence() + 1, leaf.computeHash());
                count++;
            }
            if (count < earlier.getCompletedCount()) {
                throw ResumeState.createMismatch(
                        "only " + count + " of its " + earlier.getCompletedCount() + " receipts remain");
            }
            losses.requireNoLoss();
            receipts.truncateUnread();
        }
        for (; count < earlier.getCompletedCount(); count++) {
            var _ = readUnchanged(earlier, input, entries, count);
        }
        ProducerState numbering = earlier.findNumbering(count);
        return new ResumePoint(count, numbering != null || count >= earlier.getReplayEnd() ? numbering : state);
    }

    private static AppendInput.Item readUnchanged(
            ResumeState earlier, AppendInput input, EntryFactory entries, long ordinal) throws IOException {
        AppendInput.Item item = input.readRecord();
        if (item == null) {
            throw ResumeState.createMismatch("its input ends after " + ordinal + " entries");
        }
        earlier.checkRecord(item, entries.computeDigest(item));
        return item;
    }

    private static void checkLeaf(Leaf leaf, Entry entry, AppendInput.Item item) {
        if (!entry.key().equals(leaf.key()) || !Hash.compute(entry.data()).equals(leaf.entryHash())) {
            throw ResumeState.createMismatch("its input differs from line " + item.lineNumber() + " on");
        }
    }
}

package org.balvane.auditlog.consensus.mempool;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** The verified reports, evidence, configurations and anchors that wait for the log. Every node keeps them. */
public final class RecordPool {
    private static final int MAX_RECORDS_PER_BLOCK = Limits.MAX_BLOCK_RECORD_COUNT / 2;

    /** Records with one slot compete for one place in the log. Slots order the records within a block. */
    private record Slot(int kind, long window, int member) {
        static final Comparator<Slot> ORDER = Comparator.comparingInt(Slot::kind)
                .thenComparingLong(Slot::window)
                .thenComparingInt(Slot::member);

        static @Nullable Slot of(ControlRecord record) {
            return switch (record) {
                case Evidence evidence -> new Slot(0, 0, evidence.getAccused());
                case Report report -> new Slot(1, report.observation().window(), report.observer());
                case Anchor anchor ->
                    new Slot(2, 0, anchor.certified().checkpoint().origin().shard());
                case SignedConfiguration _ -> new Slot(3, 0, 0);
                case Election _ -> null;
                case ClientCertificate _ -> null;
            };
        }
    }

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final InclusionTimers timers;
    private final Map<Slot, ControlRecord> records = new TreeMap<>(Slot.ORDER);

    public RecordPool(Context context, BlockTree tree, VoteJournal votes, InclusionTimers timers) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.timers = timers;
    }

    /** Verifies a record from {@code sender}, which may be this node. Returns whether it was new and valid. */
    public boolean accept(int sender, ControlRecord record) {
        if (!isNew(record)) {
            return false;
        }
        if (!tree.getRoot().isAuthentic(record)) {
            context.reject(sender, "a " + record.getClass().getSimpleName() + " record has an invalid signature");
            return false;
        }
        add(record);
        return true;
    }

    /** Adds a verified record and sends it to all peers, so that each of them times its inclusion. */
    public void publish(ControlRecord record) {
        if (isNew(record)) {
            add(record);
            context.broadcast(new RecordOffer(record));
        }
    }

    public List<ControlRecord> select(LedgerState parent) {
        return records.values().stream()
                .filter(parent::isAdmissible)
                .limit(MAX_RECORDS_PER_BLOCK)
                .toList();
    }

    public void onCheckpoint() {
        records.values().removeIf(record -> !tree.getRoot().isAdmissible(record));
    }

    private boolean isNew(ControlRecord record) {
        Slot slot = Slot.of(record);
        return slot != null && !records.containsKey(slot) && tree.getRoot().isAdmissible(record);
    }

    private void add(ControlRecord record) {
        records.put(Objects.requireNonNull(Slot.of(record)), record);
        if (record instanceof Anchor) {
            return;
        }
        timers.start(new InclusionTimers.Claim() {
            @Override
            public boolean isOpen(LedgerState state) {
                return state.isAdmissible(record);
            }

            @Override
            public void offerToLeader() {
                context.send(votes.getLeader(), new RecordOffer(record));
            }
        });
    }
}

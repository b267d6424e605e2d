package org.balvane.auditlog.consensus.mempool;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.CustodyClaim;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.ExpiryCertificate;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.Readiness;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** The verified control records that wait for the log, other than elections and client certificates. Every node keeps them. */
public final class RecordPool {

    /**
     * The pool holds one record per slot, and owes the log nothing once it takes any record of that slot. Slots order the
     * records within a block.
     *
     * @param sequence a report's window, a range's number, or a number that grows with each revocation by {@code member}
     */
    private record Slot(int kind, long sequence, int member) {
        static final Comparator<Slot> ORDER = Comparator.comparingInt(Slot::kind)
                .thenComparingLong(Slot::sequence)
                .thenComparingInt(Slot::member);

        /** Returns null if {@code record} has no slot in the block after {@code state}. */
        static @Nullable Slot of(ControlRecord record, LedgerState state) {
            if (!state.isAdmissible(record)) {
                return null;
            }
            return switch (record) {
                case Evidence evidence -> new Slot(0, 0, evidence.getAccused());
                case Report report -> new Slot(1, report.observation().window(), report.observer());
                case LedgerUpgrade _ -> new Slot(2, 0, 0);
                case SignedConfiguration _ -> new Slot(3, 0, 0);
                case PendingConfiguration _ -> new Slot(3, 1, 0);
                case Readiness readiness -> new Slot(1, readiness.window(), readiness.member());
                case ClientRevocation revocation -> {
                    int member = revocation.client().member();
                    yield new Slot(4, state.getRevocationCount(member), member);
                }
                case CustodyCertificate certificate ->
                    new Slot(5, certificate.custody().range().number(), 0);
                case ExpiryCertificate certificate ->
                    new Slot(6, state.getRanges().expired().rangeCount(), 0);
                case CustodyClaim claim -> new Slot(8, claim.rangeCount(), claim.member());
                case CertificateRevocation revocation -> {
                    int member = revocation.holder().member();
                    int shardCount = state.getConfigurations().getNewest().shardCount();
                    yield new Slot(7, state.getCertificateCutoffs().sumCutoffs(member, shardCount), member);
                }
                case Anchor _, Election _, ClientCertificate _ -> null;
            };
        }

        boolean isOpenFor(ControlRecord record, LedgerState state) {
            return equals(of(record, state));
        }
    }

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final InclusionTimers timers;
    private final Map<Slot, ControlRecord> records = new TreeMap<>(Slot.ORDER);
    private final Map<Integer, AnchorQueue> anchorsByShard = new TreeMap<>();
    private final UpgradeVoter upgradeVoter;
    private final BiPredicate<LedgerState, ControlRecord> isWithheld;

    /** {@code isWithheld} selects the valid records that this node neither proposes nor expects after a state. */
    public RecordPool(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            InclusionTimers timers,
            BiPredicate<LedgerState, ControlRecord> isWithheld) {
        this.isWithheld = isWithheld;
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.timers = timers;
        this.upgradeVoter = new UpgradeVoter(context, tree);
    }

    /** Verifies a record from {@code sender}, which may be this node. Returns whether it was new and valid. */
    public boolean accept(int sender, ControlRecord record) {
        if (record instanceof Anchor anchor) {
            return acceptAnchor(sender, anchor);
        }
        if (record instanceof LedgerUpgrade offer
                && offer.signatures().signers().size() < context.getQuorum()) {
            upgradeVoter.onOffer(sender, offer);
            return false;
        }
        if (!isNew(record) || !verifySignatures(sender, record)) {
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
        Stream<Anchor> anchors = anchorsByShard.values().stream().map(queue -> queue.release(context.getTimeMillis()));
        return Stream.concat(records.values().stream(), anchors)
                .filter(record -> parent.isAdmissible(record) && !isWithheld.test(parent, record))
                .toList();
    }

    public void tick() {
        upgradeVoter.tick();
    }

    public void onCheckpoint() {
        records.entrySet().removeIf(entry -> !entry.getKey().isOpenFor(entry.getValue(), tree.getRoot()));
        SignedConfiguration due = tree.getRoot().getPendingConfiguration();
        if (due != null && isNew(due)) {
            add(due);
        }
        upgradeVoter.onCheckpoint();
        LedgerUpgrade upgrade = upgradeVoter.findCertifiedUpgrade();
        if (upgrade != null) {
            publish(upgrade);
        }
    }

    /** Times only this node's own anchors, and only under the leader that they are sent to, who may have to delay one. */
    private boolean acceptAnchor(int sender, Anchor anchor) {
        int shard = anchor.certified().checkpoint().origin().shard();
        AnchorQueue queue = anchorsByShard.get(shard);
        boolean isOwn = sender == context.self;
        if (!(isOwn || queue == null || queue.isNewer(anchor))
                || !tree.getRoot().isAdmissible(anchor)
                || !verifySignatures(sender, anchor)) {
            return false;
        }
        anchorsByShard.computeIfAbsent(shard, _ -> new AnchorQueue(anchor)).add(anchor);
        if (isOwn) {
            int leader = votes.getLeader();
            startTimer(anchor, state -> state.getHeader().leader() == leader && state.isAdmissible(anchor));
        }
        return true;
    }

    private boolean verifySignatures(int sender, ControlRecord record) {
        boolean isAuthentic = tree.getRoot().isAuthentic(record);
        if (!isAuthentic) {
            context.reject(sender, "a " + record.getClass().getSimpleName() + " record has an invalid signature");
        }
        return isAuthentic;
    }

    private boolean isNew(ControlRecord record) {
        Slot slot = Slot.of(record, tree.getRoot());
        return slot != null && !records.containsKey(slot) && !isWithheld.test(tree.getRoot(), record);
    }

    private void add(ControlRecord record) {
        Slot slot = Objects.requireNonNull(Slot.of(record, tree.getRoot()));
        records.put(slot, record);
        startTimer(record, state -> slot.isOpenFor(record, state));
    }

    private void startTimer(ControlRecord record, Predicate<LedgerState> isOpen) {
        timers.start(new InclusionTimers.Claim() {
            @Override
            public boolean isOpen(LedgerState state) {
                return isOpen.test(state);
            }

            @Override
            public void offerToLeader() {
                context.send(votes.getLeader(), new RecordOffer(record));
            }
        });
    }
}

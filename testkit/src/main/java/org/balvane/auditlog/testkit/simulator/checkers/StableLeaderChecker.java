package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.message.Complaint;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/** A leader keeps leading while it and one fixed quorum stay honest, responsive and connected by a timely network. */
final class StableLeaderChecker extends Checker {
    /** Suspicions from an earlier fault may still end a term within this time. */
    private static final int SUSPICION_DELAY_MILLIS = 2000;

    /** Reports from an earlier fault may still cause a handover within this time. */
    private static final int VERDICT_DELAY_MILLIS = 20_000;

    /** A term of a closed epoch can have a higher number than the first terms of the next epoch. */
    private record Term(int epoch, long number) implements Comparable<Term> {
        static Term of(BlockHeader header) {
            return new Term(header.epoch(), header.term());
        }

        @Override
        public int compareTo(Term other) {
            return epoch != other.epoch ? Integer.compare(epoch, other.epoch) : Long.compare(number, other.number);
        }
    }

    /** The members that have been in the core ever since {@link #healthySinceMillis}. */
    private MemberSet healthyMembers = MemberSet.EMPTY;

    /** The members that suspected {@link #suspectedTerm} before its leader was established, by the window that they named. */
    private final Map<Long, MemberSet> earlySuspectersByWindow = new HashMap<>();

    private Term suspectedTerm = new Term(0, 0);
    private long healthySinceMillis;
    private long tenureStartMillis;
    private BlockHeader newest;

    /** Whether {@link #newest} was checkpointed long enough after {@link #healthySinceMillis}. */
    private boolean established;

    StableLeaderChecker(SimulatedShard shard) {
        super(shard, Property.STABLE_LEADER);
        newest = shard.getNewestHeader();
    }

    @Override
    public void onFaultChange() {
        MemberSet core = shard.getNetwork().isTimely() ? shard.getConnectivity().core() : MemberSet.EMPTY;
        healthyMembers = healthyMembers.intersect(core);
        if (!isLeaderHealthy()) {
            healthyMembers = core;
            healthySinceMillis = shard.getTimeMillis();
            established = false;
        }
    }

    @Override
    public void onSend(SimulatedNode node, Message message) {
        if (!(message instanceof Suspicion suspicion) || !node.isHonest()) {
            return;
        }
        Complaint complaint = suspicion.complaint();
        Term term = new Term(complaint.epoch(), complaint.term());
        if (term.compareTo(suspectedTerm) > 0) {
            suspectedTerm = term;
            earlySuspectersByWindow.clear();
        }
        if (term.equals(suspectedTerm) && (!established || !term.equals(Term.of(newest)))) {
            earlySuspectersByWindow.merge(complaint.window(), MemberSet.of(node.getMember()), MemberSet::union);
        }
    }

    @Override
    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        for (Block block : blocks) {
            if (block.header().height() > newest.height()) {
                check(block.header(), hasComplaintOfUnhealthyMember(block));
            }
        }
    }

    /** The ledger limits how often such a member ends a term. */
    private boolean hasComplaintOfUnhealthyMember(Block block) {
        return block.payload().records().stream()
                .anyMatch(record -> record instanceof Report report
                        && report.isComplaintAbout(block.header().leadership())
                        && !healthyMembers.contains(report.observer()));
    }

    private void check(BlockHeader header, boolean hasComplaintOfUnhealthyMember) {
        if (header.term() != newest.term() && !newest.isTermRenewedBy(header.leader())) {
            boolean isResignation = newest.handover() == Handover.ROLLBACK
                    ? !newest.summary().eligible().contains(newest.leader())
                    : newest.handover() != Handover.NONE;
            require(
                    !established || isResignation,
                    () -> "leader " + newest.leader() + " lost term " + newest.term() + " while healthy since "
                            + healthySinceMillis + " ms");
            tenureStartMillis = shard.getTimeMillis();
            established = false;
        }
        newest = header;
        long healthyMillis = shard.getTimeMillis() - healthySinceMillis;
        established = isLeaderHealthy()
                && healthyMillis > SUSPICION_DELAY_MILLIS
                && (established || !canEndByEarlierSuspicions(Term.of(header)));
        require(
                !established
                        || Math.min(healthyMillis, shard.getTimeMillis() - tenureStartMillis) < VERDICT_DELAY_MILLIS
                        || hasComplaintOfUnhealthyMember
                        || (header.handover() != Handover.VERDICT && header.handover() != Handover.DEGRADED),
                () -> "healthy leader " + header.leader() + " hands over with cause " + header.handover());
    }

    /** A suspicion stays valid for ever, so the unhealthy members may complete a set that an earlier stall began. */
    private boolean canEndByEarlierSuspicions(Term term) {
        MemberSet unhealthy = shard.getVoters().subtract(healthyMembers);
        return suspectedTerm.compareTo(term) > 0
                || (suspectedTerm.equals(term)
                        && earlySuspectersByWindow.values().stream()
                                .anyMatch(suspecters ->
                                        suspecters.union(unhealthy).size() >= shard.getQuorum()));
    }

    private boolean isLeaderHealthy() {
        return healthyMembers.size() >= shard.getQuorum()
                && healthyMembers.contains(newest.leader())
                && (newest.height() == 0
                        || shard.getNode(newest.leader()).getBootId()
                                == newest.leadership().bootId());
    }
}

package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.List;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.consensus.Warning;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedProducer;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Violation;

/** Observes one shard and throws a {@link Violation} when its {@link Property} fails. */
public abstract class Checker {
    final SimulatedShard shard;
    final Settings settings;
    private final Property property;

    Checker(SimulatedShard shard, Property property) {
        this.shard = shard;
        this.settings = shard.getSettings();
        this.property = property;
    }

    public static List<Checker> createAll(SimulatedShard shard) {
        return List.of(
                new QuorumReceiptChecker(shard),
                new DurabilityChecker(shard),
                new PrivateReceiptChecker(shard),
                new EscrowChecker(shard),
                new AgreementChecker(shard),
                new HashChainChecker(shard),
                new FreshReadChecker(shard),
                new AccountabilityChecker(shard),
                new MinorityChecker(shard),
                new ResumptionChecker(shard),
                new ProgressChecker(shard),
                new VoteRuleChecker(shard),
                new HonestBanChecker(shard),
                new StableLeaderChecker(shard),
                new MemoryChecker(shard));
    }

    public final Property getProperty() {
        return property;
    }

    public void onFaultChange() {}

    public void onSend(SimulatedNode node, Message message) {}

    public void onBlockWrite(SimulatedNode node, Block block) {}

    public void onCheckpoint(SimulatedNode node, List<Block> blocks, CertifiedHeader certified, LedgerState state) {}

    public void onEvidence(SimulatedNode node, Evidence evidence) {}

    public void onWarning(SimulatedNode node, Warning warning, int member, String detail) {}

    public void onAdmission(SimulatedNode node, Admission admission) {}

    public void onReceipt(SimulatedNode node, SimulatedProducer.Acknowledgement acknowledgement) {}

    /** {@code newestAtStart} is the highest header that any node had checkpointed when the read began. */
    public void onConfirmedRead(SimulatedNode node, long startMillis, BlockHeader newestAtStart) {}

    public void checkPeriodically() {}

    /** Adds a violation for each thing that must happen after healing and has not happened yet. */
    public void collectUnmetObligations(List<Supplier<Violation>> unmet) {}

    /** Runs once the shard has healed and no obligation is left. */
    public void checkFinalState() {}

    final void require(boolean condition, Supplier<String> description) {
        shard.require(property, condition, description);
    }

    final void expect(List<Supplier<Violation>> unmet, boolean condition, Supplier<String> description) {
        if (!condition) {
            unmet.add(() -> new Violation(property, shard, description.get()));
        }
    }
}

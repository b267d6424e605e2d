package org.balvane.auditlog.testkit.simulator.checkers;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedProducer;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.jspecify.annotations.Nullable;

/** P1: every receipt has valid signatures of two thirds plus one of the members of its epoch. */
final class QuorumReceiptChecker extends Checker {
    private @Nullable CertifiedHeader lastChecked;

    QuorumReceiptChecker(SimulatedShard shard) {
        super(shard, Property.P1_QUORUM_RECEIPT);
    }

    @Override
    public void onReceipt(SimulatedNode node, SimulatedProducer.Acknowledgement acknowledgement) {
        CertifiedHeader certified = acknowledgement.certified();
        if (certified.equals(lastChecked)) {
            return;
        }
        lastChecked = certified;
        ConfigurationChain chain = shard.getSimulation().getConsortium().getNewest();
        List<Member> members =
                chain.getConfiguration(certified.header().epoch()).members();
        Bytes message = certified.header().toCheckpoint().getSignedMessage();
        MemberSet voters = shard.getVoters(certified.header().epoch());
        int quorum = Settings.computeQuorum(voters);
        long validCount = certified.signatures().toMap().entrySet().stream()
                .filter(entry -> voters.contains(entry.getKey())
                        && chain.getVerifier()
                                .verify(members.get(entry.getKey()).signingKey(), message, entry.getValue()))
                .count();
        require(
                validCount >= quorum,
                () -> node + " issues a receipt with " + validCount + " valid signatures; expected " + quorum);
    }
}

package org.balvane.auditlog.testkit.liar;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;

/** See {@link Lie#REPLAY_BUNDLES} and {@link Lie#FORWARD_GAPS}. */
final class ForwardInterference implements Behavior {
    enum Kind {
        REPLAY,
        GAP
    }

    /** So far ahead that the leader never selects the bundle, and thus never checks its signature. */
    private static final long GAP_ENTRY_COUNT = 1L << 40;

    private final Liar liar;
    private final Kind kind;
    private final Map<ProducerId, Bundle> bundlesByProducer = new TreeMap<>();

    ForwardInterference(Liar liar, Kind kind) {
        this.liar = liar;
        this.kind = kind;
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        if (liar.getHonestMembers().contains(sender)) {
            recordBundles(message);
        }
        return true;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (message instanceof Forward) {
            recordBundles(message);
        }
        outlet.send(recipients, message);
    }

    @Override
    public void onTick() {
        BlockHeader header = liar.getNewestHeader();
        if (header == null) {
            return;
        }
        for (Bundle bundle : bundlesByProducer.values()) {
            liar.host.schedule(
                    liar.random.nextInt(LyingHost.TICK_MILLIS),
                    () -> liar.send(header.leader(), new Forward(header.epoch(), header.term(), null, bundle)));
        }
    }

    private void recordBundles(Message message) {
        List<Bundle> bundles = switch (message) {
            case Forward forward -> List.of(forward.bundle());
            case Escalation escalation -> List.of(escalation.bundle());
            case Proposal proposal ->
                Block.parse(proposal.header(), proposal.payload()).payload().bundles();
            default -> List.of();
        };
        for (Bundle bundle : bundles) {
            if (kind == Kind.REPLAY) {
                bundlesByProducer.put(bundle.getProducer(), bundle);
            } else {
                bundlesByProducer.computeIfAbsent(bundle.getProducer(), _ -> forgeBundleAfterGap(bundle));
            }
        }
    }

    private Bundle forgeBundleAfterGap(Bundle real) {
        return Bundle.sign(
                liar.origin,
                real.getProducer(),
                new ProducerState(GAP_ENTRY_COUNT, liar.drawHash()),
                List.of(new Entry(real.getEntries().getFirst().key(), LyingClient.TINY_DATA)),
                liar.getSigner());
    }
}

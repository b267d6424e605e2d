package org.balvane.auditlog.testkit.liar;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.node.relay.SiblingMessage;

/** Stands between a real replica and its host. With no {@link Lie} switched on, it changes nothing. */
public final class LyingHost extends ForwardingHost {
    static final int TICK_MILLIS = 100;

    private final Liar liar;
    private final Map<Lie, Behavior> behaviors = new EnumMap<>(Lie.class);
    private Behavior.Outlet outlet;

    /** {@code adminKey} is the member's own; with it the liar certifies a producer. */
    public LyingHost(ReplicaConfig config, int memberCount, ReplicaHost host, Signer adminKey, RandomGenerator random) {
        super(host);
        liar = new Liar(config, memberCount, host, adminKey, random);
        outlet = liar::send;
        host.schedule(TICK_MILLIS, this::tick);
    }

    static LyingHost createForRealProcess(ReplicaConfig config, ReplicaHost host, Signer adminKey) {
        LyingHost lyingHost = new LyingHost(
                config, config.genesis().getNewest().getSlotCount(), host, adminKey, new SplittableRandom());
        lyingHost.liar.isRealProcess = true;
        return lyingHost;
    }

    /** Must run on the replica's thread. A lie that stays on keeps its state. */
    public void setConspiracy(Conspiracy conspiracy) {
        liar.setConspiracy(conspiracy);
        Set<Lie> lies = conspiracy.lies();
        behaviors.keySet().retainAll(lies);
        lies.stream().sorted().forEach(lie -> behaviors.computeIfAbsent(lie, _ -> lie.createBehavior(liar)));
        outlet = liar::send;
        for (Behavior behavior : List.copyOf(behaviors.values()).reversed()) {
            Behavior.Outlet next = outlet;
            outlet = (recipients, message) -> behavior.send(recipients, message, next);
        }
    }

    /** Returns whether the replica receives {@code message}. */
    public boolean shouldDeliver(int sender, Message message) {
        liar.observe(message);
        boolean delivered = true;
        for (Behavior behavior : behaviors.values()) {
            delivered &= behavior.onMessage(sender, message);
        }
        return delivered;
    }

    public void observeSiblingMessage(SiblingMessage message) {
        behaviors.values().forEach(behavior -> behavior.onSiblingMessage(message));
    }

    /** A faulty leader leaves only when the others make it. */
    @Override
    public boolean permitsResignation() {
        return behaviors.isEmpty();
    }

    @Override
    public void send(MemberSet recipients, Message message) {
        liar.addPeers(recipients);
        liar.observeOutgoing(message);
        outlet.send(recipients, message);
    }

    private void tick() {
        behaviors.values().forEach(Behavior::onTick);
        host.schedule(TICK_MILLIS, this::tick);
    }
}

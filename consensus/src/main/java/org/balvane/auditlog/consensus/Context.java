package org.balvane.auditlog.consensus;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * What every part of a replica shares: its identity, its committee, and access to the host. The parts are
 * level-triggered: an event records a fact and calls {@link #markChanged}, and the replica then lets each part act on
 * the resulting state.
 */
final class Context {
    final ReplicaConfig config;
    final ReplicaStore store;
    final ReplicaListener listener;
    final int self;
    final MemberSet others;
    final Peers peers;
    final RandomGenerator random;

    private final ReplicaHost host;
    private Runnable advance = () -> {};
    private Committee committee;
    private @Nullable Signer signer;
    private boolean recovered;
    private boolean changed;
    private boolean advancing;
    private boolean isAdvanceScheduled;

    Context(ReplicaConfig config, ReplicaHost host, ReplicaStore store, ReplicaListener listener) {
        this.config = config;
        this.host = host;
        this.store = store;
        this.listener = listener;
        this.self = config.member();
        this.committee = config.genesis().getCommittee(config.shard());
        this.others = MemberSet.ofAll(committee.getMemberCount()).without(self);
        this.random = new SplittableRandom(config.bootId());
        this.peers = new Peers(committee.getMemberCount(), self, config.bootId(), host::getTimeMillis, random);
    }

    long getTimeMillis() {
        return host.getTimeMillis();
    }

    long getWallClockMillis() {
        return host.getWallClockMillis();
    }

    Committee getCommittee() {
        return committee;
    }

    Origin getOrigin() {
        return committee.origin();
    }

    int getEpoch() {
        return committee.getEpoch();
    }

    int getQuorum() {
        return committee.getQuorum();
    }

    /** Returns how many peers may be slow, or lose a chunk, without that being a sign of congestion. */
    int getStragglerLimit() {
        return committee.getFaultLimit() / 4;
    }

    void setCommittee(Committee newCommittee) {
        committee = newCommittee;
        signer = null;
        if (!selectSigner()) {
            listener.onWarning(
                    Warning.MISSING_KEY, self, "no local signing key is in the configuration of epoch " + getEpoch());
        }
    }

    /** Looks for the epoch's signing key, which an operator may add at any time. Returns whether there is one. */
    boolean selectSigner() {
        if (signer == null) {
            PublicKey expected = committee.configuration().members().get(self).signingKey();
            signer = config.signers().stream()
                    .filter(key -> key.getPublicKey().equals(expected))
                    .findFirst()
                    .orElse(null);
        }
        return signer != null;
    }

    boolean isRecovered() {
        return recovered;
    }

    void markRecovered() {
        recovered = true;
        markChanged();
    }

    boolean canVote() {
        return recovered && signer != null;
    }

    /** Requires {@link #canVote}. */
    Signer getSigner() {
        return Objects.requireNonNull(signer);
    }

    void send(int recipient, Message message) {
        send(MemberSet.of(recipient), message);
    }

    void send(MemberSet recipients, Message message) {
        MemberSet remote = recipients.intersect(others);
        if (!remote.isEmpty()) {
            host.send(remote, message);
        }
    }

    void broadcast(Message message) {
        host.send(others, message);
    }

    /** Mutes a peer whose message no honest node sends, which bounds the work that it can cause. */
    void reject(int sender, @Nullable String reason) {
        if (sender != self) {
            peers.mute(sender);
        }
        listener.onWarning(Warning.INVALID_MESSAGE, sender, String.valueOf(reason));
    }

    /** A check of data from a peer. */
    interface Check {
        void run() throws VerificationException;
    }

    /** Returns whether {@code check} passes, and rejects {@code sender} if it does not. */
    boolean verify(int sender, Check check) {
        try {
            check.run();
            return true;
        } catch (VerificationException e) {
            reject(sender, e.getMessage());
            return false;
        }
    }

    void schedule(long delayMillis, Runnable callback) {
        host.schedule(delayMillis, asEvent(callback));
    }

    <T> void compute(Supplier<T> task, Consumer<T> callback) {
        host.compute(task, result -> asEvent(() -> callback.accept(result)).run());
    }

    /** Wraps a callback from the host or the store so that the replica acts on its effects. */
    Runnable asEvent(Runnable callback) {
        return () -> {
            callback.run();
            markChanged();
            finishEvent();
        };
    }

    void setAdvance(Runnable newAdvance) {
        advance = newAdvance;
    }

    void markChanged() {
        changed = true;
    }

    /** Like {@link #finishEvent}, after the events that the host has queued already. */
    void finishEventLater() {
        if (changed && !isAdvanceScheduled) {
            isAdvanceScheduled = true;
            schedule(0, () -> isAdvanceScheduled = false);
        }
    }

    /** Advances the replica until its state is stable. A call from a listener during that loop only extends it. */
    void finishEvent() {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            while (changed) {
                changed = false;
                advance.run();
            }
        } finally {
            advancing = false;
        }
    }
}

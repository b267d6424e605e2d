package org.balvane.auditlog.consensus.runtime;

import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.ReplicaListener;
import org.balvane.auditlog.consensus.ReplicaStore;
import org.balvane.auditlog.consensus.Warning;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Limits;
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
public final class Context {
    /** A time before any event; adding or subtracting a duration cannot overflow. */
    public static final long NEVER = Long.MIN_VALUE / 4;

    /** The resolution of the periodic timers. */
    public static final long TICK_MILLIS = 50;

    private static final long MUTE_MILLIS = 5000;

    public final ReplicaConfig config;
    public final ReplicaStore store;
    public final ReplicaListener listener;
    public final int self;
    public final RandomGenerator random;

    private final ReplicaHost host;
    private final long startMillis;
    private final long[] mutedUntilMillis;
    private final WorkMeter writes = new WorkMeter();
    private final WorkMeter computations = new WorkMeter();
    private BiConsumer<MemberSet, Message> outlet;
    private Runnable advance = () -> {};
    private Committee committee;
    private MemberSet otherVoters;
    private MemberSet guests = MemberSet.EMPTY;
    private @Nullable Signer signer;
    private boolean recovered;
    private boolean changed;
    private boolean advancing;
    private boolean isAdvanceScheduled;

    public Context(ReplicaConfig config, ReplicaHost host, ReplicaStore store, ReplicaListener listener) {
        this.config = config;
        this.host = host;
        this.startMillis = host.getTimeMillis();
        this.outlet = host::send;
        this.store = store;
        this.listener = listener;
        this.self = config.member();
        this.committee = config.genesis().getCommittee(config.shard());
        this.otherVoters = committee.getVoters().without(self);
        this.random = new SplittableRandom(config.bootId());
        this.mutedUntilMillis = new long[Limits.MAX_MEMBER_COUNT];
        Arrays.fill(mutedUntilMillis, NEVER);
    }

    public long getTimeMillis() {
        return host.getTimeMillis() - startMillis;
    }

    public long getWallClockMillis() {
        return host.getWallClockMillis();
    }

    /** Unlike {@link #random}, which follows from the public boot id, this is unpredictable. */
    public Bytes generateSecret() {
        return host.generateSecret();
    }

    public boolean permitsResignation() {
        return host.permitsResignation();
    }

    public Committee getCommittee() {
        return committee;
    }

    public Origin getOrigin() {
        return committee.origin();
    }

    public int getEpoch() {
        return committee.getEpoch();
    }

    /** Like n, q and f, this belongs to the current epoch, so no part may store it. Tables by member have {@link Limits#MAX_MEMBER_COUNT} rows. */
    public MemberSet getOtherVoters() {
        return otherVoters;
    }

    /** Returns the peers outside the committee: learners, and the voters of other epochs. They take part only in catch-up. */
    public MemberSet getGuests() {
        return guests;
    }

    public void addGuests(MemberSet members) {
        guests = guests.union(members.subtract(otherVoters).without(self));
    }

    public boolean isVoter() {
        return committee.isVoter(self);
    }

    public int getVoterCount() {
        return committee.configuration().getVoterCount();
    }

    /** Returns a bound on the numbers of this node and its peers. */
    public int getSlotCount() {
        return guests.isEmpty() && isVoter() ? committee.configuration().getSlotCount() : Limits.MAX_MEMBER_COUNT;
    }

    public int getQuorum() {
        return committee.getQuorum();
    }

    /** Returns how many peers may be slow, or lose a chunk, without that being a sign of congestion. */
    public int getStragglerLimit() {
        return committee.getFaultLimit() / 4;
    }

    public void setCommittee(Committee newCommittee) {
        committee = newCommittee;
        otherVoters = committee.getVoters().without(self);
        guests = MemberSet.EMPTY;
        signer = null;
        if (isVoter() && !selectSigner()) {
            listener.onWarning(
                    Warning.MISSING_KEY, self, "no local signing key is in the configuration of epoch " + getEpoch());
        }
    }

    /** Looks for the epoch's signing key, which an operator may add at any time. Returns whether there is one. */
    public boolean selectSigner() {
        if (signer == null && isVoter()) {
            signer = findSigner(committee.configuration());
        }
        return signer != null;
    }

    /** Returns this member's key of {@code configuration}, or null if the node lacks it. */
    public @Nullable Signer findSigner(Configuration configuration) {
        PublicKey expected = configuration.members().get(self).signingKey();
        return config.signers().stream()
                .filter(key -> key.getPublicKey().equals(expected))
                .findFirst()
                .orElse(null);
    }

    public boolean isRecovered() {
        return recovered;
    }

    public void markRecovered() {
        recovered = true;
        markChanged();
    }

    public boolean canVote() {
        return recovered && signer != null;
    }

    /** Requires {@link #canVote}. */
    public Signer getSigner() {
        return Objects.requireNonNull(signer);
    }

    public void send(int recipient, Message message) {
        send(MemberSet.of(recipient), message);
    }

    public void send(MemberSet recipients, Message message) {
        MemberSet remote = recipients.intersect(otherVoters.union(guests));
        if (!remote.isEmpty()) {
            outlet.accept(remote, message);
        }
    }

    public void broadcast(Message message) {
        outlet.accept(otherVoters, message);
    }

    /** Mutes a peer whose message no honest node sends, which bounds the work that it can cause. */
    public void reject(int sender, @Nullable String reason) {
        if (sender != self) {
            mutedUntilMillis[sender] = getTimeMillis() + MUTE_MILLIS;
        }
        listener.onWarning(Warning.INVALID_MESSAGE, sender, String.valueOf(reason));
    }

    /** A check of data from a peer. */
    public interface Check {
        void run() throws VerificationException;
    }

    /** Returns whether {@code check} passes, and rejects {@code sender} if it does not. */
    public boolean verify(int sender, Check check) {
        try {
            check.run();
            return true;
        } catch (VerificationException e) {
            reject(sender, e.getMessage());
            return false;
        }
    }

    public void schedule(long delayMillis, Runnable callback) {
        host.schedule(delayMillis, asEvent(callback));
    }

    /** Like {@link #schedule}, for a {@code callback} that changes nothing on which another part acts. */
    public void scheduleWithoutAdvance(long delayMillis, Runnable callback) {
        host.schedule(delayMillis, callback);
    }

    public <T> void compute(Supplier<T> task, Consumer<T> callback) {
        long sequence = computations.startTask(getTimeMillis());
        host.compute(task, result -> {
            computations.finishTask(sequence, getTimeMillis());
            asEvent(() -> callback.accept(result)).run();
        });
    }

    /** Wraps a callback from the host or the store so that the replica acts on its effects. */
    public Runnable asEvent(Runnable callback) {
        return () -> {
            callback.run();
            markChanged();
            finishEvent();
        };
    }

    public void setAdvance(Runnable newAdvance) {
        advance = newAdvance;
    }

    public void markChanged() {
        changed = true;
    }

    /** Like {@link #finishEvent}, after the events that the host has queued already. */
    public void finishEventLater() {
        if (changed && !isAdvanceScheduled) {
            isAdvanceScheduled = true;
            schedule(0, () -> isAdvanceScheduled = false);
        }
    }

    /** Advances the replica until its state is stable. A call from a listener during that loop only extends it. */
    public void finishEvent() {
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

    /** Notes the start of a write, and returns the callback for its end. */
    public Runnable trackWrite(Runnable onDurable) {
        long sequence = writes.startTask(getTimeMillis());
        return asEvent(() -> {
            writes.finishTask(sequence, getTimeMillis());
            onDurable.run();
        });
    }

    public long getLeastWriteMillis() {
        return writes.getLeastMillis();
    }

    public long getOldestWriteAgeMillis() {
        return writes.getOldestAgeMillis(getTimeMillis());
    }

    /** Returns how long a computation and a write take at present. */
    public long getWorkMillis() {
        return computations.getDurationMillis(getTimeMillis()) + writes.getDurationMillis(getTimeMillis());
    }

    /** Sends all later messages through {@code newOutlet}. */
    public void setOutlet(BiConsumer<MemberSet, Message> newOutlet) {
        outlet = newOutlet;
    }

    public boolean isMuted(int member) {
        return getTimeMillis() < mutedUntilMillis[member];
    }
}

package org.balvane.auditlog.consensus.dissemination;

import java.util.function.BiConsumer;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.PrepareVoter;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * Delays a follower's relayed chunk while its early prepare vote waits for a sync, so that the transport sends both in one
 * batch. That saves one of the three batches per peer and block (journal/rounds-per-block.md).
 */
public final class RelayCoalescer {
    /** The saving grows with the member count, so the tolerated delay does too: 4 ms with 45 members. */
    private static final int MEMBERS_PER_DELAY_MILLISECOND = 10;

    private record Relay(MemberSet recipients, Chunk chunk) {}

    private final Context context;
    private final ProgressTracker progress;
    private final PrepareVoter prepareVoter;
    private final VoteParityPolicy voteParity;
    private final BiConsumer<MemberSet, Message> outlet;
    private @Nullable Relay delayedRelay;

    public RelayCoalescer(
            Context context,
            ProgressTracker progress,
            PrepareVoter prepareVoter,
            VoteParityPolicy voteParity,
            BiConsumer<MemberSet, Message> outlet) {
        this.context = context;
        this.progress = progress;
        this.prepareVoter = prepareVoter;
        this.voteParity = voteParity;
        this.outlet = outlet;
    }

    /** Passes {@code message} to the outlet, at once unless it is a relayed chunk. */
    @SuppressWarnings("ReferenceEquality")
    public void send(MemberSet recipients, Message message) {
        // A chunk for one peer is a leader's or a reply, which must be charged while its request is being served.
        if (!(message instanceof Chunk chunk) || recipients.size() < 2) {
            outlet.accept(recipients, message);
            return;
        }
        flushRelay();
        if (!isWorthDelaying()) {
            outlet.accept(recipients, chunk);
            return;
        }
        Relay relay = new Relay(recipients, chunk);
        delayedRelay = relay;
        context.markChanged();
        context.scheduleWithoutAdvance(getMaxDelayMillis(), () -> {
            if (delayedRelay == relay) {
                flushRelay();
            }
        });
    }

    /** Must follow {@link PrepareVoter#advance}, which sends the vote or starts its sync. */
    public void advance() {
        if (!prepareVoter.isAwaitingSync()) {
            flushRelay();
        }
    }

    /** A batch gets the parity of its best protected message, which for the votes of a bare quorum is too much for a chunk. */
    private boolean isWorthDelaying() {
        int absentCount = context.getOtherVoters()
                .subtract(progress.getPeers(PeerState.CURRENT))
                .size();
        return context.getLeastWriteMillis() < getMaxDelayMillis()
                && absentCount <= context.getCommittee().getFaultLimit() / 2
                && !voteParity.needsVoteParity();
    }

    private long getMaxDelayMillis() {
        return context.getVoterCount() / MEMBERS_PER_DELAY_MILLISECOND;
    }

    private void flushRelay() {
        Relay relay = delayedRelay;
        if (relay != null) {
            delayedRelay = null;
            outlet.accept(relay.recipients(), relay.chunk());
        }
    }
}

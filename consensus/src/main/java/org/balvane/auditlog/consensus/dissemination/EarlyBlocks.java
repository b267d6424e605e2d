package org.balvane.auditlog.consensus.dissemination;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Limits;

/**
 * Passes proposals and chunks to the receiver, and repeats those that overtook their term's election once it is known.
 * Fetching them instead takes two round trips, for which a bare quorum waits.
 */
public final class EarlyBlocks {

    /** Limits the number of one sender's messages too. */
    private static final int MIN_MESSAGE_BYTES = 32 * 1024;

    /** Shared equally. A node that has lost the election's announcement receives a round trip's worth of blocks before it. */
    private static final long TOTAL_BYTES = 45 * DeliveryWindow.MIN_BYTES;

    private final Context context;
    private final VoteJournal votes;
    private final BlockReceiver receiver;
    private final List<Runnable> deliveries = new ArrayList<>();
    private final int[] bytesBySender;
    private long replayedTerm;

    public EarlyBlocks(Context context, VoteJournal votes, BlockReceiver receiver) {
        this.context = context;
        this.votes = votes;
        this.receiver = receiver;
        this.bytesBySender = new int[Limits.MAX_MEMBER_COUNT];
    }

    public void onChunk(int sender, Chunk chunk) {
        if (tryReserve(sender, chunk.header().header(), chunk.data().length())) {
            Chunk copy = new Chunk(
                    chunk.header(), chunk.index(), chunk.proof(), chunk.data().copy());
            deliveries.add(() -> receiver.onChunk(sender, copy));
        }
        receiver.onChunk(sender, chunk);
    }

    public void onProposal(int sender, Proposal proposal) {
        Runnable delivery = () -> receiver.onPayload(sender, proposal.header(), proposal.payload());
        if (tryReserve(sender, proposal.header().header(), proposal.payload().length())) {
            deliveries.add(delivery);
        }
        delivery.run();
    }

    public void advance() {
        if (votes.getElection() != null && votes.getTerm() != replayedTerm) {
            replayedTerm = votes.getTerm();
            deliveries.forEach(Runnable::run);
            deliveries.clear();
            Arrays.fill(bytesBySender, 0);
        }
    }

    /** Returns whether a message of {@code header} is early, and its sender has room for it. */
    private boolean tryReserve(int sender, BlockHeader header, int length) {
        boolean isEarly =
                header.term() > votes.getTerm() || (header.term() == votes.getTerm() && votes.getElection() == null);
        int cost = Math.max(length, MIN_MESSAGE_BYTES);
        boolean isKept = isEarly
                && bytesBySender[sender] + cost
                        <= Math.max(DeliveryWindow.MIN_BYTES, TOTAL_BYTES / context.getVoterCount());
        bytesBySender[sender] += isKept ? cost : 0;
        return isKept;
    }
}

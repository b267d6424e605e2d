package org.balvane.auditlog.consensus.safety;

import static org.balvane.auditlog.consensus.message.EscrowPads.HEIGHT_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.message.EscrowPads;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.EscrowCode.Purpose;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.ledger.LedgerRule;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges pads with the other voters ahead of time, and adds the encrypted checkpoint signature to this node's commit
 * votes. All seeds follow from one secret per term, which is never stored and is erased when the term ends.
 */
public final class EscrowVoter {
    /** The time for the first pads of a term, or of a restarted node, to replace those that the peers hold. */
    private static final long START_DELAY_MILLIS = 250;

    /** The current batch and the next. */
    private static final int HELD_BATCH_COUNT = 2;

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;

    /** By sender, then by batch index modulo the array's length. */
    private final @Nullable EscrowPads[][] receivedPads = new EscrowPads[Limits.MAX_MEMBER_COUNT][HELD_BATCH_COUNT];

    /** Null until the term has a checkpoint, so that failing terms exchange no pads. */
    private @Nullable Bytes secret;

    private long startMillis;
    private long newestBatchIndex;

    public EscrowVoter(Context context, BlockTree tree, VoteJournal votes, CertifiedHead head) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
    }

    static EscrowCode createCode(Context context) {
        return new EscrowCode(
                context.getCommittee().getVoters(),
                context.getQuorum(),
                context.getCommittee().getFaultLimit());
    }

    public void onPads(int sender, EscrowPads pads) {
        receivedPads[sender][(int) (pads.batchIndex() % HELD_BATCH_COUNT)] = pads;
    }

    public void onPeerConnected(int member) {
        if (secret != null) {
            sendPads(secret, MemberSet.of(member), newestBatchIndex - 1);
        }
    }

    public void onTermChange() {
        if (secret != null) {
            Arrays.fill(secret.array(), (byte) 0);
            secret = null;
        }
        for (@Nullable EscrowPads[] batches : receivedPads) {
            for (int index = 0; index < HELD_BATCH_COUNT; index++) {
                EscrowPads pads = batches[index];
                if (pads != null
                        && !votes.isCurrent(pads.epoch(), pads.term())
                        && !votes.isBehind(pads.epoch(), pads.term())) {
                    batches[index] = null;
                }
            }
        }
    }

    /** Keeps the peers supplied with pads for at least half a batch above this node's lock. */
    public void advance() {
        PrepareCertificate lock = votes.get().lock();
        long height = Math.max(head.getHeight(), lock == null ? 0 : lock.block().height());
        long batchIndex = (height + HEIGHT_COUNT / 2) / HEIGHT_COUNT;
        if (secret == null) {
            if (!context.canVote()
                    || !head.isTermEstablished()
                    || !tree.getRoot().isActive(LedgerRule.SIGNATURE_ESCROW)) {
                return;
            }
            secret = context.generateSecret();
            startMillis = context.getTimeMillis();
            newestBatchIndex = -1;
        }
        if (batchIndex > newestBatchIndex) {
            long firstBatchIndex = Math.max(newestBatchIndex + 1, height / HEIGHT_COUNT);
            newestBatchIndex = batchIndex;
            sendPads(secret, context.getOtherVoters(), firstBatchIndex);
        }
    }

    /**
     * Returns the commit vote for the block of {@code state}, which must be this node's synced lock in the current term.
     * A block that ends its term gets a plain one: its checkpoint must reach nodes that have left the term.
     */
    CommitVote createVote(LedgerState state, Supplier<Signature> signCheckpoint) {
        BlockId id = state.getId();
        if (secret == null
                || context.getTimeMillis() < startMillis + START_DELAY_MILLIS
                || state.getHeader().handover() != Handover.NONE
                || state.isEpochClosed()) {
            return new Commit(id);
        }
        EscrowCode code = createCode(context);
        int padLength = code.getPadLength();
        MemberSet senders = context.getOtherVoters().filter(member -> findPad(member, id, padLength) != null);
        if (senders.size() + 1 < context.getQuorum()) {
            return new Commit(id);
        }
        Bytes seed = deriveSeed(secret, id.height(), Purpose.SEED);
        Bytes ownPad = code.selectPad(code.expandSeed(seed), context.self);
        Bytes substitutes = code.expandSeed(deriveSeed(secret, id.height(), Purpose.SUBSTITUTE_SEED));
        return new EscrowCommit(id, seed, code.encrypt(signCheckpoint.get(), senders.with(context.self), member -> {
            Bytes pad = member == context.self ? ownPad : findPad(member, id, padLength);
            return pad != null ? pad : code.selectPad(substitutes, member);
        }));
    }

    private @Nullable Bytes findPad(int sender, BlockId block, int padLength) {
        long batchIndex = block.height() / HEIGHT_COUNT;
        EscrowPads pads = receivedPads[sender][(int) (batchIndex % HELD_BATCH_COUNT)];
        return pads != null
                        && pads.epoch() == block.epoch()
                        && pads.term() == block.term()
                        && pads.batchIndex() == batchIndex
                        && pads.pads().length() == HEIGHT_COUNT * padLength
                ? pads.pads().slice((int) (block.height() % HEIGHT_COUNT) * padLength, padLength)
                : null;
    }

    private void sendPads(Bytes termSecret, MemberSet recipients, long firstBatchIndex) {
        EscrowCode code = createCode(context);
        for (long batchIndex = Math.max(0, firstBatchIndex); batchIndex <= newestBatchIndex; batchIndex++) {
            List<Bytes> padsByHeight = new ArrayList<>();
            for (int offset = 0; offset < HEIGHT_COUNT; offset++) {
                padsByHeight.add(
                        code.expandSeed(deriveSeed(termSecret, batchIndex * HEIGHT_COUNT + offset, Purpose.SEED)));
            }
            for (int member : recipients.intersect(context.getCommittee().getVoters())) {
                Encoder encoder = new Encoder(HEIGHT_COUNT * code.getPadLength());
                padsByHeight.forEach(pads -> encoder.writeRaw(code.selectPad(pads, member)));
                context.send(
                        member, new EscrowPads(context.getEpoch(), votes.getTerm(), batchIndex, encoder.toBytes()));
            }
        }
    }

    private Bytes deriveSeed(Bytes termSecret, long height, Purpose purpose) {
        Encoder input = new Encoder(64)
                .writeRaw(termSecret)
                .writeU32(context.getEpoch())
                .writeI64(votes.getTerm())
                .writeI64(height);
        return EscrowCode.expand(purpose, input.toBytes(), EscrowCommit.SEED_LENGTH);
    }
}

package org.balvane.auditlog.consensus.lanes;

import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.congestion.BlockWindow;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.runtime.Context;

/** Limits what each lane may have broadcast and not yet checkpointed. The limit follows what the log takes from the lane. */
final class LaneCredit {
    /** Receivers allow this multiple of what a sender allows itself, because they checkpoint at different times. */
    private static final int RECEIVER_FACTOR = 2;

    private static final class Account {
        final DeliveryWindow window = new DeliveryWindow();
        long weight;

        /** The chunk bytes that this node has relayed for the lane, less the lane's bytes that the log has taken since. */
        long relayedBytes;
    }

    private final Context context;
    private final BlockWindow blockWindow;
    private final List<Account> accounts;

    LaneCredit(Context context, BlockWindow blockWindow) {
        this.context = context;
        this.blockWindow = blockWindow;
        this.accounts = Stream.generate(Account::new)
                .limit(context.getCommittee().getMemberCount())
                .toList();
    }

    void addWeight(int lane, long weight) {
        accounts.get(lane).weight += weight;
    }

    void recordCheckpointed(int lane, long weight) {
        Account account = accounts.get(lane);
        account.window.recordDelivery(context.getTimeMillis(), weight, 2 * blockWindow.getPeriodMillis());
        account.relayedBytes = Math.max(0, account.relayedBytes - weight);
    }

    /** Returns the weight that the owner of {@code lane} allows itself. */
    long getLimit(int lane) {
        return accounts.get(lane)
                .window
                .getBytes(Math.max(2 * DeliveryWindow.MIN_BYTES, DeliveryWindow.MAX_BYTES / accounts.size()));
    }

    boolean canSend() {
        return accounts.get(context.self).weight < getLimit(context.self);
    }

    boolean canReceive(int lane) {
        return accounts.get(lane).weight < RECEIVER_FACTOR * getLimit(lane);
    }

    /** Relaying multiplies a chunk by the member count, so a lane whose chunks never reach the log gets little of it. */
    boolean tryRelay(int lane, int chunkLength) {
        Account account = accounts.get(lane);
        if (account.relayedBytes >= getRelayLimit(lane) || !canReceive(lane)) {
            return false;
        }
        account.relayedBytes += chunkLength + Message.PACKET_BYTES;
        return true;
    }

    /** Returns relay credit as fast as bundles expire. */
    void tick() {
        for (int lane : context.others) {
            Account account = accounts.get(lane);
            account.relayedBytes = Math.max(
                    0, account.relayedBytes - getRelayLimit(lane) * Context.TICK_MILLIS / LaneStore.EXPIRY_MILLIS);
        }
    }

    private long getRelayLimit(int lane) {
        return getLimit(lane) / (1 + context.getStragglerLimit());
    }
}

package org.balvane.auditlog.consensus.dissemination;

import java.util.function.Function;
import org.balvane.auditlog.consensus.message.DisseminationMessage;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** Gets the payloads of new blocks from the leader to all nodes. Blocks that it does not deliver are left to state sync. */
public interface Dissemination {
    /** A payload in the form in which it travels. The header commits to {@code dataChunkCount} and {@code chunkRoot}. */
    interface Encoding {
        int dataChunkCount();

        Hash chunkRoot();

        /** Sends the payload under its signed header. {@code pending} is null if the root has passed its height. */
        void send(Block block, @Nullable PendingBlock pending);
    }

    /** Returns the leader's function that encodes the payload of the block after {@code parent}. It may run on any thread. */
    Function<Bytes, Encoding> createEncoder(LedgerState parent, Leadership leadership);

    /** Returns the largest payload that the leader should send at present. */
    long getMaxPayloadBytes();

    /** Returns the time between blocks below which their fixed costs would saturate limited links. */
    long getMinIntervalMillis();

    void onMessage(int sender, DisseminationMessage message);

    /** Returns whether parts of {@code block} are still expected or being repaired. */
    boolean isReceiving(PendingBlock block);

    void advance();
}

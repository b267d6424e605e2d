package org.balvane.auditlog.node.intake;

import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.RangeReply;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.TaggedCodec;

/**
 * Decides from the type, length and sender of a consensus message whether it is buffered and decoded. It observes the
 * replica's requests, each of which admits one reply. The package Javadoc has the table. Not thread-safe.
 */
public final class MessageFilter {
    /** What any peer may send unrequested: an escalated run of bundles, or a configuration. */
    static final int MAX_UNREQUESTED_LENGTH = TaggedCodec.SHORT_MESSAGE_BYTES + Limits.MAX_CONFIGURATION_BYTES;

    /** @param maxOpenCount bounds the replies that a peer can accumulate by leaving requests unanswered */
    private record Exchange(
            Class<? extends Message> requestType, Class<? extends Message> replyType, int maxOpenCount) {}

    private static final List<Exchange> EXCHANGES = List.of(
            new Exchange(SnapshotRequest.class, SnapshotReply.class, 2),
            new Exchange(RangeRequest.class, RangeReply.class, 16),
            new Exchange(PayloadRequest.class, PayloadReply.class, 1024));

    /** The types whose decoding allocates and validates in proportion to their length, and that no block waits for. */
    private static final Set<Class<? extends Message>> BACKGROUND_TYPES =
            Set.of(SnapshotReply.class, RangeReply.class, RecordOffer.class);

    private final IntSupplier getLeader;
    private final Supplier<Configuration> getConfiguration;

    /** By index in {@link #EXCHANGES}, then by member. */
    private final int[][] openRequestCounts;

    /** @param getLeader yields the leader of the current term, or -1 */
    public MessageFilter(Supplier<Configuration> getConfiguration, IntSupplier getLeader) {
        this.getLeader = getLeader;
        this.getConfiguration = getConfiguration;
        this.openRequestCounts = new int[EXCHANGES.size()][Limits.MAX_MEMBER_COUNT];
    }

    /** Returns whether a long message of {@code type} belongs in the {@link BackgroundDecoder}. */
    public static boolean isDecodedInBackground(Class<? extends Message> type) {
        return BACKGROUND_TYPES.contains(type);
    }

    public void recordSentMessage(MemberSet recipients, Message message) {
        for (int index = 0; index < EXCHANGES.size(); index++) {
            Exchange exchange = EXCHANGES.get(index);
            if (message.getClass() == exchange.requestType()) {
                int[] openCounts = openRequestCounts[index];
                recipients.forEach(
                        member -> openCounts[member] = Math.min(openCounts[member] + 1, exchange.maxOpenCount()));
            }
        }
    }

    /** Call it once per message. Throws {@link FormatException} if {@code tag} is unknown or {@code length} is over its limit. */
    public boolean admitMessage(int sender, int tag, int length) {
        Class<? extends Message> type = Message.CODEC.checkType(tag, length);
        for (int index = 0; index < EXCHANGES.size(); index++) {
            Exchange exchange = EXCHANGES.get(index);
            if (type == exchange.replyType()) {
                return tryCloseRequest(openRequestCounts[index], sender);
            }
        }
        if (type == Chunk.class || type == ChunkReply.class) {
            return length
                    <= TaggedCodec.SHORT_MESSAGE_BYTES
                            + Limits.MAX_PAYLOAD_BYTES / (getConfiguration.get().getFaultLimit() + 1);
        }
        return length <= MAX_UNREQUESTED_LENGTH || sender == getLeader.getAsInt();
    }

    private static boolean tryCloseRequest(int[] openCounts, int sender) {
        if (openCounts[sender] == 0) {
            return false;
        }
        openCounts[sender]--;
        return true;
    }
}

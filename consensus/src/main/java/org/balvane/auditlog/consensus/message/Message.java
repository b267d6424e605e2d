package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.TaggedCodec;

/**
 * A message between two nodes of one shard. The transport authenticates its sender. A released encoding never changes: a changed message takes a
 * new tag, and is sent only once the log has activated its ledger version (docs/architecture.md).
 */
public sealed interface Message extends Encodable
        permits DisseminationMessage,
                Heartbeat,
                Prepare,
                EarlyPrepare,
                CommitVote,
                EscrowPads,
                CheckpointVote,
                Forward,
                ForwardRequest,
                Escalation,
                RecordOffer,
                EvidenceRequest,
                Status,
                Suspicion,
                TermAnnouncement,
                Ballot,
                LotteryTicket,
                RecoveryRequest,
                RecoveryReply,
                LockRequest,
                LockReply,
                HeaderRequest,
                HeaderReply,
                HeaderOffer,
                RangeRequest,
                RangeMessage,
                PayloadRequest,
                PayloadReply,
                HistoryMissing,
                SnapshotRequest,
                SnapshotReply,
                VoteRequest {
    @SuppressWarnings("ClassInitializationDeadlock") // Class literals and method references initialize no subclass.
    TaggedCodec<Message> CODEC = new TaggedCodec<Message>("message", TaggedCodec.SHORT_MESSAGE_BYTES)
            .register(0, Chunk.class, Chunk::readFrom, Limits.MAX_PAYLOAD_BYTES)
            .register(1, Proposal.class, Proposal::readFrom, Limits.MAX_PAYLOAD_BYTES)
            .register(2, Prepare.class, Prepare::readFrom)
            .register(3, Commit.class, Commit::readFrom)
            .register(61, EscrowCommit.class, EscrowCommit::readFrom)
            .register(62, EscrowPads.class, EscrowPads::readFrom)
            .register(4, CheckpointVote.class, CheckpointVote::readFrom)
            .register(5, Forward.class, Forward::readFrom, 2 * Limits.MAX_SUBMITTED_BUNDLE_BYTES)
            .register(6, ForwardRequest.class, ForwardRequest::readFrom)
            .register(7, Escalation.class, Escalation::readFrom, 2 * Limits.MAX_SUBMITTED_BUNDLE_BYTES)
            // Tag 60 is retired.
            .register(8, RecordOffer.class, RecordOffer::readFrom, Limits.MAX_CONFIGURATION_BYTES)
            .register(43, EvidenceRequest.class, EvidenceRequest::readFrom)
            .register(9, Status.class, Status::readFrom)
            .register(10, Suspicion.class, Suspicion::readFrom)
            .register(11, TermAnnouncement.class, TermAnnouncement::readFrom)
            .register(12, Ballot.class, Ballot::readFrom)
            .register(42, LotteryTicket.class, LotteryTicket::readFrom)
            .register(13, RecoveryRequest.class, RecoveryRequest::readFrom)
            .register(14, RecoveryReply.class, RecoveryReply::readFrom)
            .register(15, LockRequest.class, LockRequest::readFrom)
            .register(16, LockReply.class, LockReply::readFrom)
            .register(17, HeaderRequest.class, HeaderRequest::readFrom)
            .register(18, HeaderReply.class, HeaderReply::readFrom)
            .register(40, HeaderOffer.class, HeaderOffer::readFrom)
            .register(19, RangeRequest.class, RangeRequest::readFrom)
            .register(
                    20,
                    RangeReply.class,
                    RangeReply::readFrom,
                    HeaderReply.HEADER_BYTES * CertifiedRange.MAX_ANCESTOR_COUNT)
            .register(41, RangeOffer.class, RangeOffer::readFrom)
            .register(21, PayloadRequest.class, PayloadRequest::readFrom)
            .register(22, PayloadReply.class, PayloadReply::readFrom, Limits.MAX_PAYLOAD_BYTES)
            .register(23, ChunkReply.class, ChunkReply::readFrom, Limits.MAX_PAYLOAD_BYTES)
            .register(24, HistoryMissing.class, HistoryMissing::readFrom)
            .register(25, SnapshotRequest.class, SnapshotRequest::readFrom)
            .register(26, SnapshotReply.class, SnapshotReply::readFrom, SnapshotReply.MAX_SNAPSHOT_BYTES)
            .register(27, VoteRequest.class, decoder -> new VoteRequest())
            .register(29, EarlyPrepare.class, EarlyPrepare::readFrom)
            .register(30, Heartbeat.class, Heartbeat::readFrom)
            .register(50, RelayReport.class, RelayReport::readFrom)
            .register(31, ChunkRequest.class, ChunkRequest::readFrom);

    int PACKET_BYTES = 1500;

    default Delivery getDelivery() {
        return Delivery.CONTROL;
    }

    default Priority getPriority() {
        return Priority.CONTROL;
    }

    /** Returns whether its sender can use it to draw replies at will. */
    default boolean isRequest() {
        return switch (this) {
            case Status _,
                    VoteRequest _,
                    LockRequest _,
                    EvidenceRequest _,
                    RecoveryRequest _,
                    ForwardRequest _,
                    ChunkRequest _,
                    HeaderRequest _,
                    RangeRequest _,
                    PayloadRequest _,
                    SnapshotRequest _ -> true;
            default -> false;
        };
    }

    /** Returns whether a peer that is no voter may send it: it then counts toward no quorum, and its content is verified. */
    default boolean isAcceptedFromGuest() {
        return switch (this) {
            case Heartbeat _,
                    Status _,
                    RecordOffer _,
                    EvidenceRequest _,
                    RecoveryRequest _,
                    HeaderRequest _,
                    HeaderReply _,
                    RangeRequest _,
                    RangeMessage _,
                    PayloadRequest _,
                    PayloadReply _,
                    HistoryMissing _,
                    SnapshotRequest _,
                    SnapshotReply _ -> true;
            default -> false;
        };
    }

    /** Returns the length of the entries or the chunk that it carries. */
    default int getDataLength() {
        return 0;
    }

    /** Returns about what it takes of a link: data comes with a header and a packet of parity, and a vote is a short packet. */
    default int estimateWireBytes() {
        return getDataLength() + (getPriority() == Priority.CONTROL ? PACKET_BYTES / 8 : PACKET_BYTES);
    }
}

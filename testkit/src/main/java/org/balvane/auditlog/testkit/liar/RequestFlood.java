package org.balvane.auditlog.testkit.liar;

import java.util.List;
import org.balvane.auditlog.consensus.message.ChunkRequest;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.LockRequest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.message.RecoveryRequest;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.VoteRequest;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;

/** Sends short, valid requests that have long replies. See {@link Lie#FLOOD_CHUNK_REQUESTS} and the lies that follow it. */
final class RequestFlood implements Behavior {
    enum Kind {
        CHUNK,
        PAYLOAD,
        LEADER_PAYLOAD,
        HEADER,
        SNAPSHOT,
        CONTROL
    }

    private static final int REQUESTS_PER_TICK = 20;

    private final Liar liar;
    private final Kind kind;

    RequestFlood(Liar liar, Kind kind) {
        this.liar = liar;
        this.kind = kind;
    }

    @Override
    public void onTick() {
        for (int index = 0; index < REQUESTS_PER_TICK; index++) {
            liar.host.schedule((long) index * LyingHost.TICK_MILLIS / REQUESTS_PER_TICK, this::sendRequest);
        }
    }

    private void sendRequest() {
        BlockHeader header = liar.getNewestHeader();
        if (header != null && header.height() > 0) {
            liar.send(
                    kind == Kind.LEADER_PAYLOAD ? MemberSet.of(header.leader()) : liar.getHonestMembers(),
                    RandomChoices.choose(liar.random, createRequests(header)));
        }
    }

    private List<Message> createRequests(BlockHeader header) {
        long height = header.height();
        Hash hash = header.computeHash();
        MemberSet allIndexes = MemberSet.ofAll(liar.memberCount);
        Status status = liar.getStatus();
        return switch (kind) {
            case CHUNK ->
                List.of(
                        new ChunkRequest(height, hash, MemberSet.EMPTY),
                        new ChunkRequest(height, hash, allIndexes),
                        new ChunkRequest(height - 1, header.parentHash(), allIndexes));
            case PAYLOAD, LEADER_PAYLOAD ->
                List.of(new PayloadRequest(height, hash), new PayloadRequest(1 + liar.random.nextLong(height), hash));
            case HEADER ->
                List.of(
                        new HeaderRequest(height, hash, liar.random.nextLong(height)),
                        new RangeRequest(1 + liar.random.nextLong(height)));
            case SNAPSHOT -> List.of(new SnapshotRequest(0));
            case CONTROL ->
                List.of(
                        new VoteRequest(),
                        new LockRequest(liar.random.nextLong()),
                        new RecoveryRequest(status.bootId()),
                        new Status(status.bootId(), status.epoch(), 0, false, 0, 0));
        };
    }
}

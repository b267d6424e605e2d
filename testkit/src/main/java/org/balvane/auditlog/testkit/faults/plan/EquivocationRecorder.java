package org.balvane.auditlog.testkit.faults.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.testkit.liar.ForwardingHost;

/** Stands between a lying replica and its network, and records the first conflicting proposals of each of its terms. */
final class EquivocationRecorder extends ForwardingHost {
    private static final int MAX_HEIGHT_COUNT = 64;

    private final int member;
    private final Predicate<SignedHeader> isAuthentic;
    private final BooleanSupplier hasLied;
    private final Consumer<Event> history;

    /** The recipients of each header that this member proposed in {@code proposedTerm}, by height. */
    private final NavigableMap<Long, Map<BlockHeader, MemberSet>> proposals = new TreeMap<>();

    private final long[] heardMillis = new long[Limits.MAX_MEMBER_COUNT];
    private long proposedTerm = -1;
    private long recordedTerm = -1;

    EquivocationRecorder(
            int member,
            ReplicaHost host,
            Predicate<SignedHeader> isAuthentic,
            BooleanSupplier hasLied,
            Consumer<Event> history) {
        super(host);
        this.member = member;
        this.isAuthentic = isAuthentic;
        this.hasLied = hasLied;
        this.history = history;
    }

    void observeIncoming(int sender) {
        heardMillis[sender] = host.getWallClockMillis();
    }

    @Override
    public void send(MemberSet recipients, Message message) {
        switch (message) {
            case Proposal proposal -> observeHeader(recipients, proposal.header());
            case Chunk chunk -> observeHeader(recipients, chunk.header());
            default -> {}
        }
        host.send(recipients, message);
    }

    private void observeHeader(MemberSet recipients, SignedHeader signed) {
        BlockHeader header = signed.header();
        // A lie may send headers with invalid signatures, which prove nothing.
        if (header.leader() != member || !isAuthentic.test(signed)) {
            return;
        }
        if (header.term() != proposedTerm) {
            proposedTerm = header.term();
            proposals.clear();
        }
        Map<BlockHeader, MemberSet> versions = proposals.computeIfAbsent(header.height(), _ -> new LinkedHashMap<>());
        versions.merge(header, recipients, MemberSet::union);
        if (proposals.size() > MAX_HEIGHT_COUNT) {
            proposals.pollFirstEntry();
        }
        if (versions.size() > 1 && proposedTerm != recordedTerm) {
            recordedTerm = proposedTerm;
            recordEquivocation(proposedTerm, versions);
        }
    }

    /** {@code versions} gains recipients while the block's other chunks are sent. */
    private void recordEquivocation(long term, Map<BlockHeader, MemberSet> versions) {
        long timeMillis = host.getWallClockMillis();
        if (!hasLied.getAsBoolean()) {
            history.accept(new Event.Defect(
                    timeMillis,
                    "member %d sent conflicting proposals in term %d without a lie".formatted(member, term)));
            return;
        }
        for (boolean isActive : List.of(true, false)) {
            history.accept(new Event.Fault(member, FaultKind.EQUIVOCATED, isActive, List.of(), timeMillis, timeMillis));
        }
        host.schedule(Event.Equivocation.DELIVERY_MILLIS, () -> {
            List<List<Integer>> recipients = versions.values().stream()
                    .map(members -> IntStream.of(members.toArray())
                            .filter(peer -> heardMillis[peer] >= timeMillis - Event.Equivocation.DELIVERY_MILLIS)
                            .boxed()
                            .toList())
                    .toList();
            history.accept(new Event.Equivocation(member, timeMillis, recipients));
        });
    }
}

package org.balvane.auditlog.checker.verdict;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;

/**
 * The faults of all members over time. Each fault begins and ends within a known interval, so a state is either certain
 * or only possible: P7 is judged by the faults that were certain, and P8 by those that were possible.
 */
final class FaultTimeline {
    private static final long NEVER_MILLIS = Long.MAX_VALUE / 2;

    /** An append that was sent this long before a fault may be in flight when it begins, or be the last one before it. */
    private static final long IN_FLIGHT_MILLIS = 1000;

    private static final Set<FaultKind> STOPPED_KINDS = EnumSet.of(FaultKind.DOWN, FaultKind.PAUSED);
    private static final Set<FaultKind> UNHEALTHY_KINDS =
            EnumSet.complementOf(EnumSet.of(FaultKind.BLOCKED, FaultKind.CLIENT_DOWN));

    /** A time in which {@code member} sent load to a quorum whose members were all healthy and connected throughout. */
    record HealthyPeriod(int member, long startMillis, long endMillis) {}

    /** One fault, from the event that began it to the event that ended or replaced it. */
    private record Span(Event.Fault begin, long earliestEndMillis, long latestEndMillis) {}

    private final int memberCount;
    private final VoterTimeline voters;
    private final long clockErrorMillis;
    private final List<Span> spans = new ArrayList<>();
    private final NavigableSet<Long> faultStartsMillis = new TreeSet<>();

    FaultTimeline(int memberCount, VoterTimeline voters, List<Event.Fault> faults, long clockErrorMillis) {
        this.memberCount = memberCount;
        this.voters = voters;
        this.clockErrorMillis = clockErrorMillis;
        Map<List<Object>, Event.Fault> activeFaults = new HashMap<>();
        for (Event.Fault fault : faults.stream()
                .sorted(Comparator.comparingLong(Event.Fault::startMillis))
                .toList()) {
            List<Object> key = List.of(fault.member(), fault.kind());
            Event.Fault previous = fault.isActive() ? activeFaults.put(key, fault) : activeFaults.remove(key);
            if (previous != null) {
                spans.add(new Span(previous, fault.startMillis(), fault.endMillis()));
            }
        }
        activeFaults.values().forEach(fault -> spans.add(new Span(fault, NEVER_MILLIS, NEVER_MILLIS)));
        spans.forEach(span -> faultStartsMillis.add(span.begin().startMillis()));
    }

    /** Returns the start of the fault that caused a pause from {@code sentMillis}, or that time if no fault did. */
    long findPauseCauseMillis(long sentMillis) {
        Long nextMillis = faultStartsMillis.ceiling(sentMillis);
        return nextMillis != null && nextMillis - sentMillis <= IN_FLIGHT_MILLIS ? nextMillis : sentMillis;
    }

    Set<Integer> findMembersWith(FaultKind kind) {
        return spans.stream()
                .map(Span::begin)
                .filter(fault -> fault.kind() == kind)
                .map(Event.Fault::member)
                .collect(Collectors.toSet());
    }

    /**
     * Returns false only if faults that lasted from the start of {@code operation} until {@code endMillis} left fewer than
     * a quorum of its signers connected or, without signers, fewer than a quorum reachable from its member's host.
     */
    boolean mayReachQuorum(Operation operation, long endMillis) {
        List<Event.Fault> faults =
                findFaults(span -> span.begin().endMillis() + clockErrorMillis < operation.getStartMillis()
                        && endMillis < span.earliestEndMillis() - clockErrorMillis);
        if (faults.isEmpty()) {
            return true;
        }
        BitSet runningMembers = findMembersWithout(faults, STOPPED_KINDS);
        List<BitSet> blockedPeers = findBlockedPeers(faults);
        List<Integer> signers = operation.signers();
        VoterTimeline.Committees committees = voters.findCommittees(operation.getStartMillis(), endMillis);
        if (signers.isEmpty()) {
            return committees.isQuorumOfAny(findReachableMembers(operation.member(), runningMembers, blockedPeers));
        }
        BitSet signerSet = new BitSet();
        signers.forEach(signerSet::set);
        return signers.stream().anyMatch(signer -> {
            BitSet side = findReachableMembers(signer, runningMembers, blockedPeers);
            side.and(signerSet);
            return committees.isQuorumOfAny(side);
        });
    }

    /** Returns the members that formed a connected quorum throughout the interval, with no fault but the lies of {@code liars}. */
    BitSet findStableQuorum(long startMillis, long endMillis, Set<Integer> liars) {
        return findHealthyQuorum(
                voters.findCommittees(startMillis, endMillis),
                findPossibleFaults(startMillis, endMillis).stream()
                        .filter(fault -> fault.kind() != FaultKind.EQUIVOCATED
                                && !(fault.kind() == FaultKind.LYING && liars.contains(fault.member())))
                        .toList());
    }

    /** With {@code isExternal}, the clients of members outside the quorum reach it too. */
    List<HealthyPeriod> findHealthyPeriods(boolean isExternal) {
        return findQuorumPeriods(isExternal, Set.of());
    }

    /** Like {@link #findHealthyPeriods}, but the quorum may need members with a slow link or disk. */
    List<HealthyPeriod> findConnectedPeriods(boolean isExternal) {
        return findQuorumPeriods(isExternal, EnumSet.of(FaultKind.SLOW_LINK, FaultKind.SLOW_DISK));
    }

    private List<HealthyPeriod> findQuorumPeriods(boolean isExternal, Set<FaultKind> ignoredKinds) {
        record State(long timeMillis, VoterTimeline.Committees committees, BitSet side, BitSet senders) {
            BitSet findUnhealthyVoters() {
                BitSet members = committees.collectVoters();
                members.andNot(side);
                return members;
            }
        }
        SortedSet<Long> boundaries = voters.streamBoundaries().collect(Collectors.toCollection(TreeSet::new));
        for (Span span : spans) {
            boundaries.add(span.begin().startMillis() - clockErrorMillis);
            boundaries.add(span.latestEndMillis() + clockErrorMillis);
        }
        List<State> states = new ArrayList<>();
        for (long time : boundaries.headSet(NEVER_MILLIS)) {
            List<Event.Fault> faults = findPossibleFaults(time, time).stream()
                    .filter(fault -> !ignoredKinds.contains(fault.kind()))
                    .toList();
            VoterTimeline.Committees committees = voters.findCommittees(time, time);
            BitSet side = findHealthyQuorum(committees, faults);
            BitSet senders = findMembersWithout(faults, EnumSet.of(FaultKind.CLIENT_DOWN));
            if (!isExternal || side.isEmpty()) {
                senders.and(side);
            }
            states.add(new State(time, committees, side, senders));
        }
        List<HealthyPeriod> periods = new ArrayList<>();
        long[] coveredUntilMillis = new long[memberCount];
        for (int index = 0; index < states.size(); index++) {
            State first = states.get(index);
            BitSet senders = (BitSet) first.senders().clone();
            BitSet unstableMembers = first.findUnhealthyVoters();
            for (int next = index + 1; next < states.size() && !senders.isEmpty(); next++) {
                State later = states.get(next);
                // A member that joins or leaves counts for the epochs in which it votes.
                unstableMembers.or(later.findUnhealthyVoters());
                BitSet stableSide = (BitSet) later.side().clone();
                stableSide.andNot(unstableMembers);
                boolean hasQuorum = later.committees().isQuorumOfAll(stableSide);
                for (int member : senders.stream().toArray()) {
                    if (!hasQuorum || !later.senders().get(member)) {
                        senders.clear(member);
                        if (later.timeMillis() > coveredUntilMillis[member]) {
                            periods.add(new HealthyPeriod(member, first.timeMillis(), later.timeMillis()));
                            coveredUntilMillis[member] = later.timeMillis();
                        }
                    }
                }
            }
        }
        return periods;
    }

    /** Returns healthy members that are a quorum of all {@code committees}, with no blocked link between any two, or no member. */
    private BitSet findHealthyQuorum(VoterTimeline.Committees committees, List<Event.Fault> faults) {
        BitSet healthyMembers = findMembersWithout(faults, UNHEALTHY_KINDS);
        healthyMembers.and(committees.collectVoters());
        List<BitSet> blockedPeers = findBlockedPeers(faults);
        for (int member : healthyMembers.stream().toArray()) {
            BitSet side = findReachableMembers(member, healthyMembers, blockedPeers);
            if (committees.isQuorumOfAll(side)
                    && side.stream().noneMatch(peer -> blockedPeers.get(peer).intersects(side))) {
                return side;
            }
        }
        return new BitSet();
    }

    /** Returns the faults that may have been active at any time of the interval. */
    private List<Event.Fault> findPossibleFaults(long startMillis, long endMillis) {
        return findFaults(span -> span.begin().startMillis() - clockErrorMillis <= endMillis
                && startMillis < span.latestEndMillis() + clockErrorMillis);
    }

    private List<Event.Fault> findFaults(Predicate<Span> filter) {
        return spans.stream().filter(filter).map(Span::begin).toList();
    }

    private BitSet findMembersWithout(List<Event.Fault> faults, Set<FaultKind> kinds) {
        BitSet members = new BitSet();
        members.set(0, memberCount);
        faults.stream().filter(fault -> kinds.contains(fault.kind())).forEach(fault -> members.clear(fault.member()));
        return members;
    }

    private List<BitSet> findBlockedPeers(List<Event.Fault> faults) {
        List<BitSet> blockedPeers =
                Stream.generate(BitSet::new).limit(memberCount).toList();
        for (Event.Fault fault : faults) {
            for (int peer : fault.peers()) {
                blockedPeers.get(fault.member()).set(peer);
                blockedPeers.get(peer).set(fault.member());
            }
        }
        return blockedPeers;
    }

    /** Returns the {@code candidates} that the host of {@code origin} reaches, directly or through other candidates. */
    private static BitSet findReachableMembers(int origin, BitSet candidates, List<BitSet> blockedPeers) {
        BitSet reached = new BitSet();
        Deque<Integer> pending = new ArrayDeque<>(List.of(origin));
        while (!pending.isEmpty()) {
            BitSet found = (BitSet) candidates.clone();
            found.andNot(blockedPeers.get(pending.remove()));
            found.andNot(reached);
            reached.or(found);
            found.stream().forEach(pending::add);
        }
        return reached;
    }
}

package org.balvane.auditlog.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;

/** Chooses the node of one shard to talk to: the home node, unless it failed recently. Thread-safe. */
final class NodeSelector {
    private static final long HOME_HEAD_START_MILLIS = 600;
    private static final long ATTEMPT_SPACING_MILLIS = 200;

    /** Away from home this many attempts start at once, so that a near node wins and a lost packet costs nothing. */
    private static final int PARALLEL_ATTEMPT_COUNT = 3;

    private static final long MAX_AVOIDANCE_MILLIS = 600_000;

    /** How a node failed, with the time for which it is avoided. The time doubles for repeated pauses and stalls. */
    enum Failure {
        UNREACHABLE(2_000),
        PAUSED(2_000),
        STALLED(10_000),
        LIED(MAX_AVOIDANCE_MILLIS);

        private final long avoidanceMillis;

        Failure(long avoidanceMillis) {
            this.avoidanceMillis = avoidanceMillis;
        }

        static Failure classify(Throwable error) {
            return error instanceof VerificationException ? LIED : UNREACHABLE;
        }
    }

    private final ShardContext shard;
    private final int home;
    private final long[] avoidedUntilMillis;
    private final int[] stallCounts;

    /** The members that delayed an {@link AgreementQuery} and have answered none since. */
    private MemberSet lateMembers = MemberSet.EMPTY;

    NodeSelector(ShardContext shard, int home) {
        this.shard = shard;
        this.home = home;
        this.avoidedUntilMillis = new long[Limits.MAX_MEMBER_COUNT];
        this.stallCounts = new int[Limits.MAX_MEMBER_COUNT];
        Arrays.fill(avoidedUntilMillis, Futures.getTimeMillis());
    }

    int getHome() {
        return home;
    }

    synchronized boolean isAvoided(int member) {
        return !shard.getVoters().contains(member) || avoidedUntilMillis[member] > Futures.getTimeMillis();
    }

    synchronized void recordFailure(int member, Failure failure) {
        int doublingCount =
                failure == Failure.PAUSED || failure == Failure.STALLED ? Math.min(stallCounts[member]++, 6) : 0;
        long durationMillis = Math.min(failure.avoidanceMillis << doublingCount, MAX_AVOIDANCE_MILLIS);
        avoidedUntilMillis[member] = Math.max(avoidedUntilMillis[member], Futures.getTimeMillis() + durationMillis);
    }

    synchronized void recordSuccess(int member) {
        stallCounts[member] = 0;
    }

    /** Returns the voters of the newest known epoch: the home member, the others in random order, and then the avoided ones by expiry. */
    synchronized List<Integer> listCandidates() {
        List<Integer> members = new ArrayList<>(
                IntStream.of(shard.getVoters().toArray()).boxed().toList());
        Collections.shuffle(members, ThreadLocalRandom.current());
        Collections.swap(members, 0, Math.max(0, members.indexOf(home)));
        long now = Futures.getTimeMillis();
        members.sort(Comparator.comparingLong(member -> Math.max(now, avoidedUntilMillis[member])));
        return members;
    }

    synchronized void setLate(int member, boolean isLate) {
        lateMembers = isLate ? lateMembers.with(member) : lateMembers.without(member);
    }

    /** Like {@link #listCandidates}, with the late members last, so that a paused node delays only one query. */
    synchronized List<Integer> listAgreementCandidates() {
        return listCandidates().stream()
                .sorted(Comparator.comparing(lateMembers::contains))
                .toList();
    }

    /** Connects to the best candidate. Attempts overlap, so an unreachable node costs a fraction of its timeout. */
    CompletableFuture<NodeConnection> connect() {
        return startRace(listCandidates(), PARALLEL_ATTEMPT_COUNT);
    }

    /** Like {@link #connect}, with one handshake instead of several if the first node responds. */
    CompletableFuture<NodeConnection> connectToOne() {
        return startRace(listCandidates(), 1);
    }

    CompletableFuture<NodeConnection> connectToOther(int excludedMember) {
        return connectToOther(MemberSet.EMPTY.with(excludedMember));
    }

    /** {@code excluded} must leave a member. */
    CompletableFuture<NodeConnection> connectToOther(MemberSet excluded) {
        return startRace(
                listCandidates().stream()
                        .filter(member -> !excluded.contains(member))
                        .toList(),
                PARALLEL_ATTEMPT_COUNT);
    }

    /** Makes one attempt to connect to {@code member}, and avoids it after a failure. */
    CompletableFuture<NodeConnection> connectTo(int member) {
        return shard.connect(member).whenComplete((_, error) -> {
            if (error != null) {
                recordFailure(member, Failure.UNREACHABLE);
            }
        });
    }

    private CompletableFuture<NodeConnection> startRace(List<Integer> candidates, int parallelCount) {
        Race race = new Race(candidates, parallelCount);
        shard.getLoop().execute(() -> shard.scheduleDials(race::startAttempt));
        return race.winner;
    }

    /** Confined to the shard's event loop. */
    private final class Race {
        private final CompletableFuture<NodeConnection> winner = new CompletableFuture<>();
        private final List<Integer> candidates;
        private final int parallelCount;
        private int startedCount;
        private int failedCount;

        Race(List<Integer> candidates, int parallelCount) {
            this.parallelCount = parallelCount;
            this.candidates = candidates;
        }

        void startAttempt() {
            if (winner.isDone() || startedCount == candidates.size()) {
                return;
            }
            int member = candidates.get(startedCount++);
            int attemptNumber = startedCount;
            shard.schedule(member == home ? HOME_HEAD_START_MILLIS : ATTEMPT_SPACING_MILLIS, () -> {
                if (startedCount == attemptNumber) {
                    startAttempt();
                }
            });
            shard.handle(
                    connectTo(member),
                    connection -> {
                        if (!winner.complete(connection)) {
                            connection.close();
                        }
                    },
                    error -> {
                        if (++failedCount == candidates.size()) {
                            winner.completeExceptionally(error);
                        }
                        startAttempt();
                    });
            if (member != home
                    && startedCount - failedCount < parallelCount
                    && startedCount < candidates.size()
                    && !isAvoided(candidates.get(startedCount))) {
                startAttempt();
            }
        }
    }
}

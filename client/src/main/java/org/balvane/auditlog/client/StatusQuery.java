package org.balvane.auditlog.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.CustodyStatus;
import org.balvane.auditlog.transport.api.HistoryCoverage;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.ReleaseStatus;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.api.VoteDelays;
import org.jspecify.annotations.Nullable;

/** Asks every node of a shard for its status and merges the answers. Confined to the shard's event loop. */
final class StatusQuery {
    private static final NodeStatus.Standing UNKNOWN_STANDING =
            new NodeStatus.Standing(0, false, false, 0, "unknown: no node answered");

    private static final NodeStatus.Standing JOINING_STANDING = new NodeStatus.Standing(0, false, false, 0, "joining");

    /** Once a quorum has answered, a paused or cut-off node delays the result by no more than this. */
    private static final long STRAGGLER_TIMEOUT_MILLIS = 1_500;

    /** The node may lack any block, and may hold any. */
    private static final Response.HistoryStatus UNKNOWN_HISTORY =
            new Response.HistoryStatus(List.of(new Response.HistoryStatus.Gap(1, Long.MAX_VALUE, true)), 0);

    private final ShardContext shard;

    /** The epoch that the shard is taken to be in, which may be below the newest known one. */
    private final Configuration configuration;

    private final Configuration newestKnown;

    /** The voters of both configurations. */
    private final MemberSet members;

    private final CompletableFuture<ShardStatus> result;
    private final Map<Integer, NodeStatus> answers = new TreeMap<>();
    private final Map<Integer, String> errors = new HashMap<>();
    private final boolean mayRepeat;
    private boolean isFinished;
    private final Map<Integer, Response.HistoryStatus> histories = new HashMap<>();
    private final Map<Integer, @Nullable ReleaseStatus> releases = new HashMap<>();
    private final Map<Integer, CustodyStatus> custodies = new TreeMap<>();
    private final List<VoteDelays> voteDelayReports = new ArrayList<>();

    private record Answer(
            NodeStatus status,
            Response.HistoryStatus history,
            @Nullable ReleaseStatus release,
            @Nullable CustodyStatus custody,
            @Nullable VoteDelays voteDelays) {}

    private StatusQuery(ShardContext shard, CompletableFuture<ShardStatus> result, int epoch, boolean mayRepeat) {
        this.mayRepeat = mayRepeat;
        this.shard = shard;
        this.result = result;
        this.configuration = shard.getVerified().getConfigurations().getConfiguration(epoch);
        this.newestKnown = shard.getVerified().getConfigurations().getNewest();
        this.members = configuration.getVoters().union(newestKnown.getVoters());
    }

    static CompletableFuture<ShardStatus> start(ShardContext shard) {
        StatusQuery query = new StatusQuery(
                shard,
                new CompletableFuture<>(),
                shard.getVerified().getConfigurations().getEpoch(),
                true);
        return shard.startQuery(query.result, query::askNodes);
    }

    private void askNodes() {
        shard.schedule(shard.getTimeoutMillis(), this::finish);
        for (int member : members) {
            shard.handle(
                    shard.connect(member)
                            .thenCompose(
                                    connection -> requestAnswer(connection).whenComplete((_, _) -> connection.close())),
                    answer -> recordAnswer(member, answer),
                    error -> recordError(member, error));
        }
    }

    /** Asks one question at a time, since a node of an earlier release closes the connection at one that it does not know. */
    private static CompletableFuture<Answer> requestAnswer(NodeConnection connection) {
        CompletableFuture<NodeStatus> status = connection.call(new Request.GetStatus(), NodeStatus.class);
        CompletableFuture<Response.HistoryStatus> history = status.thenCompose(_ -> connection
                .call(new Request.GetHistoryStatus(), Response.HistoryStatus.class)
                .exceptionally(_ -> UNKNOWN_HISTORY));
        CompletableFuture<Optional<ReleaseStatus>> release =
                history.thenCompose(_ -> callOptionally(connection, new Request.GetRelease(), ReleaseStatus.class));
        CompletableFuture<Optional<CustodyStatus>> custody = release.thenCompose(
                _ -> callOptionally(connection, new Request.GetCustodyStatus(), CustodyStatus.class));
        return custody.thenCompose(_ -> callOptionally(connection, new Request.GetVoteDelays(), VoteDelays.class))
                .thenApply(voteDelays -> new Answer(
                        status.join(),
                        history.join(),
                        release.join().orElse(null),
                        custody.join().orElse(null),
                        voteDelays.orElse(null)));
    }

    /** A node of an earlier release does not know the request, and votes all the same. */
    private static <T extends Response> CompletableFuture<Optional<T>> callOptionally(
            NodeConnection connection, Request request, Class<T> type) {
        return connection.call(request, type).handle((response, _) -> Optional.ofNullable(response));
    }

    private void recordAnswer(int member, Answer answer) {
        NodeStatus status = answer.status();
        if (status.standings().size() > shard.getSlotCount() || status.leader() >= shard.getSlotCount()) {
            recordError(member, new VerificationException("the status does not describe this cluster's members"));
            return;
        }
        answers.put(member, status);
        histories.put(member, answer.history());
        releases.put(member, answer.release());
        if (answer.custody() != null && status.recovered()) {
            custodies.put(member, answer.custody());
        }
        if (answer.voteDelays() != null && configuration.getVoters().contains(member)) {
            voteDelayReports.add(answer.voteDelays());
        }
        if (answers.size() == configuration.getQuorum()) {
            shard.schedule(STRAGGLER_TIMEOUT_MILLIS, this::finish);
        }
        finishIfComplete();
    }

    private void recordError(int member, Throwable error) {
        errors.put(member, String.valueOf(error.getMessage()));
        finishIfComplete();
    }

    private void finishIfComplete() {
        if (answers.size() + errors.size() == members.size()) {
            finish();
        }
    }

    private void finish() {
        if (isFinished || result.isDone()) {
            return;
        }
        isFinished = true;
        BlockHeader newest = findNewestVerifiedHeader();
        ConfigurationChain chain = shard.getVerified().getConfigurations();
        int activeEpoch = newest == null ? chain.getEpoch() : Math.min(chain.getEpoch(), getNextEpoch(newest));
        // The missing nodes were asked at the addresses, and under the authorities, of an earlier epoch.
        boolean isOutdated = answers.size() < members.size() && chain.getEpoch() > newestKnown.epoch();
        if (isOutdated
                || (mayRepeat
                        && !chain.getConfiguration(activeEpoch).getVoters().equals(configuration.getVoters()))) {
            new StatusQuery(shard, result, activeEpoch, isOutdated).askNodes();
            return;
        }
        HistoryCoverage coverage = new HistoryCoverage(histories.values(), configuration);
        long term =
                findMostCommon(answers.values().stream().map(NodeStatus::term)).orElse(0L);
        Integer leader = findMostCommon(answers.values().stream()
                        .filter(status -> status.term() == term)
                        .map(NodeStatus::leader))
                .filter(member -> member >= 0 && isLeading(member))
                .orElse(null);
        int availableCount =
                (int) answers.values().stream().filter(NodeStatus::available).count();
        boolean isAvailable = leader != null && availableCount >= configuration.getQuorum();
        result.complete(new ShardStatus(
                shard.getShard(),
                newest == null ? configuration.epoch() : newest.epoch(),
                term,
                leader,
                newest == null ? 0 : newest.treeSize(),
                newest == null ? 0 : newest.summary().timeMillis(),
                isAvailable,
                configuration.getQuorum(),
                countToleratedFailures(isAvailable, coverage),
                IntStream.of(members.toArray())
                        .mapToObj(member -> describeNode(member, leader, newest, coverage))
                        .toList(),
                mergeTermEnds(term),
                findConfirmedSize(CustodyStatus::codedSize),
                findConfirmedSize(CustodyStatus::expiredSize),
                custodies.entrySet().stream()
                        .filter(custody -> custody.getValue().missingFragmentCount() == 0
                                && !hasFailedChallenges(custody.getKey()))
                        .map(Map.Entry::getKey)
                        .toList(),
                findMissingSpans(),
                SlowMember.findAll(voteDelayReports, configuration).stream()
                        .filter(slow -> answers.containsKey(slow.member()))
                        .toList()));
    }

    private List<LogSpan> findMissingSpans() {
        Map<LogSpan, Long> nodeCounts = custodies.values().stream()
                .flatMap(custody -> custody.unrepairedRanges().stream().distinct())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        List<LogSpan> spans = new ArrayList<>();
        nodeCounts.entrySet().stream()
                .filter(entry -> entry.getValue() > configuration.getFaultLimit())
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingLong(LogSpan::firstHeight))
                .forEachOrdered(range -> {
                    boolean isAdjacent = !spans.isEmpty() && spans.getLast().lastHeight() + 1 == range.firstHeight();
                    spans.add(isAdjacent ? spans.removeLast().extendTo(range) : range);
                });
        return spans;
    }

    private boolean hasFailedChallenges(int member) {
        return custodies.values().stream()
                        .filter(custody -> custody.failedMembers().contains(member))
                        .count()
                > configuration.getFaultLimit();
    }

    private long findConfirmedSize(Function<CustodyStatus, Long> getSize) {
        return custodies.values().stream()
                .map(getSize)
                .sorted(Comparator.reverseOrder())
                .limit(configuration.getFaultLimit() + 1L)
                .min(Comparator.naturalOrder())
                .orElse(0L);
    }

    /** A node that lacks history votes, but the next failure could take the last copy of what it lacks. */
    private int countToleratedFailures(boolean isAvailable, HistoryCoverage coverage) {
        List<Integer> voters = answers.entrySet().stream()
                .filter(answer ->
                        answer.getValue().recovered() && answer.getValue().votingProblem() == null)
                .filter(answer -> answer.getValue().available() || !isAvailable)
                .map(Map.Entry::getKey)
                .toList();
        int spareCount = voters.size() - configuration.getQuorum();
        int incompleteCount = (int) voters.stream()
                .filter(member -> isFetchingHistory(member, coverage)
                        || findMissingHeight(member, coverage, HistoryCoverage.State.UNREACHABLE) > 0)
                .count();
        return spareCount < 0 ? spareCount : Math.max(0, spareCount - incompleteCount);
    }

    private boolean isFetchingHistory(int member, HistoryCoverage coverage) {
        return findMissingHeight(member, coverage, HistoryCoverage.State.FETCHABLE) > 0;
    }

    private @Nullable String findHistoryProblem(int member, HistoryCoverage coverage) {
        if (UNKNOWN_HISTORY.equals(histories.get(member))) {
            return "it counts as failed, since it did not report its history";
        }
        long fetchableHeight = findMissingHeight(member, coverage, HistoryCoverage.State.FETCHABLE);
        if (fetchableHeight > 0) {
            return "it counts as failed until it has fetched its history up to height " + fetchableHeight;
        }
        long unreachableHeight = findMissingHeight(member, coverage, HistoryCoverage.State.UNREACHABLE);
        if (unreachableHeight > 0) {
            return "it counts as failed, since no answering node holds the block at height " + unreachableHeight;
        }
        long unavailableHeight = findMissingHeight(member, coverage, HistoryCoverage.State.UNAVAILABLE);
        return unavailableHeight == 0
                ? null
                : "no node holds the block at height " + unavailableHeight + "; only an archive can supply it";
    }

    /** Returns the highest height of {@code state} that the node of {@code member} lacks, or 0. */
    private long findMissingHeight(int member, HistoryCoverage coverage, HistoryCoverage.State state) {
        return Objects.requireNonNull(histories.get(member)).gaps().stream()
                .flatMap(gap -> coverage.listRuns(gap.firstHeight(), gap.lastHeight()).stream())
                .filter(run -> run.state() == state)
                .mapToLong(HistoryCoverage.Run::lastHeight)
                .max()
                .orElse(0);
    }

    /** Without a quorum no term ends, so nodes go on naming a leader that has died or restarted. */
    private boolean isLeading(int member) {
        NodeStatus own = answers.get(member);
        if (own != null) {
            return own.recovered() && own.votingProblem() == null;
        }
        // This client may be the only one that cannot reach it.
        return answers.values().stream()
                                .filter(status -> status.reachablePeers().contains(member))
                                .count()
                        + 1
                >= configuration.getQuorum();
    }

    /** Verifies headers from the highest down, and discards the answer of each node whose header is false. */
    private @Nullable BlockHeader findNewestVerifiedHeader() {
        Map<Integer, CertifiedHeader> claims = new HashMap<>();
        answers.forEach((member, status) -> {
            if (status.checkpoint() != null) {
                claims.put(member, status.checkpoint());
            }
        });
        List<Map.Entry<Integer, CertifiedHeader>> ascending = new ArrayList<>(claims.entrySet());
        ascending.sort(
                Comparator.comparingLong(claim -> claim.getValue().header().height()));
        for (Map.Entry<Integer, CertifiedHeader> claim : ascending.reversed()) {
            try {
                shard.getVerified().verify(claim.getValue().toCertifiedCheckpoint(), shard.getShard());
                return claim.getValue().header();
            } catch (VerificationException e) {
                answers.remove(claim.getKey());
                errors.put(claim.getKey(), "its checkpoint is false: " + e.getMessage());
            }
        }
        return null;
    }

    private ShardStatus.Node describeNode(
            int member, @Nullable Integer leader, @Nullable BlockHeader newest, HistoryCoverage coverage) {
        NodeStatus own = answers.get(member);
        String votingProblem = own == null || isRecoveringEpoch(member, own) ? null : own.votingProblem();
        NodeStatus.Standing standing = findMostCommon(answers.values().stream()
                        .filter(status -> member < status.standings().size())
                        .map(status -> status.standings().get(member)))
                .orElse(configuration.isVoter(member) ? UNKNOWN_STANDING : JOINING_STANDING);
        BlockHeader header = own == null || own.checkpoint() == null
                ? null
                : own.checkpoint().header();
        return new ShardStatus.Node(
                member,
                shard.getVerified()
                        .getConfigurations()
                        .getNewest()
                        .members()
                        .get(member)
                        .name(),
                configuration.isVoter(member)
                        ? getState(own, votingProblem, Objects.equals(leader, member))
                        : ShardStatus.State.JOINING,
                standing.score(),
                newest == null
                        ? standing.eligible()
                        : newest.summary().eligible().contains(member),
                newest == null ? standing.banned() : newest.summary().banned().contains(member),
                standing.strikes(),
                standing.reason(),
                header == null || newest == null ? null : newest.height() - header.height(),
                header == null || newest == null ? null : newest.treeSize() - header.treeSize(),
                own != null && isFetchingHistory(member, coverage),
                own != null
                        ? (votingProblem != null ? votingProblem : findHistoryProblem(member, coverage))
                        : errors.getOrDefault(member, "no answer in time"),
                releases.get(member));
    }

    /** Such a node, as after a lost disk, judges itself by an epoch in which its member had not joined or had another key. */
    private boolean isRecoveringEpoch(int member, NodeStatus status) {
        return configuration.isVoter(member)
                && !status.recovered()
                && (status.checkpoint() == null
                                ? 0
                                : getNextEpoch(status.checkpoint().header()))
                        < configuration.epoch();
    }

    private static int getNextEpoch(BlockHeader header) {
        return header.epoch() + (header.handover() == Handover.CONFIGURATION ? 1 : 0);
    }

    private static ShardStatus.State getState(
            @Nullable NodeStatus status, @Nullable String votingProblem, boolean isLeader) {
        if (status == null) {
            return ShardStatus.State.DOWN;
        }
        if (!status.recovered() && votingProblem == null) {
            return ShardStatus.State.RECOVERING;
        }
        if (!status.available()) {
            return ShardStatus.State.UNAVAILABLE;
        }
        return isLeader ? ShardStatus.State.LEADER : ShardStatus.State.FOLLOWER;
    }

    private List<NodeStatus.TermEnd> mergeTermEnds(long currentTerm) {
        Map<Long, List<NodeStatus.TermEnd>> reportsByTerm = answers.values().stream()
                .flatMap(status -> status.termEnds().stream().distinct())
                .filter(end -> end.term() < currentTerm)
                .collect(Collectors.groupingBy(NodeStatus.TermEnd::term, TreeMap::new, Collectors.toList()));
        return reportsByTerm.values().stream()
                .skip(Math.max(0, reportsByTerm.size() - NodeStatus.MAX_TERM_END_COUNT))
                .map(reports -> findMostCommon(reports.stream()).orElseThrow())
                .toList();
    }

    private static <T> Optional<T> findMostCommon(Stream<T> values) {
        return values
                .collect(Collectors.groupingBy(Function.identity(), LinkedHashMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }
}

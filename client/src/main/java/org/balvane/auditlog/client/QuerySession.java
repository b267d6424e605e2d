package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking requests to one shard, repeated on other nodes until an answer verifies. Not thread-safe. */
final class QuerySession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QuerySession.class);
    private static final long MAX_RETRY_DELAY_MILLIS = 250;

    /** A node that takes longer for one full page of a backlog gives way to another, which may be faster. */
    private static final long MAX_PAGE_WAIT_MILLIS = 3_000;

    private static final long REPLACEMENT_TIMEOUT_MILLIS = 2_000;

    /** One try on one node. */
    interface Attempt<T> {
        T run(NodeConnection connection) throws IOException, VerificationException, InterruptedException;
    }

    private final ShardContext shard;
    private final @Nullable Integer onlyMember;
    private @Nullable NodeConnection connection;
    private long deadlineMillis;
    private long waitedMillis;
    private long progressBytes;
    private boolean prefersOtherNode;
    private MemberSet slowMembers = MemberSet.EMPTY;

    QuerySession(ShardContext shard, @Nullable Integer onlyMember) {
        if (onlyMember != null) {
            FormatException.checkRange("member", onlyMember, 0, shard.getSlotCount() - 1);
        }
        this.shard = shard;
        this.onlyMember = onlyMember;
    }

    /** Returns the first result. A false answer is thrown only if the session is limited to one member. */
    <T> T run(Attempt<T> attempt) throws IOException, VerificationException, InterruptedException {
        return run(attempt, 0);
    }

    /** Extends the timeout by {@code holdMillis}, for which a healthy node may hold the request. */
    <T> T run(Attempt<T> attempt, long holdMillis) throws IOException, VerificationException, InterruptedException {
        if (prefersOtherNode) {
            replaceSlowNode();
        }
        deadlineMillis = Futures.getTimeMillis() + shard.getTimeoutMillis() + holdMillis;
        Exception problem = null;
        MemberSet rejectingMembers = MemberSet.EMPTY;
        HistorySearch search = new HistorySearch(shard);
        for (int failureCount = 0; failureCount == 0 || getRemainingMillis() > 0; failureCount++) {
            try {
                return attempt.run(connect(search.getLackingMembers()));
            } catch (PrunedException e) {
                throw e;
            } catch (IOException | VerificationException e) {
                if (onlyMember == null) {
                    search.recordFailure(connection == null ? null : connection.getMember(), e);
                    if (e instanceof RefusedException refusal && refusal.isHistoryMissing()) {
                        // The node is healthy, so appends need not avoid it.
                        close();
                        problem = e;
                        continue;
                    }
                } else if (e instanceof RefusedException refusal && refusal.getReason() == RefusalReason.PRUNED) {
                    throw new PrunedException(refusal.getMessage() + "; another node may hold them", true);
                } else if (connection == null && failureCount == 0) {
                    // The node may have moved. The others send the configurations that say so before any answer.
                    shard.handle(StatusQuery.start(shard), _ -> {}, _ -> {});
                }
                if (connection != null) {
                    int member = connection.getMember();
                    shard.getSelector().recordFailure(member, NodeSelector.Failure.classify(e));
                    close();
                    if (e instanceof VerificationException) {
                        String message = "member " + member + " sent a false answer in shard " + shard.getShard() + ": "
                                + e.getMessage();
                        if (onlyMember != null) {
                            throw new VerificationException(message, e);
                        }
                        LOG.warn(message);
                    } else if (e instanceof RefusedException refusal && isFinal(refusal.getReason())) {
                        rejectingMembers = rejectingMembers.with(member).intersect(shard.getVoters());
                        if (onlyMember != null || rejectingMembers.size() > shard.getFaultLimit()) {
                            throw refusal;
                        }
                    }
                }
                if (isStatedByNode(e) || !isStatedByNode(problem)) {
                    problem = e;
                }
            }
            Thread.sleep(Math.min(getRemainingMillis(), Math.min(failureCount * 50L, MAX_RETRY_DELAY_MILLIS)));
        }
        throw new UnavailableException(
                "shard " + shard.getShard() + " gave no verified answer within " + shard.getTimeoutMillis() + " ms ("
                        + Objects.requireNonNull(problem).getMessage() + ")");
    }

    /** Waits for {@code future} within the timeout of the current {@link #run}. */
    <T> T await(CompletableFuture<T> future) throws IOException, VerificationException, InterruptedException {
        long startMillis = Futures.getTimeMillis();
        T result = Futures.await(future, getRemainingMillis());
        waitedMillis += Futures.getTimeMillis() - startMillis;
        return result;
    }

    void recordProgress(List<LogEntry> page) {
        recordProgress(page.stream()
                .mapToLong(entry -> Math.max(
                        LogExcerpt.MIN_ENTRY_COST_BYTES, entry.getData().length()))
                .sum());
    }

    /** Counts a verified part of a backlog against the time that was spent waiting for it. */
    void recordProgress(long byteCount) {
        progressBytes += byteCount;
        if (waitedMillis >= MAX_PAGE_WAIT_MILLIS) {
            preferOtherNode();
        } else if (progressBytes >= LogReader.MAX_PAGE_BYTES) {
            resetProgress();
        }
    }

    void resetProgress() {
        waitedMillis = 0;
        progressBytes = 0;
    }

    /** Makes the next {@link #run} start on a node that has not been slow yet, if one accepts a connection. */
    void preferOtherNode() {
        prefersOtherNode = onlyMember == null;
    }

    @Override
    public void close() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    /** The node may be honest and busy, so the selector, which appends share, is not told. */
    private void replaceSlowNode() throws InterruptedException {
        prefersOtherNode = false;
        resetProgress();
        if (connection == null) {
            return;
        }
        slowMembers = slowMembers.with(connection.getMember());
        if (shard.getVoters().subtract(slowMembers).isEmpty()) {
            slowMembers = MemberSet.EMPTY.with(connection.getMember());
        }
        CompletableFuture<NodeConnection> opening = shard.getSelector().connectToOther(slowMembers);
        try {
            NodeConnection replacement = Futures.await(opening, REPLACEMENT_TIMEOUT_MILLIS);
            close();
            connection = replacement;
        } catch (IOException | VerificationException _) {
            shard.handle(opening, NodeConnection::close, _ -> {});
            slowMembers = MemberSet.EMPTY;
        }
    }

    private static boolean isStatedByNode(@Nullable Exception problem) {
        return problem instanceof RefusedException || problem instanceof RejectedConnectionException;
    }

    private static boolean isFinal(RefusalReason reason) {
        return !reason.isRetryable() || reason == RefusalReason.NOT_LEADER;
    }

    private long getRemainingMillis() {
        return Math.max(0, deadlineMillis - Futures.getTimeMillis());
    }

    private NodeConnection connect(MemberSet excluded) throws IOException, VerificationException, InterruptedException {
        if (connection == null || !connection.isOpen()) {
            connection = null;
            CompletableFuture<NodeConnection> opening =
                    onlyMember == null ? shard.getSelector().connectToOther(excluded) : shard.connect(onlyMember);
            try {
                connection = await(opening);
            } finally {
                if (connection == null) {
                    shard.handle(opening, NodeConnection::close, _ -> {});
                }
            }
        }
        return connection;
    }
}

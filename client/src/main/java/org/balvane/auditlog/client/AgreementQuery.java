package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** Asks more and more nodes until f+1 voters of the newest known epoch, at least one of them honest, give the same answer. Confined to the shard's event loop. */
final class AgreementQuery<T> {
    private static final long RETRY_DELAY_MILLIS = 250;
    private static final long WIDENING_INTERVAL_MILLIS = 1_000;

    /** While no node answers, the shard is probably unavailable, and more handshakes would only delay its start. */
    private static final int SLOW_WIDENING_COUNT = 2;

    /** {@code subject} names what is asked, in the message of a timeout. */
    record Question<T>(String subject, Function<NodeConnection, CompletableFuture<T>> ask) {}

    private final ShardContext shard;
    private final Question<T> question;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Map<Integer, NodeConnection> connections = new HashMap<>();
    private final Map<Integer, T> answers = new HashMap<>();
    private final Consumer<Throwable> onProblem;
    private final BooleanSupplier isStillNeeded;
    private final List<Integer> askedMembers = new ArrayList<>();
    private final long startMillis = Futures.getTimeMillis();
    private MemberSet rejectingMembers = MemberSet.EMPTY;
    private @Nullable Throwable lastProblem;

    private AgreementQuery(
            ShardContext shard, Question<T> question, Consumer<Throwable> onProblem, BooleanSupplier isStillNeeded) {
        this.isStillNeeded = isStillNeeded;
        this.shard = shard;
        this.question = question;
        this.onProblem = onProblem;
    }

    /**
     * Starts a query that fails with {@link UnavailableException} after the timeout, but keeps its connections and
     * answers for as long as {@code isStillNeeded} holds. Cancelling the result stops it. Final refusals
     * by f+1 nodes fail it with a {@link RefusedException}.
     */
    static <T> CompletableFuture<T> start(
            ShardContext shard, Question<T> question, Consumer<Throwable> onProblem, BooleanSupplier isStillNeeded) {
        AgreementQuery<T> query = new AgreementQuery<>(shard, question, onProblem, isStillNeeded);
        return shard.startQuery(query.result, query::run);
    }

    static <T> T awaitAnswer(ShardContext shard, Question<T> question)
            throws IOException, VerificationException, InterruptedException {
        // The query has its own timeout, with a message that names the cause.
        return Futures.await(start(shard, question, _ -> {}, () -> false), 2 * shard.getTimeoutMillis());
    }

    private void run() {
        shard.handle(result, _ -> closeConnections(), _ -> closeConnections());
        shard.schedule(shard.getTimeoutMillis(), this::expire);
        shard.scheduleDials(() -> widenPeriodically(getRequiredCount()));
    }

    private void expire() {
        if (!result.isDone() && isStillNeeded.getAsBoolean()) {
            shard.schedule(WIDENING_INTERVAL_MILLIS, this::expire);
            return;
        }
        result.completeExceptionally(new UnavailableException("shard " + shard.getShard()
                + " is unavailable: fewer than " + getRequiredCount()
                + " nodes confirmed " + question.subject() + " within " + shard.getTimeoutMillis()
                + " ms" + describeCause()));
    }

    private String describeCause() {
        if (answers.size() > 2 * shard.getFaultLimit()) {
            return " (" + answers.size() + " nodes gave different answers; another process, such as one on a cloned"
                    + " machine, may be changing it)";
        }
        return lastProblem == null ? "" : " (" + lastProblem.getMessage() + ")";
    }

    private void widenPeriodically(int count) {
        if (!result.isDone()) {
            askedMembers.forEach(member -> shard.getSelector().setLate(member, !answers.containsKey(member)));
            for (int i = 0; i < count; i++) {
                addCandidate();
            }
            shard.schedule(
                    WIDENING_INTERVAL_MILLIS,
                    () -> widenPeriodically(SLOW_WIDENING_COUNT
                            + (answers.isEmpty() ? 0 : Math.max(0, getRequiredCount() - answers.size()))));
        }
    }

    private void addCandidate() {
        shard.getSelector().listAgreementCandidates().stream()
                .filter(member -> !askedMembers.contains(member))
                .findFirst()
                .ifPresent(member -> {
                    askedMembers.add(member);
                    askNode(member);
                });
    }

    /** It follows the epoch, which an answer may advance. */
    private int getRequiredCount() {
        return shard.getFaultLimit() + 1;
    }

    private void askNode(int member) {
        if (result.isDone() || !shard.getVoters().contains(member)) {
            return;
        }
        NodeConnection connection = connections.get(member);
        if (connection != null && connection.isOpen()) {
            shard.handle(
                    question.ask().apply(connection),
                    answer -> recordAnswer(member, answer),
                    error -> recordFailure(member, error));
            return;
        }
        shard.handle(
                shard.connect(member),
                opened -> {
                    connections.put(member, opened);
                    if (result.isDone()) {
                        opened.close();
                    }
                    askNode(member);
                },
                error -> recordFailure(member, error));
    }

    private void recordAnswer(int member, T answer) {
        answers.put(member, answer);
        answers.keySet().removeIf(answerer -> !shard.getVoters().contains(answerer));
        shard.getSelector().setLate(member, false);
        int matchCount = Collections.frequency(answers.values(), answer);
        if (matchCount >= getRequiredCount()) {
            result.complete(answer);
            return;
        }
        if (matchCount < answers.size() || askedMembers.size() < getRequiredCount()) {
            addCandidate();
        }
        // Honest answers can differ while the log grows.
        shard.schedule(RETRY_DELAY_MILLIS, () -> askNode(member));
    }

    private void recordFailure(int member, Throwable error) {
        if (result.isDone()) {
            return;
        }
        if (error instanceof RefusedException refusal && !refusal.getReason().isRetryable()) {
            rejectingMembers = rejectingMembers.with(member).intersect(shard.getVoters());
            if (rejectingMembers.size() >= getRequiredCount()) {
                result.completeExceptionally(refusal);
                return;
            }
        }
        if (error instanceof RefusedException || !(lastProblem instanceof RefusedException)) {
            lastProblem = error;
            onProblem.accept(error);
        }
        if (!answers.isEmpty() || !(error instanceof RefusedException)) {
            addCandidate();
        }
        shard.schedule(
                Backoff.drawDelayMillis(
                        error instanceof RefusedException ? RETRY_DELAY_MILLIS : 4 * RETRY_DELAY_MILLIS,
                        Futures.getTimeMillis() - startMillis),
                () -> shard.scheduleDials(() -> askNode(member)));
    }

    private void closeConnections() {
        connections.values().forEach(NodeConnection::close);
    }
}

package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/**
 * Retired keys may have leaked, so an answer of the node of {@code connection} that only they certify counts once f+1
 * nodes, at least one honest, confirm it, or that node links it to current keys.
 */
record RetiredKeyCheck(ShardContext shard, QuerySession session, NodeConnection connection) {
    /** The hash chain can be long, so it is read only if the other nodes need more than this. */
    private static final long AGREEMENT_HEAD_START_MILLIS = 1_000;

    /** How much longer the other nodes get if the node refuses its hash chain. */
    private static final long MAX_AGREEMENT_WAIT_MILLIS = NodeConnection.CALL_TIMEOUT_MILLIS;

    /** Decides whether a node's response supports a claim. */
    interface Comparison<T> {
        boolean isSupportedBy(T response) throws VerificationException, UnavailableException;
    }

    /** Returns whether at most f of the verified signatures of {@code certified} are by keys of the newest known epoch. */
    static boolean isForgeable(ShardContext shard, CertifiedCheckpoint certified) throws VerificationException {
        MemberSet signers = shard.getVerified()
                .verify(certified, shard.getShard())
                .signatures()
                .signers();
        ConfigurationChain chain = shard.getVerified().getConfigurations();
        List<Member> signingMembers =
                chain.getConfiguration(certified.checkpoint().epoch()).members();
        List<Member> currentMembers = chain.getNewest().members();
        return IntStream.of(signers.intersect(chain.getNewest().getVoters()).toArray())
                        .filter(member -> signingMembers
                                .get(member)
                                .signingKey()
                                .equals(currentMembers.get(member).signingKey()))
                        .count()
                <= shard.getFaultLimit();
    }

    /** Confirms the verified {@code entries} if their head or headers are forgeable. The last entry's header commits to the others. */
    void confirmPage(CertifiedCheckpoint head, List<LogEntry> entries)
            throws IOException, VerificationException, InterruptedException {
        if (entries.isEmpty()) {
            return;
        }
        LogEntry last = entries.getLast();
        Request request =
                new Request.Read(new Freshness(VerifiedState.getTreeSize(head), false), last.getIndex(), 0, false);
        AgreementQuery.Question<Boolean> question =
                createQuestion("the block of index " + last.getIndex(), request, Response.Page.class, page -> {
                    CertifiedCheckpoint otherHead = shard.getVerified().verifyHead(page.head(), shard.getShard(), head);
                    return shard.createPageVerifier()
                            .verifyEntries(otherHead, last.getIndex(), page.excerpt())
                            .getFirst()
                            .getHeader()
                            .equals(last.getHeader());
                });
        if (isForgeable(shard, head)) {
            requireSupport(question, AgreementQuery.awaitAnswer(shard, question));
        } else {
            confirmHeaders(last.getHeaders(), question);
        }
    }

    /** Confirms the verified {@code range} if it is forgeable: by f+1 answers to {@code question} or, if they are late, by the {@link HeaderChain}. */
    void confirmHeaders(CertifiedRange range, AgreementQuery.Question<Boolean> question)
            throws IOException, VerificationException, InterruptedException {
        if (!isForgeable(shard, range.last().toCertifiedCheckpoint())) {
            return;
        }
        HeaderChain chain = shard.getHeaderChain();
        BlockHeader header = range.last().header();
        CompletableFuture<Boolean> support = AgreementQuery.start(shard, question, _ -> {}, () -> false);
        // Unlike support, it never fails, so the chain is still read after the other nodes have timed out.
        CompletableFuture<Boolean> agreement = new CompletableFuture<>();
        shard.handle(support, agreement::complete, _ -> {});
        try {
            if (!chain.hasPassed(header.height())) {
                waitForCompletion(support, AGREEMENT_HEAD_START_MILLIS);
            }
            try {
                if (chain.proveHeader(session, connection, header, agreement)) {
                    return;
                }
            } catch (IOException e) {
                // Perhaps fewer than f+1 nodes hold the block, and another node's chain needs the rest of the timeout.
                waitForCompletion(support, connection.isOpen() ? MAX_AGREEMENT_WAIT_MILLIS : 0);
                if (support.state() != Future.State.SUCCESS) {
                    throw e;
                }
            }
            requireSupport(question, session.await(support));
        } finally {
            support.cancel(false);
        }
    }

    private void waitForCompletion(CompletableFuture<Boolean> support, long timeoutMillis)
            throws IOException, VerificationException, InterruptedException {
        session.await(support.handle((_, _) -> true).completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS));
    }

    /** Returns the question whether a node's response to {@code request} supports the claim about {@code subject}. */
    static <T extends Response> AgreementQuery.Question<Boolean> createQuestion(
            String subject, Request request, Class<T> responseType, Comparison<T> comparison) {
        return new AgreementQuery.Question<>(
                subject + " (which only retired keys certify)",
                connection -> connection.call(request, responseType).thenApply(response -> {
                    try {
                        return comparison.isSupportedBy(response);
                    } catch (VerificationException _) {
                        return false;
                    } catch (UnavailableException e) {
                        throw new CompletionException(e);
                    }
                }));
    }

    private static void requireSupport(AgreementQuery.Question<Boolean> question, boolean isSupported)
            throws VerificationException {
        if (!isSupported) {
            throw new VerificationException("other nodes contradict " + question.subject());
        }
    }
}

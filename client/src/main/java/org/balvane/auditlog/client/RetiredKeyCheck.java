package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Retired keys may have leaked, so an answer that only they certify counts once f+1 nodes, at least one honest, confirm it. */
final class RetiredKeyCheck {
    /** Decides whether a node's response supports a claim. */
    interface Comparison<T> {
        boolean isSupportedBy(T response) throws VerificationException, UnavailableException;
    }

    private RetiredKeyCheck() {}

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
        return IntStream.of(signers.toArray())
                        .filter(member -> signingMembers
                                .get(member)
                                .signingKey()
                                .equals(currentMembers.get(member).signingKey()))
                        .count()
                <= shard.getFaultLimit();
    }

    /** Confirms the verified {@code entries} if their head or headers are forgeable. The last entry's header commits to the others. */
    static void confirmPage(ShardContext shard, CertifiedCheckpoint head, List<LogEntry> entries)
            throws IOException, VerificationException, InterruptedException {
        if (entries.isEmpty()) {
            return;
        }
        LogEntry last = entries.getLast();
        if (!isForgeable(shard, head)
                && !isForgeable(shard, last.getHeaders().last().toCertifiedCheckpoint())) {
            return;
        }
        Request request =
                new Request.Read(new Freshness(VerifiedState.getTreeSize(head), false), last.getIndex(), 0, false);
        confirmClaim(shard, "the block of index " + last.getIndex(), request, Response.Page.class, page -> {
            CertifiedCheckpoint otherHead = shard.getVerified().verifyHead(page.head(), shard.getShard(), head);
            return shard.createPageVerifier()
                    .verifyEntries(otherHead, last.getIndex(), page.excerpt())
                    .getFirst()
                    .getHeader()
                    .equals(last.getHeader());
        });
    }

    /** Sends {@code request} to nodes until f+1 support the claim, or fails once f+1 contradict it. */
    static <T extends Response> void confirmClaim(
            ShardContext shard, String subject, Request request, Class<T> responseType, Comparison<T> comparison)
            throws IOException, VerificationException, InterruptedException {
        String claim = subject + ", which only retired keys certify";
        AgreementQuery.Question<Boolean> question = new AgreementQuery.Question<>(
                claim + ",",
                connection -> connection.call(request, responseType).thenApply(response -> {
                    try {
                        return comparison.isSupportedBy(response);
                    } catch (VerificationException _) {
                        return false;
                    } catch (UnavailableException e) {
                        throw new CompletionException(e);
                    }
                }));
        if (!AgreementQuery.awaitAnswer(shard, question)) {
            throw new VerificationException("other nodes contradict " + claim);
        }
    }
}

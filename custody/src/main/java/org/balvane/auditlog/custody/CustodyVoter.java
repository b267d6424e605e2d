package org.balvane.auditlog.custody;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs for this node's pending fragment, and turns the members' matching votes into a certificate. One thread votes; any may add votes. */
final class CustodyVoter {
    private static final Logger LOG = LoggerFactory.getLogger(CustodyVoter.class);
    private static final Duration RESEND_INTERVAL = Duration.ofSeconds(1);

    private final CustodyHost host;
    private final int self;

    /** Each member's newest vote, unverified. */
    private final Map<Integer, CustodyMessage.Vote> newestVotes = new ConcurrentHashMap<>();

    private final Map<Integer, Signature> signatures = new HashMap<>();
    private @Nullable Custody statement;
    private long resendNanos;
    private boolean isSubmitted;

    CustodyVoter(CustodyHost host, int self) {
        this.host = host;
        this.self = self;
    }

    void addVote(int member, CustodyMessage.Vote vote) {
        newestVotes.put(member, vote);
    }

    /** Call it until the log has a certificate of the range. {@code custody} is of the committee's epoch. */
    void vote(Custody custody, Committee committee) throws InterruptedException {
        Bytes message = custody.getSignedMessage(committee.origin());
        if (!custody.equals(statement)) {
            Signer signer = host.findSigner(
                    committee.configuration().members().get(self).signingKey());
            if (signer == null) {
                return;
            }
            statement = custody;
            signatures.clear();
            signatures.put(self, signer.sign(message));
            resendNanos = System.nanoTime();
        }
        if (System.nanoTime() - resendNanos >= 0) {
            resendNanos = System.nanoTime() + RESEND_INTERVAL.toNanos();
            isSubmitted = false;
            host.send(
                    host.getConnectedPeers(),
                    CustodyMessage.CODEC.encode(
                            new CustodyMessage.Vote(custody, Objects.requireNonNull(signatures.get(self)))));
        }
        newestVotes.forEach((member, vote) -> {
            if (vote.custody().equals(custody) && newestVotes.remove(member, vote) && !signatures.containsKey(member)) {
                if (committee.isSignedBy(member, message, vote.signature())) {
                    signatures.put(member, vote.signature());
                } else {
                    LOG.debug("The custody vote of member {} has an invalid signature", member);
                }
            }
        });
        if (!isSubmitted && signatures.size() >= CodeParameters.getRequiredHolderCount(committee.configuration())) {
            isSubmitted = true;
            host.submitRecord(new CustodyCertificate(custody, MemberSignatures.of(signatures)));
        }
    }
}

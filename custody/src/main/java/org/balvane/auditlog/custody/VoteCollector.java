package org.balvane.auditlog.custody;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.Signer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs one statement at a time on a topic, and turns the members' matching votes into a certificate. One thread votes; any may add votes. */
final class VoteCollector {
    static final Duration RESEND_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(VoteCollector.class);

    private final CustodyMessage.Topic topic;
    private final CustodyHost host;
    private final int self;

    /** Each member's newest vote, unverified. */
    private final Map<Integer, CustodyMessage.Vote> newestVotes = new ConcurrentHashMap<>();

    private final Map<Integer, Signature> signatures = new HashMap<>();
    private @Nullable Hash statement;
    private long resendNanos;
    private boolean isSubmitted;

    VoteCollector(CustodyMessage.Topic topic, CustodyHost host, int self) {
        this.topic = topic;
        this.host = host;
        this.self = self;
    }

    void addVote(int member, CustodyMessage.Vote vote) {
        if (vote.topic() == topic) {
            newestVotes.put(member, vote);
        }
    }

    /** Call it until the log has the certificate. It does nothing unless this node votes in {@code committee}. */
    void vote(
            Bytes message,
            Committee committee,
            int requiredCount,
            Function<MemberSignatures, ControlRecord> createCertificate)
            throws InterruptedException {
        Hash hash = Hash.compute(message);
        if (!hash.equals(statement)) {
            Signer signer = host.findSigner(committee.configuration(), self);
            if (signer == null) {
                return;
            }
            statement = hash;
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
                            new CustodyMessage.Vote(topic, hash, Objects.requireNonNull(signatures.get(self)))));
        }
        newestVotes.forEach((member, vote) -> {
            if (vote.messageHash().equals(hash)
                    && newestVotes.remove(member, vote)
                    && !signatures.containsKey(member)) {
                if (committee.isSignedBy(member, message, vote.signature())) {
                    signatures.put(member, vote.signature());
                } else {
                    LOG.debug("The {} vote of member {} has an invalid signature", topic, member);
                }
            }
        });
        if (!isSubmitted && signatures.size() >= requiredCount) {
            isSubmitted = true;
            host.submitRecord(createCertificate.apply(MemberSignatures.of(signatures)));
        }
    }
}

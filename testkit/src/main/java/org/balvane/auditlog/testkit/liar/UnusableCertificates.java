package org.balvane.auditlog.testkit.liar;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Candidacy;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.jspecify.annotations.Nullable;

/** See {@link Lie#CERTIFY_UNOBTAINABLE} and {@link Lie#CERTIFY_INVALID}. */
final class UnusableCertificates extends BlockReplacement {
    private static final int MAX_TALLIED_BLOCK_COUNT = 16;

    private final boolean forgesBundles;
    private final LinkedHashMap<BlockId, Map<Integer, Signature>> signaturesByBlock = new LinkedHashMap<>();
    private @Nullable PrepareCertificate highestCertificate;
    private @Nullable BlockId replacement;

    UnusableCertificates(Liar liar, boolean forgesBundles) {
        super(liar);
        this.forgesBundles = forgesBundles;
    }

    /** Hides the replacement from the replica, which would convict its own member. */
    @Override
    public boolean onMessage(int sender, Message message) {
        if (message instanceof EarlyPrepare vote) {
            count(sender, vote.block(), vote.signature());
        } else if (message instanceof Prepare vote) {
            count(sender, vote.block(), vote.signature());
        }
        return !(message instanceof HeaderReply reply
                && reply.headers().stream()
                        .anyMatch(signed -> signed.header().computeId().equals(replacement)));
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        boolean isContradicting = message instanceof Prepare vote
                && replacement != null
                && vote.block().term() == replacement.term()
                && vote.block().height() >= replacement.height();
        if (!isContradicting) {
            super.send(
                    recipients,
                    highestCertificate == null ? message : replaceLock(message, highestCertificate),
                    outlet);
        }
    }

    @Override
    boolean tryReplace(Block block, Outlet outlet) {
        if (block.payload().bundles().isEmpty()) {
            return false;
        }
        Payload payload = forgesBundles ? forgeBundles(block.payload()) : block.payload();
        Bytes encoded = payload.encode();
        int followerCount = liar.others.size();
        // A code that needs every chunk is undecodable once one follower gets none.
        int dataChunkCount = forgesBundles ? liar.getGenesis().getFaultLimit() + 1 : followerCount;
        replacement = sendChunks(
                block.header(),
                new PayloadDescriptor(payload.computeHash(), encoded.length(), 0, Hash.ZERO),
                dataChunkCount,
                ReedSolomon.encode(encoded, dataChunkCount, followerCount),
                liar.others.subtract(RandomChoices.chooseMembers(liar.random, liar.others, 1)),
                outlet);
        outlet.send(liar.others, liar.signPrepare(replacement));
        return true;
    }

    private void count(int voter, BlockId block, Signature signature) {
        Map<Integer, Signature> signatures = signaturesByBlock.computeIfAbsent(
                block,
                _ -> new TreeMap<>(Map.of(liar.self, liar.signPrepare(block).signature())));
        signatures.put(voter, signature);
        if (signatures.size() >= liar.getGenesis().getQuorum()
                && (highestCertificate == null || block.isAfter(highestCertificate.block()))) {
            highestCertificate = new PrepareCertificate(block, MemberSignatures.of(signatures));
        }
        if (signaturesByBlock.size() > MAX_TALLIED_BLOCK_COUNT) {
            signaturesByBlock.pollFirstEntry();
        }
    }

    private Message replaceLock(Message message, PrepareCertificate lock) {
        return switch (message) {
            case Ballot ballot when isUsableIn(ballot.candidacy(), lock) -> liar.signBallot(ballot.candidacy(), lock);
            case TermAnnouncement(TermProof.Elected(Election election))
            when election.candidacy().candidate() == liar.self && isUsableIn(election.candidacy(), lock) ->
                new TermAnnouncement(new TermProof.Elected(new Election(election.candidacy(), election.votes(), lock)));
            case RecoveryReply reply ->
                new RecoveryReply(
                        reply.nonce(),
                        reply.intact(),
                        reply.status(),
                        reply.proof(),
                        lock,
                        reply.checkpoint(),
                        reply.requesterVote());
            default -> message;
        };
    }

    private static boolean isUsableIn(Candidacy candidacy, PrepareCertificate lock) {
        return lock.block().epoch() == candidacy.epoch() && lock.block().term() < candidacy.term();
    }
}

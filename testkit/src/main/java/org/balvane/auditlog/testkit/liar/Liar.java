package org.balvane.auditlog.testkit.liar;

import java.util.Collections;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.ReplicaConfig;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.Complaint;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Candidacy;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.TermVote;
import org.jspecify.annotations.Nullable;

/** The keys and network of one lying process, and what it has learned from its replica's traffic. */
final class Liar {
    final int self;
    final int memberCount;
    final Origin origin;
    /** It grows with the members that the replica addresses, since a real process starts with those of genesis. */
    MemberSet others;

    final Signer adminKey;
    final RandomGenerator random;

    /** The real host: what is sent here passes no behavior. */
    final ReplicaHost host;

    /** False in the simulator. */
    boolean isRealProcess;

    private final ReplicaConfig config;
    private Conspiracy conspiracy = Conspiracy.NONE;
    private MemberSet honestMembers;
    private Signer signer;
    private int signerEpoch = -1;
    private Status status = new Status(0, 0, 0, false, 0, 0);
    private @Nullable BlockHeader newestHeader;

    Liar(ReplicaConfig config, int memberCount, ReplicaHost host, Signer adminKey, RandomGenerator random) {
        this.config = config;
        this.host = host;
        this.adminKey = adminKey;
        this.random = random;
        self = config.member();
        this.memberCount = memberCount;
        origin = config.genesis().getOrigin(config.shard());
        others = MemberSet.ofAll(memberCount).without(self);
        honestMembers = others;
        signer = config.signers().getFirst();
    }

    /** Returns the header of a {@link Proposal} or {@link Chunk}, and null for any other message. */
    static @Nullable SignedHeader findHeader(Message message) {
        return switch (message) {
            case Proposal proposal -> proposal.header();
            case Chunk chunk -> chunk.header();
            default -> null;
        };
    }

    static boolean isVote(Message message) {
        return message instanceof Prepare
                || message instanceof EarlyPrepare
                || message instanceof CommitVote
                || message instanceof CheckpointVote;
    }

    /** Returns a {@link Proposal} or {@link Chunk} with another header. */
    static Message replaceHeader(Message message, SignedHeader header) {
        return message instanceof Chunk chunk
                ? new Chunk(header, chunk.index(), chunk.proof(), chunk.data())
                : new Proposal(header, ((Proposal) message).payload());
    }

    /** Returns the header if {@code message} disseminates a block that this member leads. */
    @Nullable
    BlockHeader findOwnHeader(Message message) {
        SignedHeader signed = findHeader(message);
        return signed != null && signed.header().leader() == self ? signed.header() : null;
    }

    void setConspiracy(Conspiracy newConspiracy) {
        conspiracy = newConspiracy;
        honestMembers = others.subtract(conspiracy.getLiarSet());
    }

    Conspiracy getConspiracy() {
        return conspiracy;
    }

    MemberSet getHonestMembers() {
        return honestMembers;
    }

    Configuration getGenesis() {
        return config.genesis().getConfiguration(0);
    }

    /** Returns the key that the replica last used. */
    Signer getSigner() {
        return signer;
    }

    /** Returns the newest status that the replica sent, moved up to its newest vote: a busy replica sends no status. */
    Status getStatus() {
        return status;
    }

    /** Returns the header that the replica last sent or received. */
    @Nullable
    BlockHeader getNewestHeader() {
        return newestHeader;
    }

    boolean isAnyLiarLeading() {
        return newestHeader != null && getConspiracy().getLiarSet().contains(newestHeader.leader());
    }

    boolean isLeading() {
        return newestHeader != null && newestHeader.leader() == self;
    }

    void send(int recipient, Message message) {
        send(MemberSet.of(recipient), message);
    }

    void send(MemberSet recipients, Message message) {
        MemberSet peers = recipients.intersect(others);
        if (!peers.isEmpty()) {
            host.send(peers, message);
        }
    }

    /** Signs a header that takes its other fields from {@code base}. */
    SignedHeader signHeader(BlockHeader base, long height, Hash parentHash, PayloadDescriptor payload) {
        return SignedHeader.sign(
                new BlockHeader(origin, base.leadership(), height, parentHash, payload, base.summary(), Handover.NONE),
                signer);
    }

    Prepare signPrepare(BlockId id) {
        return new Prepare(id, signer.sign(id.getPrepareMessage(origin)));
    }

    EarlyPrepare signEarlyPrepare(BlockId id) {
        return new EarlyPrepare(id, signPrepare(id).signature());
    }

    CheckpointVote signCheckpoint(Checkpoint checkpoint) {
        return new CheckpointVote(checkpoint, signer.sign(checkpoint.getSignedMessage()));
    }

    Suspicion signSuspicion(Complaint complaint) {
        return new Suspicion(complaint, TermEndCause.NO_PROGRESS, signer.sign(complaint.getSignedMessage(origin)));
    }

    Ballot signBallot(Candidacy candidacy, @Nullable PrepareCertificate lock) {
        return new Ballot(
                candidacy, TermVote.sign(origin, candidacy, self, lock == null ? null : lock.block(), signer), lock);
    }

    /** Returns what looks like a quorum's signatures: this member's own, repeated. */
    MemberSignatures forgeQuorum(Bytes message) {
        int quorum = getGenesis().getQuorum();
        return new MemberSignatures(MemberSet.ofAll(quorum), Collections.nCopies(quorum, signer.sign(message)));
    }

    /** Returns 1 in the simulator, where messages of full size would only slow a campaign down. */
    int scaleCount(int fullCount) {
        return isRealProcess ? fullCount : 1;
    }

    Hash drawHash() {
        return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    /** Returns a copy of {@code bytes} with one bit flipped. */
    Bytes corrupt(Bytes bytes) {
        byte[] copy = bytes.toByteArray();
        if (copy.length > 0) {
            int index = random.nextInt(copy.length);
            copy[index] = (byte) (copy[index] ^ 1 << random.nextInt(Byte.SIZE));
        }
        return Bytes.wrap(copy);
    }

    void addPeers(MemberSet members) {
        if (!members.without(self).subtract(others).isEmpty()) {
            others = others.union(members).without(self);
            setConspiracy(conspiracy);
        }
    }

    void observeOutgoing(Message message) {
        if (message instanceof Status sent) {
            status = sent;
        } else if (message instanceof Prepare vote && vote.block().epoch() > signerEpoch) {
            signerEpoch = vote.block().epoch();
            Bytes signed = vote.block().getPrepareMessage(origin);
            signer = config.signers().stream()
                    .filter(key -> key.sign(signed).equals(vote.signature()))
                    .findFirst()
                    .orElse(signer);
        }
        if (message instanceof Prepare vote
                && vote.block().height() > status.certifiedHeight()
                && vote.block().term() >= status.term()) {
            BlockId block = vote.block();
            status = new Status(status.bootId(), block.epoch(), block.term(), true, block.height(), block.height());
        }
        observe(message);
    }

    void observe(Message message) {
        SignedHeader signed = findHeader(message);
        if (signed != null
                && signed.header().term() == status.term()
                && (signed.header().leader() == self
                        || others.contains(signed.header().leader()))) {
            newestHeader = signed.header();
        }
    }
}

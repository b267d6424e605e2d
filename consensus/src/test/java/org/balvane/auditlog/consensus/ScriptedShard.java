package org.balvane.auditlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Complaint;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.RecoveryRequest;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Candidacy;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.TermVote;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.ledger.LeaderRing;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.ledger.TestReports;
import org.jspecify.annotations.Nullable;

/** One real replica among scripted peers, by default six, so f is 2. It has just entered term 1, which has no leader yet. */
public final class ScriptedShard {
    public static final int MEMBER_COUNT = 7;
    private static final long BOOT_ID = 1;

    public final ManualHost host = new ManualHost(this::answerMessage);
    private final TestCluster cluster;
    private final int memberCount;
    public final TestChain chain;
    public final TestReports reports;
    public final int self;
    public final MemberSet peers;
    public final Replica replica;

    public MemberSet silentPeers = MemberSet.EMPTY;
    public MemberSet nonVoters = MemberSet.EMPTY;
    public MemberSet restartedPeers = MemberSet.EMPTY;
    public MemberSet saturatedPeers = MemberSet.EMPTY;
    public int roundTripMillis = 20;

    /** What the peers claim for their own paths to a quorum. */
    public int peerHopMillis = 10;

    public int peerLoopDelayMicros;
    public int peerPacingRate = Integer.MAX_VALUE;
    public boolean omitsRecords;

    private final List<ControlRecord> offeredRecords = new ArrayList<>();
    private @Nullable Suspicion suspicion;

    /** The replica is the member that the ring names for {@code ownTerm}. */
    public ScriptedShard(int ownTerm, Tuning tuning) {
        this(MEMBER_COUNT, ownTerm, tuning);
    }

    public ScriptedShard(int memberCount, int ownTerm, Tuning tuning) {
        this.memberCount = memberCount;
        cluster = new TestCluster(memberCount, 1);
        chain = new TestChain(cluster, 0);
        reports = new TestReports(cluster, chain);
        self = findCandidate(ownTerm);
        peers = MemberSet.ofAll(memberCount).without(self);
        replica = new Replica(
                new ReplicaConfig(
                        cluster.chain,
                        0,
                        self,
                        List.of(cluster.signingKeys.get(self)),
                        BOOT_ID,
                        tuning,
                        () -> UpgradeConsent.NONE),
                host,
                host,
                host,
                createEmptyState());
        replica.start();
        waitUntil(() -> replica.getStatus().recovered());
        endTerm();
    }

    static StoredState createEmptyState() {
        return new StoredState(true, Bytes.EMPTY, null, List.of(), null, RetainedHeaders.EMPTY);
    }

    public int getCandidate() {
        return chain.getState().getHeader().term() == getTerm()
                ? chain.getState().getHeader().leader()
                : findCandidate(getTerm());
    }

    /** Returns why the replica suspects the current term, or null. */
    public @Nullable TermEndCause findSuspicionCause() {
        return suspicion != null && suspicion.complaint().term() == getTerm() ? suspicion.cause() : null;
    }

    /** Discards the last suspicion, as if the message had been lost. */
    public void dropSuspicion() {
        suspicion = null;
    }

    /** Returns how long {@code condition} took to hold. */
    public long waitUntil(BooleanSupplier condition) {
        long startMillis = host.getTimeMillis();
        while (!condition.getAsBoolean()) {
            assertThat(host.getTimeMillis() - startMillis)
                    .as("milliseconds without the condition")
                    .isLessThan(20_000);
            host.runFor(5);
        }
        return host.getTimeMillis() - startMillis;
    }

    /** Delivers a quorum's suspicions of the current term. */
    public void endTerm() {
        Complaint complaint = new Complaint(0, getTerm(), reports.getOpenWindow());
        sendFromPeers(_ -> new TermAnnouncement(new TermProof.Deposed(
                complaint, cluster.sign(complaint.getSignedMessage(chain.getOrigin()), getQuorum()))));
    }

    public void sendSuspicion(int peer) {
        Complaint complaint = new Complaint(0, getTerm(), reports.getOpenWindow());
        replica.onMessage(
                peer,
                new Suspicion(
                        complaint,
                        TermEndCause.NO_LEADER,
                        cluster.signingKeys.get(peer).sign(complaint.getSignedMessage(chain.getOrigin()))));
    }

    /** Elects the candidate of the current term, which may be the replica. */
    public Election electCandidate() {
        Candidacy candidacy = new Candidacy(0, getTerm(), getCandidate(), BOOT_ID);
        PrepareCertificate lock = chain.createElection(0, getCandidate()).highestLock();
        List<TermVote> votes = IntStream.range(0, getQuorum())
                .mapToObj(voter -> TermVote.sign(
                        chain.getOrigin(),
                        candidacy,
                        voter,
                        lock == null ? null : lock.block(),
                        cluster.signingKeys.get(voter)))
                .toList();
        Election election = new Election(candidacy, votes, lock);
        sendFromPeers(_ -> new TermAnnouncement(new TermProof.Elected(election)));
        return election;
    }

    /** Elects the candidate, which must be a peer, and has it propose the term's first block. */
    public void startTerm() {
        proposeBlock(chain.startTerm(electCandidate()));
    }

    /** Has the leading peer propose a block of {@code entryCount} entries at the end of each interval. */
    public void proposeBlocks(long durationMillis, long intervalMillis, int entryCount) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += intervalMillis) {
            host.runFor(intervalMillis);
            offeredRecords.removeIf(record -> omitsRecords || !chain.getState().isAdmissible(record));
            proposeBlock(
                    entryCount == 0 || !offeredRecords.isEmpty()
                            ? chain.appendRecords(
                                    offeredRecords.stream().distinct().toList())
                            : chain.appendEntries(entryCount, 1));
        }
    }

    /** Delivers one message from each peer that is not silent. */
    public void sendFromPeers(IntFunction<Message> createMessage) {
        for (int peer : peers.subtract(silentPeers)) {
            replica.onMessage(peer, createMessage.apply(peer));
        }
    }

    private long getTerm() {
        return replica.getStatus().term();
    }

    public int findCandidate(long term) {
        return new LeaderRing(chain.getOrigin(), MemberSet.ofAll(memberCount))
                .getCandidate(chain.getState().getHeader(), term);
    }

    public void proposeBlock(Block block) {
        replica.onMessage(block.header().leader(), new Proposal(block.signedHeader(), block.encodedPayload()));
        sendCheckpointVotes(block.header());
    }

    private void sendCheckpointVotes(BlockHeader header) {
        Checkpoint checkpoint = header.toCheckpoint();
        for (int peer : peers.subtract(nonVoters)) {
            sendReply(
                    peer,
                    new CheckpointVote(checkpoint, cluster.signingKeys.get(peer).sign(checkpoint.getSignedMessage())));
        }
    }

    private void answerMessage(MemberSet recipients, Message message) {
        switch (message) {
            case Heartbeat heartbeat ->
                recipients.forEach(peer -> sendReply(peer, createHeartbeat(peer, heartbeat.sentMillis())));
            case RecoveryRequest _ ->
                recipients.forEach(peer -> sendReply(
                        peer,
                        new RecoveryReply(
                                BOOT_ID, true, new Status(BOOT_ID, 0, 0, false, 0, 0), null, null, null, null)));
            case Proposal proposal
            when proposal.header().header().height() > chain.getHeight() ->
                sendCheckpointVotes(chain.appendBlock(Block.parse(proposal.header(), proposal.payload()))
                        .header());
            case RecordOffer offer -> offeredRecords.add(offer.record());
            case Suspicion sent -> suspicion = sent;
            default -> {}
        }
    }

    /** The whole round trip is on the way back, so a longer one is no queue on the replica's uplink. */
    private Heartbeat createHeartbeat(int peer, long echoedMillis) {
        return new Heartbeat(
                restartedPeers.contains(peer) ? BOOT_ID + 1 : BOOT_ID,
                echoedMillis,
                new Heartbeat.Echo(BOOT_ID, echoedMillis, echoedMillis, 0),
                replica.getStatus().certifiedHeight(),
                peerHopMillis,
                0,
                peerLoopDelayMicros,
                peerPacingRate,
                saturatedPeers.contains(peer));
    }

    private void sendReply(int peer, Message message) {
        host.schedule(roundTripMillis, () -> {
            if (!silentPeers.contains(peer)) {
                replica.onMessage(peer, message);
            }
        });
    }

    private int getQuorum() {
        return 2 * memberCount / 3 + 1;
    }
}

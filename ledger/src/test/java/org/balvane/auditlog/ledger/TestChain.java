package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Candidacy;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Readiness;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.TermVote;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;

/**
 * Builds one shard's valid, certified chain with real keys. The first term starts with the first block, so a new chain
 * can take {@link #appendEntries} at once. A test that rotates a key replaces it in the lists of {@link TestCluster}
 * after {@link #activateConfiguration}.
 */
public final class TestChain {
    private final TestCluster cluster;
    private final int shard;
    /** Indexed by height. */
    private final List<LedgerState> states = new ArrayList<>();

    private final List<Block> blocks = new ArrayList<>();
    /** The signing keys of each block's epoch, so that old blocks can be certified after a rotation. */
    private final List<List<Ed25519>> signingKeys = new ArrayList<>();

    private final Map<ClientId, Ed25519> clientKeys = new HashMap<>();
    private final Random random;

    public TestChain(TestCluster cluster, int shard) {
        this.cluster = cluster;
        this.shard = shard;
        this.random = new Random(shard);
        states.add(LedgerState.createGenesis(cluster.chain, shard));
    }

    public LedgerState getState() {
        return states.getLast();
    }

    public LedgerState getState(long height) {
        return states.get((int) height);
    }

    /** Returns the blocks from height 1. */
    public List<Block> getBlocks() {
        return List.copyOf(blocks);
    }

    public Block getBlock(long height) {
        return blocks.get((int) height - 1);
    }

    public long getHeight() {
        return blocks.size();
    }

    public Origin getOrigin() {
        return cluster.chain.getOrigin(shard);
    }

    public CertifiedHeader certify(long height) {
        BlockHeader header = getBlock(height).header();
        return new CertifiedHeader(
                header,
                signWithQuorum(
                        header.epoch(),
                        signingKeys.get((int) height - 1),
                        header.toCheckpoint().getSignedMessage()));
    }

    /** Replaces the newest state by one whose open window is {@code windowCount} later. Its block no longer leads to it. */
    public void skipWindows(long windowCount) throws VerificationException {
        LedgerState state = getState();
        Reputation reputation = state.getContents().reputation();
        ScoringWindows windows = reputation.windows();
        StateContents contents = state.getContents()
                .withReputation(new Reputation(
                        new ScoringWindows(
                                windows.openWindow() + windowCount,
                                windows.timeMillis(),
                                windows.tallies(),
                                windows.clocksMillis()),
                        reputation.members(),
                        reputation.policy()));
        BlockHeader header = state.getHeader();
        states.set(
                states.size() - 1,
                LedgerState.resume(
                        state.getConfigurations(),
                        new BlockHeader(
                                header.origin(),
                                header.leadership(),
                                header.height(),
                                header.parentHash(),
                                header.payload(),
                                contents.summarize(state.getFrontier(), contents.computeGate(MemberSet.EMPTY)),
                                header.handover()),
                        state.getFrontier(),
                        Section.encodeAll(contents.toSections())));
    }

    public Snapshot createSnapshot(long height) {
        return getState(height).toSnapshot(certify(height).signatures());
    }

    /** Appends the term-start block of the next term, in the newest activated epoch. */
    public Block startTerm(int leader) {
        return startTerm(createElection(getState().getConfigurations().getEpoch(), leader));
    }

    public Block startTerm(Election election) {
        return appendBlock(buildBlock(
                election.candidacy().toLeadership(getHeight() + 1), List.of(election), List.of(), Handover.NONE));
    }

    /** Returns an election for the next term that extends the newest block. */
    public Election createElection(int epoch, int leader) {
        BlockHeader parent = getState().getHeader();
        Candidacy candidacy = new Candidacy(epoch, parent.term() + 1, leader, random.nextLong());
        BlockId lock = parent.height() == 0 || parent.epoch() < epoch
                ? null
                : getState().getId();
        List<TermVote> votes = Arrays.stream(selectQuorum(epoch).toArray())
                .mapToObj(voter -> TermVote.sign(getOrigin(), candidacy, voter, lock, cluster.signingKeys.get(voter)))
                .toList();
        return new Election(
                candidacy,
                votes,
                lock == null
                        ? null
                        : new PrepareCertificate(
                                lock, signWithQuorum(epoch, cluster.signingKeys, lock.getPrepareMessage(getOrigin()))));
    }

    /** Appends one block with random entries of producer 0.0.0. */
    public Block appendEntries(int entryCount, int entryLength) {
        return appendEntries(new ProducerId(0, 0, 0), createEntries(entryCount, entryLength));
    }

    /** Appends one block with {@code entries}, and registers the client's key if needed. */
    public Block appendEntries(ProducerId producer, List<Entry> entries) {
        List<ControlRecord> records = getState().findClientKey(producer.getClientId()) == null
                ? List.of(issueCertificate(producer.getClientId()))
                : List.of();
        return append(records, List.of(signBundle(producer, entries)), Handover.NONE);
    }

    public Block appendRecords(List<? extends ControlRecord> records) {
        return append(records, List.of(), Handover.NONE);
    }

    /** Appends a block. If no term is open, the ring's next candidate starts one first. */
    public Block append(List<? extends ControlRecord> records, List<Bundle> bundles, Handover handover) {
        BlockHeader parent = getState().getHeader();
        if (parent.height() == 0 || parent.handover() != Handover.NONE) {
            startTerm(new LeaderRing(getOrigin(), getVoters()).getCandidate(parent, parent.term() + 1));
        }
        return appendBlock(buildBlock(getState().getHeader().leadership(), records, bundles, handover));
    }

    /** Appends the last block of the current epoch. */
    public Block activateConfiguration(List<Member> members, List<ClientId> revokedClients) {
        return appendRecords(List.of(signConfiguration(members, revokedClients)));
    }

    public SignedConfiguration signConfiguration(List<Member> members, List<ClientId> revokedClients) {
        return signConfiguration(
                members,
                revokedClients,
                getState().getConfigurations().getNewest().extension());
    }

    /** Returns a successor that changes only the settings. */
    public SignedConfiguration signSettings(Map<String, Long> settings) {
        Configuration current = getState().getConfigurations().getNewest();
        return signConfiguration(
                current.members(),
                current.revokedClients(),
                ConfigurationExtension.ofSettings(settings)
                        .withRetired(current.extension().retired()));
    }

    /** Returns a successor with {@code addedCount} new members of the cluster, and without {@code removed}. */
    public SignedConfiguration signMemberChange(int addedCount, MemberSet removed) {
        Configuration current = getState().getConfigurations().getNewest();
        return signConfiguration(
                Stream.concat(
                                current.members().stream(),
                                Stream.generate(() -> cluster.createMember(current.shardCount()))
                                        .limit(addedCount))
                        .toList(),
                current.revokedClients(),
                current.extension().withRetired(current.extension().retired().union(removed)));
    }

    /** Returns a successor that restarts this shard from the checkpoint at {@code certifiedHeight}, and a lock on the newest block. */
    public SignedConfiguration signRecovery(long certifiedHeight, LogSpan... lostSpans) {
        Configuration current = getState().getConfigurations().getNewest();
        RecoveryPoint point = new RecoveryPoint(
                shard,
                getState().getId(),
                getState(certifiedHeight).getHeader().treeSize(),
                states.stream()
                        .skip(certifiedHeight)
                        .map(state -> state.getHeader().summary().treeRoot())
                        .toList(),
                List.of(lostSpans));
        return signConfiguration(
                current.members(), current.revokedClients(), current.extension().withRecoveryPoints(List.of(point)));
    }

    /** Returns the readiness of {@code learner} in the open window. */
    public Readiness signReadiness(int learner) {
        LedgerState state = getState();
        return Readiness.sign(
                getOrigin(),
                learner,
                state.getConfigurations().getEpoch() + 1,
                state.getHeader().summary().window(),
                cluster.signingKeys.get(learner));
    }

    public MemberSet getVoters() {
        return getState().getConfigurations().getNewest().getVoters();
    }

    private SignedConfiguration signConfiguration(
            List<Member> members, List<ClientId> revokedClients, ConfigurationExtension extension) {
        ConfigurationChain chain = getState().getConfigurations();
        Configuration next = new Configuration(
                chain.getEpoch() + 1,
                chain.getNewestHash(),
                chain.getNewest().shardCount(),
                members,
                chain.getNewest().auditors(),
                revokedClients,
                extension);
        return new SignedConfiguration(
                next, signWithQuorum(chain.getEpoch(), cluster.adminKeys, next.getSignedMessage()));
    }

    /** Returns a quorum's activation of ledger {@code version} in the newest epoch. */
    public LedgerUpgrade signUpgrade(int version) {
        LedgerUpgrade upgrade =
                new LedgerUpgrade(getState().getConfigurations().getEpoch(), version, MemberSignatures.EMPTY);
        return upgrade.withSignatures(
                signWithQuorum(upgrade.epoch(), cluster.signingKeys, upgrade.getSignedMessage(getOrigin())));
    }

    public ClientRevocation signRevocation(ClientId client) {
        return ClientRevocation.sign(cluster.chain.getGenesisHash(), client, cluster.adminKeys.get(client.member()));
    }

    /** Returns random entries whose keys route to this shard. */
    public List<Entry> createEntries(int entryCount, int entryLength) {
        int shardCount = cluster.chain.getNewest().shardCount();
        return Stream.generate(() -> Bytes.fromUtf8("patient-" + random.nextInt(1_000_000)))
                .filter(key -> Entry.computeShard(key, shardCount) == shard)
                .limit(entryCount)
                .map(key -> {
                    byte[] data = new byte[entryLength];
                    random.nextBytes(data);
                    return new Entry(key, Bytes.wrap(data));
                })
                .toList();
    }

    public Ed25519 getClientKey(ClientId client) {
        return clientKeys.computeIfAbsent(client, _ -> Ed25519.generate());
    }

    public ClientCertificate issueCertificate(ClientId client) {
        return cluster.issueCertificate(client, getClientKey(client));
    }

    /** Signs {@code entries} as the continuation of the producer's sequence in the newest state. */
    public Bundle signBundle(ProducerId producer, List<Entry> entries) {
        return Bundle.sign(
                getOrigin(),
                producer,
                getState().getProducerState(producer),
                entries,
                getClientKey(producer.getClientId()));
    }

    /** Like {@link #signBundle}, with a session nonce whatever the ledger version. */
    public Bundle signSessionStart(ProducerId producer, long nonce, List<Entry> entries) {
        return Bundle.sign(
                getOrigin(),
                producer,
                getState().getProducerState(producer).withSessionNonce(nonce),
                entries,
                getClientKey(producer.getClientId()));
    }

    /** Returns two headers of the newest epoch that {@code member} signed for one height. */
    public Evidence createEvidence(int member) {
        BlockHeader template = getState().getHeader();
        Leadership leadership = new Leadership(getState().getConfigurations().getEpoch(), 1, member, 0, 1);
        List<SignedHeader> headers = Stream.of(Handover.NONE, Handover.OPERATOR)
                .map(handover -> new BlockHeader(
                        getOrigin(), leadership, 1, Hash.ZERO, template.payload(), template.summary(), handover))
                .map(header -> SignedHeader.sign(header, cluster.signingKeys.get(member)))
                .toList();
        return new Evidence(headers.getFirst(), headers.getLast());
    }

    /** Returns a valid child of the newest block without appending it. */
    public Block buildBlock(
            Leadership leadership, List<? extends ControlRecord> records, List<Bundle> bundles, Handover handover) {
        BlockBuilder builder = new BlockBuilder(getState(), leadership);
        if (!records.stream().allMatch(builder::tryAdd) || !bundles.stream().allMatch(builder::tryAdd)) {
            throw new IllegalArgumentException("the builder rejected one of " + records + " or " + bundles);
        }
        return signBlock(leadership, builder.build(handover));
    }

    /** Signs {@code draft}, valid or not, as an uncoded child of the newest block. */
    public Block signBlock(Leadership leadership, Draft draft) {
        Bytes encodedPayload = draft.payload().encode();
        BlockHeader header = new BlockHeader(
                getOrigin(),
                leadership,
                getHeight() + 1,
                getState().getId().hash(),
                new PayloadDescriptor(draft.payload().computeHash(), encodedPayload.length(), 0, Hash.ZERO),
                draft.summary(),
                draft.handover());
        return Block.parse(SignedHeader.sign(header, cluster.signingKeys.get(leadership.leader())), encodedPayload);
    }

    /** Validates and appends {@code block}. */
    public Block appendBlock(Block block) {
        try {
            states.add(getState().apply(block, Validation.FULL));
        } catch (InvalidBlockException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        blocks.add(block);
        signingKeys.add(List.copyOf(cluster.signingKeys));
        return block;
    }

    private MemberSet selectQuorum(int epoch) {
        Configuration configuration = getState().getConfigurations().getConfiguration(epoch);
        MemberSet voters = configuration.getVoters();
        return voters.filter(member -> voters.getRank(member) < configuration.getQuorum());
    }

    private MemberSignatures signWithQuorum(int epoch, List<Ed25519> keys, Bytes message) {
        MemberSet signers = selectQuorum(epoch);
        return new MemberSignatures(
                signers,
                Arrays.stream(signers.toArray())
                        .mapToObj(member -> keys.get(member).sign(message))
                        .toList());
    }
}

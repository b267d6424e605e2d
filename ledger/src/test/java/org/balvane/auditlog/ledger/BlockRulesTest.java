package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BlockRulesTest {
    private static final ProducerId PRODUCER = new ProducerId(0, 0, 0);

    private final TestCluster cluster = new TestCluster(4, 2);
    private final TestChain chain = new TestChain(cluster, 0);
    private final Leadership leadership = chain.startTerm(0).header().leadership();
    private final Block first = chain.appendEntries(3, 10);

    @Test
    void treeCoversTheLeavesOfAllBundlesInOrder() {
        ProducerId other = new ProducerId(0, 0, 1);
        chain.append(
                List.of(),
                List.of(chain.signBundle(other, chain.createEntries(2, 10)), signNextBundle()),
                Handover.NONE);
        List<Hash> leafHashes = chain.getBlocks().stream()
                .flatMap(block -> block.payload().bundles().stream())
                .flatMap(bundle -> IntStream.range(0, bundle.getEntries().size())
                        .mapToObj(index -> bundle.getLeaf(index).computeHash()))
                .toList();
        assertThat(chain.getState().getHeader().summary().treeRoot())
                .isEqualTo(MerkleProofs.computeRoot(new MemoryTree(leafHashes), 6));
        assertThat(chain.getState().getProducerState(PRODUCER)).isEqualTo(new ProducerState(4, leafHashes.getLast()));
        assertThat(chain.getState().getProducerState(other).nextSequence()).isEqualTo(2);
    }

    @Test
    void repeatedSkippedAndForkedSequencesAreInvalid() {
        Bundle next = signNextBundle();
        assertInvalid(leadership, List.of(), first.payload().bundles(), "does not continue");
        assertInvalid(leadership, List.of(), List.of(next, next), "does not continue");
        assertInvalid(leadership, List.of(), List.of(signBundleAt(next.getEnd())), "does not continue");
        assertInvalid(
                leadership, List.of(), List.of(signBundleAt(new ProducerState(3, Hash.ZERO))), "does not continue");
    }

    @Test
    void entryWithAKeyOfAnotherShardIsInvalid() {
        assertInvalid(
                leadership,
                List.of(),
                List.of(chain.signBundle(PRODUCER, new TestChain(cluster, 1).createEntries(1, 10))),
                "has a key of another shard");
    }

    @Test
    void bundleOfAnUnregisteredClientOrANonMemberIsInvalid() {
        for (ProducerId producer : List.of(new ProducerId(1, 0, 0), new ProducerId(99, 0, 0))) {
            assertInvalid(
                    leadership,
                    List.of(),
                    List.of(chain.signBundle(producer, chain.createEntries(1, 10))),
                    "no registered key");
        }
    }

    @Test
    void onlyFullValidationDetectsForgedSignatures() throws InvalidBlockException {
        Ed25519 forger = Ed25519.generate();
        TestChain otherShard = new TestChain(cluster, 1);
        otherShard.startTerm(0);
        Evidence evidence = chain.createEvidence(1);
        Report report =
                new TestReports(cluster, chain).signWindow(_ -> MemberSet.EMPTY).getFirst();
        List<ControlRecord> records = List.of(
                ClientCertificate.issue(
                        cluster.chain.getGenesisHash(), new ClientId(1, 1), forger.getPublicKey(), forger),
                new Report(1, report.observation(), report.signature()),
                new Evidence(
                        evidence.first(), SignedHeader.sign(evidence.second().header(), forger)),
                new Anchor(new CertifiedCheckpoint(
                        otherShard.getState().getHeader().toCheckpoint(), cluster.sign(Bytes.EMPTY, 3))));
        assertThat(records).noneMatch(chain.getState()::isAuthentic);

        List<Block> blocks = new ArrayList<>();
        records.forEach(record -> blocks.add(chain.buildBlock(leadership, List.of(record), List.of(), Handover.NONE)));
        Bundle bundle = Bundle.sign(
                chain.getOrigin(),
                PRODUCER,
                chain.getState().getProducerState(PRODUCER),
                chain.createEntries(1, 10),
                forger);
        blocks.add(chain.buildBlock(leadership, List.of(), List.of(bundle), Handover.NONE));
        Election otherElection = chain.createElection(0, 1);
        Election election = new Election(
                chain.createElection(0, 2).candidacy(), otherElection.votes(), otherElection.highestLock());
        blocks.add(chain.buildBlock(getLeadership(election), List.of(election), List.of(), Handover.NONE));
        for (Block block : blocks) {
            assertThat(chain.getState().apply(block, Validation.TRUSTED).getHeader())
                    .isEqualTo(block.header());
            assertThatThrownBy(() -> chain.getState().apply(block, Validation.FULL))
                    .isInstanceOf(InvalidBlockException.class)
                    .hasMessageMatching(".*(signature|term vote).*");
        }
    }

    @Test
    void blockAppliesOnlyToItsParent() {
        TestChain fork = new TestChain(cluster, 0);
        fork.startTerm(1);
        for (LedgerState state : List.of(chain.getState(0), chain.getState(), fork.getState())) {
            assertThatThrownBy(() -> state.apply(first, Validation.TRUSTED)).hasMessageContaining("not a child");
        }
    }

    @Test
    void summaryMustMatchThePayload() {
        assertInvalid(leadership, List.of(), List.of(signNextBundle()), "the summary is");
    }

    @ParameterizedTest
    @EnumSource(names = {"VERDICT", "CONFIGURATION"})
    void leaderCannotSetAReservedFlag(Handover flag) {
        Block block = chain.signBlock(
                leadership, new Draft(Payload.EMPTY, first.header().summary(), flag));
        assertThatThrownBy(() -> chain.appendBlock(block)).hasMessageContaining("expected NONE");
        assertThatThrownBy(() -> new BlockBuilder(chain.getState(), leadership).build(flag))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void termContinuesOnlyWithTheSameBootAndUntilAHandover() {
        assertInvalid(
                new Leadership(0, 1, 0, leadership.bootId() + 1, 1),
                List.of(),
                List.of(),
                "neither starts a term nor continues");
        chain.append(List.of(), List.of(), Handover.SHUTDOWN);
        assertInvalid(leadership, List.of(), List.of(), "ended with handover SHUTDOWN");
    }

    @Test
    void genesisLeadershipCannotPropose() {
        LedgerState genesis = chain.getState(0);
        assertThatThrownBy(() -> new BlockBuilder(genesis, genesis.getHeader().leadership()))
                .hasMessageContaining("neither starts a term");
    }

    @Test
    void termStartNeedsItsOwnElectionFirstAndNoBundles() {
        Election election = chain.createElection(0, 1);
        Leadership next = getLeadership(election);
        assertInvalid(next, List.of(), List.of(), "has no election");
        assertInvalid(next, List.of(chain.createEvidence(2), election), List.of(), "is not its election");
        assertInvalid(next, List.of(chain.createElection(0, 2)), List.of(), "the election is for");
        assertInvalid(next, List.of(election, election), List.of(), "only as the first record");
        assertInvalid(next, List.of(election), List.of(signNextBundle()), "a term-start block holds");
        assertInvalid(leadership, List.of(election), List.of(), "only as the first record");
        assertInvalid(new Leadership(0, 1, 1, 0, 3), List.of(election), List.of(), "the new term is 1");
        assertInvalid(new Leadership(1, 2, 1, 0, 3), List.of(election), List.of(), "epoch 1 cannot follow");
    }

    @Test
    void electionNeedsAQuorumAndTheParentAsItsHighestLock() {
        Election stale = chain.createElection(0, 1);
        chain.appendEntries(1, 10);
        Election valid = chain.createElection(0, 1);
        assertInvalid(getLeadership(stale), List.of(stale), List.of(), "highest lock is not the parent");
        assertInvalid(
                getLeadership(valid),
                List.of(new Election(valid.candidacy(), valid.votes(), null)),
                List.of(),
                "highest lock is not the parent");
        assertInvalid(
                getLeadership(valid),
                List.of(new Election(valid.candidacy(), valid.votes().subList(0, 2), valid.highestLock())),
                List.of(),
                "has 2 term votes");

        Election withLowerVotes = new Election(stale.candidacy(), stale.votes(), valid.highestLock());
        assertThat(chain.startTerm(withLowerVotes).header().term()).isEqualTo(2);
    }

    @Test
    void anchorsMustRiseAndNameAnotherShardOncePerBlock() {
        TestChain other = new TestChain(cluster, 1);
        other.appendEntries(1, 10);
        Anchor lower = new Anchor(other.certify(1).toCertifiedCheckpoint());
        Anchor higher = new Anchor(other.certify(2).toCertifiedCheckpoint());
        assertInvalid(leadership, List.of(lower, higher), List.of(), "two anchors");
        assertInvalid(
                leadership,
                List.of(new Anchor(chain.certify(1).toCertifiedCheckpoint())),
                List.of(),
                "expected another shard");
        chain.appendRecords(List.of(lower));
        chain.appendRecords(List.of(higher));
        assertThat(List.of(lower, higher)).noneMatch(chain.getState()::isAdmissible);
    }

    @Test
    void builderRejectsWithoutChangeAtEachLimit() {
        BlockBuilder builder = new BlockBuilder(chain.getState(), leadership);
        assertThat(countAddedBundles(builder, 1, Limits.MAX_ENTRY_BYTES)).isEqualTo(31);
        assertThat(builder.tryAdd(chain.createEvidence(1))).isFalse();
        Draft draft = builder.build(Handover.NONE);
        assertThat(builder.getPayloadLength())
                .isEqualTo(draft.payload().encode().length());
        assertThat(builder.getEntryCount()).isEqualTo(31);
        assertThat(chain.appendBlock(chain.signBlock(leadership, draft))
                        .header()
                        .treeSize())
                .isEqualTo(34);

        assertThat(countAddedBundles(new BlockBuilder(chain.getState(), leadership), 1, 1))
                .isEqualTo(Limits.MAX_BLOCK_BUNDLE_COUNT);
        assertThat(countAddedBundles(
                        new BlockBuilder(chain.getState(), leadership), Limits.MAX_BLOCK_ENTRY_COUNT / 4, 1))
                .isEqualTo(4);
        BlockBuilder recordBuilder = new BlockBuilder(chain.getState(), leadership);
        assertThat(IntStream.range(0, 300)
                        .filter(number -> recordBuilder.tryAdd(chain.issueCertificate(new ClientId(1, number)))))
                .hasSize(Limits.MAX_BLOCK_RECORD_COUNT);
    }

    @Property(tries = 500)
    void mutatedBlockIsRejectedWithACheckedException(
            @ForAll @IntRange(max = 1_000_000) int position, @ForAll @IntRange(min = 1, max = 255) int mask) {
        Election election = chain.createElection(0, 1);
        List<ControlRecord> records =
                new ArrayList<>(List.of(election, chain.createEvidence(2), chain.issueCertificate(new ClientId(1, 1))));
        records.addAll(new TestReports(cluster, chain).signWindow(_ -> MemberSet.of(3)));
        records.add(chain.signConfiguration(cluster.chain.getNewest().members(), List.of()));
        Block valid = chain.buildBlock(getLeadership(election), records, List.of(), Handover.NONE);
        byte[] payload = valid.encodedPayload().toByteArray();
        payload[position % payload.length] ^= (byte) mask;
        Block mutated;
        try {
            mutated = Block.parse(valid.signedHeader(), Bytes.wrap(payload));
        } catch (FormatException _) {
            return;
        }
        assertThatThrownBy(() -> chain.getState().apply(mutated, Validation.FULL))
                .isInstanceOf(InvalidBlockException.class);
    }

    private int countAddedBundles(BlockBuilder builder, int entryCount, int entryLength) {
        List<Entry> entries = chain.createEntries(entryCount, entryLength);
        Signer key = chain.getClientKey(PRODUCER.getClientId());
        int bundleCount = 0;
        while (builder.tryAdd(
                Bundle.sign(chain.getOrigin(), PRODUCER, builder.getProducerState(PRODUCER), entries, key))) {
            bundleCount++;
        }
        return bundleCount;
    }

    private Leadership getLeadership(Election election) {
        return election.candidacy().toLeadership(chain.getHeight() + 1);
    }

    private Bundle signNextBundle() {
        return chain.signBundle(PRODUCER, chain.createEntries(1, 10));
    }

    private Bundle signBundleAt(ProducerState start) {
        return Bundle.sign(
                chain.getOrigin(),
                PRODUCER,
                start,
                chain.createEntries(1, 10),
                chain.getClientKey(PRODUCER.getClientId()));
    }

    private void assertInvalid(
            Leadership proposer, List<ControlRecord> records, List<Bundle> bundles, String expectedMessage) {
        Block block = chain.signBlock(
                proposer,
                new Draft(
                        new Payload(records, bundles),
                        chain.getState().getHeader().summary(),
                        Handover.NONE));
        for (Validation validation : Validation.values()) {
            assertThatThrownBy(() -> chain.getState().apply(block, validation))
                    .isInstanceOf(InvalidBlockException.class)
                    .hasMessageContaining(expectedMessage);
        }
    }
}

package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.junit.jupiter.api.Test;

class SnapshotTest {
    private static final TestCluster CLUSTER = new TestCluster(4, 2);
    private static final TestChain CHAIN = createChain();

    /** Returns a chain that uses every record type. */
    private static TestChain createChain() {
        TestChain other = new TestChain(CLUSTER, 1);
        other.appendEntries(1, 10);
        TestChain chain = new TestChain(CLUSTER, 0);
        chain.startTerm(0);
        chain.appendEntries(5, 10);
        TestReports reports = new TestReports(CLUSTER, chain);
        for (int window = 0; window < 4; window++) {
            for (Report report : reports.signWindow(_ -> MemberSet.of(3))) {
                chain.appendRecords(List.of(report));
            }
        }
        chain.appendRecords(List.of(new Anchor(other.certify(2).toCertifiedCheckpoint()), other.createEvidence(2)));
        chain.startTerm(1);
        chain.appendEntries(new ProducerId(3, 7, 2), chain.createEntries(3, 10));
        chain.activateConfiguration(CLUSTER.chain.getNewest().members(), List.of(new ClientId(3, 7)));
        chain.appendEntries(2, 10);
        return chain;
    }

    @Test
    void stateRestoredAtAnyHeightAcceptsTheRestOfTheChain() throws VerificationException {
        for (long height = 1; height <= CHAIN.getHeight(); height++) {
            Snapshot snapshot = Decoder.decode(CHAIN.createSnapshot(height).encode(), Snapshot::readFrom);
            LedgerState state = LedgerState.restore(CLUSTER.chain, 0, snapshot);
            assertThat(state.toSnapshot(snapshot.certified().signatures())).isEqualTo(snapshot);
            for (Block block : CHAIN.getBlocks().subList((int) height, (int) CHAIN.getHeight())) {
                state = state.apply(block, Validation.TRUSTED);
            }
            assertThat(state.getId()).isEqualTo(CHAIN.getState().getId());
            assertThat(state.isAdmissible(CHAIN.issueCertificate(new ClientId(3, 7))))
                    .isFalse();
        }
    }

    @Test
    void successorsInTheGenesisArgumentAreIgnored() throws VerificationException {
        ConfigurationChain newest = CHAIN.getState().getConfigurations();
        assertThat(LedgerState.createGenesis(newest, 0).getId())
                .isEqualTo(CHAIN.getState(0).getId());
        assertThat(LedgerState.restore(newest, 0, CHAIN.createSnapshot(2))
                        .getConfigurations()
                        .getEpoch())
                .isZero();
    }

    @Property(tries = 500)
    void anyFlippedBitIsRejected(@ForAll @IntRange(max = 1_000_000) int position, @ForAll @IntRange(max = 7) int bit) {
        byte[] encoded = CHAIN.createSnapshot(CHAIN.getHeight()).encode().toByteArray();
        encoded[position % encoded.length] ^= (byte) (1 << bit);
        Snapshot snapshot;
        try {
            snapshot = Decoder.decode(Bytes.wrap(encoded), Snapshot::readFrom);
        } catch (FormatException _) {
            return;
        }
        assertThatThrownBy(() -> LedgerState.restore(CLUSTER.chain, 0, snapshot))
                .isInstanceOf(VerificationException.class);
    }

    @Test
    void snapshotOfAnotherShardIsRejected() {
        assertThatThrownBy(() -> LedgerState.restore(CLUSTER.chain, 1, CHAIN.createSnapshot(2)))
                .hasMessageContaining("origin");
    }

    @Test
    void snapshotWithAConfigurationThatItsStateHasNotActivatedIsRejected() {
        Snapshot early = CHAIN.createSnapshot(2);
        Snapshot forged = new Snapshot(
                early.certified(),
                early.frontier(),
                CHAIN.getState().getConfigurations().getSuccessors(),
                early.state());
        assertThatThrownBy(() -> LedgerState.restore(CLUSTER.chain, 0, forged))
                .hasMessageContaining("not the state's configuration");
    }

    @Test
    void stateHashIsTheDocumentedFunctionOfTheEncodedState() {
        Snapshot snapshot = CHAIN.createSnapshot(CHAIN.getHeight());
        Decoder decoder = new Decoder(snapshot.state());
        Encoder preimage = new Encoder().writeRaw(decoder.readRaw(2));
        decoder.readList("section", 100, input -> input.readBytes("section", 10_000))
                .forEach(section -> preimage.write(Hash.compute(section)));
        assertThat(Hash.compute(preimage.toBytes()))
                .isEqualTo(snapshot.header().summary().stateHash());
    }
}

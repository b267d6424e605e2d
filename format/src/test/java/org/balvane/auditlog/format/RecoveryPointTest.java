package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

final class RecoveryPointTest {
    private static final long POINT_TERM = 5;
    private static final long POINT_HEIGHT = 10;
    private static final long POINT_SIZE = 100;

    private final TestCluster cluster = new TestCluster(4, 2);
    private final CertifiedHeader point = certify(POINT_TERM, POINT_HEIGHT, POINT_SIZE);

    @Test
    void checkpointCountsOnlyUpToTheRecoveryPoint() throws VerificationException {
        ConfigurationChain recovered = recover(cluster.chain);
        CertifiedCheckpoint lost =
                certify(POINT_TERM, POINT_HEIGHT + 1, POINT_SIZE + 1).toCertifiedCheckpoint();

        point.toCertifiedCheckpoint().verify(recovered, 0);
        lost.verify(cluster.chain, 0);
        lost.verifySignatures(recovered, 0);
        assertThatThrownBy(() -> lost.verify(recovered, 0)).isInstanceOf(BeyondRecoveryPointException.class);
    }

    @Test
    void headerBeyondThePointIsUnconfirmedEvenWithoutNewEntries() throws VerificationException {
        ConfigurationChain recovered = recover(cluster.chain);

        point.verify(recovered, 0);
        for (CertifiedHeader lost : List.of(
                certify(POINT_TERM, POINT_HEIGHT + 1, POINT_SIZE), certify(POINT_TERM + 1, POINT_HEIGHT, POINT_SIZE))) {
            assertThatThrownBy(() -> lost.verify(recovered, 0)).isInstanceOf(BeyondRecoveryPointException.class);
        }
    }

    @Test
    void blocksOfARestartCountUntilASecondRecoveryFromTheSamePoint() throws VerificationException {
        ConfigurationChain first = recover(cluster.chain);
        ConfigurationChain second = recover(first);
        CertifiedHeader ofFirst = certify(first.computeRestartTerm(0, 1) + 1, POINT_HEIGHT + 1, POINT_SIZE);

        ofFirst.verify(first, 0);
        certify(second.computeRestartTerm(0, 2) + 1, POINT_HEIGHT + 1, POINT_SIZE)
                .verify(second, 0);
        assertThatThrownBy(() -> ofFirst.verify(second, 0)).isInstanceOf(BeyondRecoveryPointException.class);
    }

    private ConfigurationChain recover(ConfigurationChain chain) throws VerificationException {
        RecoveryPoint recoveryPoint = new RecoveryPoint(
                0,
                point.header().computeId(),
                POINT_SIZE,
                List.of(point.header().summary().treeRoot()),
                List.of());
        Configuration next = new Configuration(
                        chain.getEpoch() + 1,
                        chain.getNewestHash(),
                        2,
                        chain.getNewest().members(),
                        List.of(),
                        List.of())
                .withExtension(ConfigurationExtension.EMPTY.withRecoveryPoints(List.of(recoveryPoint)));
        return chain.extend(new SignedConfiguration(
                next,
                new MemberSignatures(
                        MemberSet.ofAll(4),
                        cluster.adminKeys.stream()
                                .map(key -> key.sign(next.getSignedMessage()))
                                .toList())));
    }

    private CertifiedHeader certify(long term, long height, long treeSize) {
        Hash root = Hash.compute(Bytes.fromUtf8("tree of size " + treeSize));
        return cluster.certify(new BlockHeader(
                cluster.chain.getOrigin(0),
                new Leadership(0, term, 0, 0, 1),
                height,
                Hash.ZERO,
                new PayloadDescriptor(Hash.ZERO, 8, 0, Hash.ZERO),
                new LedgerSummary(treeSize, root, Hash.ZERO, 0, 0, MemberSet.EMPTY, MemberSet.EMPTY),
                Handover.NONE));
    }
}

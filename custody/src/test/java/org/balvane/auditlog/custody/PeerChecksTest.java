package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node takes from its peers: runs of the lookup index, and answers to challenges. */
class PeerChecksTest {
    @TempDir
    private Path directory;

    private TestShard shard;

    @BeforeEach
    void startShard() throws Exception {
        shard = new TestShard(directory, 4);
        shard.startNodes();
        shard.appendBlocks(70);
        shard.runRound();
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void aNodeWithoutTheEntriesCopiesARunThatAnHonestMemberHas() throws Exception {
        RunHeader honest = shard.getNode(0).awaitFirstRun();
        Bytes forged = new RunHeader(honest.id(), honest.postingCount(), Hash.ZERO, honest.rows()).encode();
        shard.getNode(1).lie = _ -> forged;
        TestNode wiped = shard.wipeNode(3);
        assertThatThrownBy(() -> wiped.createPeerRuns().fetchHeader(0)).isInstanceOf(HistoryUnavailableException.class);

        shard.getNode(2).awaitFirstRun();

        assertThat(wiped.awaitFirstRun()).isEqualTo(honest);
    }

    @Test
    void aMemberThatLacksOrBorrowsAFragmentFailsUntilItHasRepairedIt() throws Exception {
        shard.setPolicy(100_000);
        shard.certifyAll();
        assertThat(runChallenges()).isEqualTo(MemberSet.EMPTY);

        for (long number = 0; number < shard.getCoded().getCount(); number++) {
            Files.delete(shard.getNode(1).store.getLayout().getRangeFile(number));
        }
        assertThat(runChallenges()).isEqualTo(MemberSet.of(1));

        while (shard.runRound()) {}
        assertThat(runChallenges(1)).isEqualTo(MemberSet.EMPTY);

        for (long number = 0; number < shard.getCoded().getCount(); number++) {
            Path own = shard.getNode(2).store.getLayout().getRangeFile(number);
            Files.write(
                    own, Files.readAllBytes(shard.getNode(3).store.getLayout().getRangeFile(number)));
        }
        TestNode borrower = shard.startNode(2, false);
        while (borrower.runStep()) {}
        borrower.store.getFragments().setSweptCount(0);
        assertThat(runChallenges().contains(2)).isTrue();
    }

    private MemberSet runChallenges() throws Exception {
        return runChallenges(2);
    }

    private MemberSet runChallenges(int roundCount) throws Exception {
        Challenger challenger = shard.getNode(0).challenger;
        for (int count = 0; count < 3 * roundCount; count++) {
            challenger.challengeNextMember(shard.chain.getState());
        }
        return challenger.getFailedMembers();
    }
}

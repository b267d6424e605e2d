package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.ledger.TestChain;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangingHoldersTest {
    @TempDir
    private Path directory;

    private TestShard shard;
    private TestChain chain;
    private List<Block> codedBlocks;

    @BeforeEach
    void codeHistory() throws Exception {
        shard = new TestShard(directory, 4);
        chain = shard.chain;
        shard.startNodes();
        shard.setPolicy(100_000);
        shard.appendBlocks(40);
        codedBlocks = List.copyOf(chain.getBlocks());
        shard.certifyAll();
        shard.certifyAll();
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void aReplacementWaitsUntilItsNewcomerHasRebuiltItsFragments() throws Exception {
        shard.stopNode(3);
        SignedConfiguration change = announceChange(1, MemberSet.of(3));
        while (shard.runRound()) {}
        assertThat(chain.getState().findViolation(change)).contains("hold their fragments");

        shard.wipeNode(4).awaitsBackfill = true;
        activateChange(change);

        shard.stopNode(0);
        shard.stopNode(1);
        assertBlocksReadBack(4);
    }

    @Test
    void aRestartedNodeRepairsADamagedFileBeforeItClaimsCustody() throws Exception {
        Path file = shard.getNode(0).store.getLayout().getRangeFile(1);
        byte[] content = Files.readAllBytes(file);
        content[10] ^= 1;
        Files.write(file, content);
        TestNode node = shard.startNode(0, false);

        announceChange(1, MemberSet.of(3));
        while (shard.runRound()) {}

        assertThat(chain.getState().getRanges().holders().contains(0)).isTrue();
        assertThat(node.store.scrub(node.store.getCatalog().read(1), _ -> {})).isTrue();
    }

    @Test
    @ExpectedFailure(message = "the coded size behind the lost range")
    void aRangeThatNobodyCanRebuildStopsAChangeOfTheVotersButNotTheCoding() throws Exception {
        for (int member = 0; member < 3; member++) {
            TestNode node = shard.getNode(member);
            node.awaitsBackfill = true;
            Files.delete(node.store.getLayout().getRangeFile(1));
            node.store.scrub(node.store.getCatalog().read(1), _ -> {});
        }
        shard.wipeNode(3).awaitsBackfill = true;

        shard.appendBlocks(20);
        shard.certifyAll();
        shard.certifyAll();
        assertThat(shard.getCoded().endIndex())
                .as("the coded size behind the lost range")
                .isEqualTo(chain.getState().getHeader().treeSize());

        announceChange(1, MemberSet.EMPTY);
        while (shard.runRound()) {}
        assertThat(chain.getState().getRanges().holders()).isEmpty();
    }

    @Test
    void newcomersAloneRebuildTheHistoryAfterEveryFounderHasLeft() throws Exception {
        for (int member = 0; member < 14; member++) {
            SignedConfiguration change = announceChange(1, MemberSet.of(member));
            shard.wipeNode(member + 4).awaitsBackfill = true;
            activateChange(change);
            shard.stopNode(member);
        }

        shard.stopNode(14);
        shard.stopNode(15);
        assertBlocksReadBack(17);
    }

    @Test
    void aGrownShardCodesForItsNewSizeAndKeepsItsOldRanges() throws Exception {
        for (int memberCount = 4; memberCount < 10; memberCount++) {
            SignedConfiguration change = announceChange(1, MemberSet.EMPTY);
            shard.startNode(memberCount, false);
            activateChange(change);
        }
        shard.appendBlocks(20);
        shard.certifyAll();

        assertThat(shard.getNode(9)
                        .store
                        .getCatalog()
                        .read(shard.getCoded().getCount() - 1)
                        .code()
                        .dataCount())
                .isEqualTo(4);
        for (int member = 0; member < 8; member++) {
            shard.stopNode(member);
        }

        assertBlocksReadBack(9);
    }

    @Test
    void anyTwoOfFourMembersRebuildWhatSixteenCoded() throws Exception {
        growTo(16);
        shard.appendBlocks(20);
        codedBlocks = List.copyOf(chain.getBlocks());
        shard.certifyAll();
        SignedConfiguration change = announceChange(0, MemberSet.ofAll(16).subtract(MemberSet.of(1, 8, 9, 15)));
        shard.stopNode(9);
        while (shard.runRound()) {}
        assertThat(chain.getState().findViolation(change)).contains("only [1, 8, 15] hold their fragments");

        shard.startNode(9, false);
        activateChange(change);
        for (int member : shard.getRunningMembers().subtract(MemberSet.of(1, 9))) {
            shard.stopNode(member);
        }
        shard.startNode(1, false);
        while (shard.runRound()) {}
        assertBlocksReadBack(9);
        assertThat(shard.getNode(1).damageReports).isEmpty();
    }

    @Test
    void aMemberThatWasDownDuringARemovalAddsItsFragmentsAfterwards() throws Exception {
        growTo(28);
        int earlierCount = chain.getBlocks().size();
        shard.appendBlocks(20);
        codedBlocks = chain.getBlocks().stream().skip(earlierCount).toList();
        shard.certifyAll();
        shard.stopNode(0);
        activateChange(announceChange(0, MemberSet.ofAll(28).subtract(MemberSet.ofAll(16))));
        for (int member = 16; member < 28; member++) {
            shard.stopNode(member);
        }
        shard.startNode(0, false);
        while (shard.runRound()) {}

        // Five members hold two fragments each, and the code of 28 members needs ten.
        for (int member = 5; member < 16; member++) {
            shard.stopNode(member);
        }
        assertBlocksReadBack(4);
    }

    @Test
    void aScrubOfAFileThatGetsMoreFragmentsMeanwhileReportsNoDamage() throws Exception {
        growTo(7);
        shard.appendBlocks(20);
        shard.certifyAll();
        TestNode node = shard.getNode(0);
        Custody custody = node.store.getCatalog().read(shard.getCoded().getCount() - 1);
        announceChange(0, MemberSet.of(4, 5, 6));

        boolean isIntact =
                node.store.scrub(custody, _ -> assertThatCode(shard::runNodes).doesNotThrowAnyException());

        assertThat(isIntact).isTrue();
        assertThat(node.damageReports).isEmpty();
        assertThat(node.store.queryFile(custody, RangeFile::summary).fragments())
                .hasSize(2);
    }

    private void growTo(int memberCount) throws Exception {
        for (int count = 4; count < memberCount; count = chain.getVoters().size()) {
            int addedCount = Math.min(memberCount - count, Math.max(1, count / 4));
            SignedConfiguration change = announceChange(addedCount, MemberSet.EMPTY);
            for (int member = count; member < count + addedCount; member++) {
                shard.startNode(member, false);
            }
            activateChange(change);
        }
    }

    private SignedConfiguration announceChange(int addedCount, MemberSet removed) {
        SignedConfiguration change = chain.signMemberChange(addedCount, removed);
        chain.appendRecords(List.of(new PendingConfiguration(change)));
        shard.appendWindows(1);
        chain.getState().getLearners().forEach(learner -> chain.appendRecords(List.of(chain.signReadiness(learner))));
        return change;
    }

    private void activateChange(SignedConfiguration change) throws Exception {
        while (shard.runRound()) {}
        assertThat(chain.getState().findViolation(change)).isNull();
        chain.appendRecords(List.of(change));
        shard.appendWindows(1);
        while (shard.runRound()) {}
    }

    private void assertBlocksReadBack(int member) {
        for (Block block : codedBlocks) {
            assertThat(shard.getNode(member)
                            .log
                            .getHistory()
                            .readBlock(block.header().height())
                            .encode())
                    .isEqualTo(block.encode());
        }
    }
}

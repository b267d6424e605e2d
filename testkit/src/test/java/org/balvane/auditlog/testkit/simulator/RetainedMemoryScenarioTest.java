package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.testkit.simulator.checkers.ObjectGraph;
import org.junit.jupiter.api.Test;

class RetainedMemoryScenarioTest {
    private static final int BLOCK_COUNT = 60;

    /** An entry and its two slices. */
    private static final int OBJECTS_PER_BLOCK = 3 * Limits.MAX_BLOCK_ENTRY_COUNT;

    @Test
    void blocksOfTinyEntriesAboveAMissingParentDoNotFillTheHeap() {
        Scenario scenario = Scenario.startWithLiars(4, 1);
        int liar = scenario.shard.getLeader();
        Signer key = scenario.simulation.getConsortium().getSigningKeys(liar).getFirst();
        SimulatedNode follower = scenario.shard.getNode(scenario.getFollower());
        BlockHeader root = scenario.shard.getNewestHeader();
        List<Entry> entries =
                Collections.nCopies(Limits.MAX_BLOCK_ENTRY_COUNT, new Entry(Bytes.EMPTY, Bytes.wrap(new byte[1])));
        Payload payload = new Payload(
                List.of(),
                List.of(Bundle.sign(root.origin(), new ProducerId(liar, 1, 0), ProducerState.INITIAL, entries, key)));
        Bytes encoded = payload.encode();
        PayloadDescriptor descriptor = new PayloadDescriptor(payload.computeHash(), encoded.length(), 0, Hash.ZERO);
        scenario.shard.crash(liar);

        Hash parentHash = Hash.ZERO;
        for (int index = 0; index < BLOCK_COUNT; index++) {
            BlockHeader header = new BlockHeader(
                    root.origin(),
                    root.leadership(),
                    root.height() + 20 + index,
                    parentHash,
                    descriptor,
                    root.summary(),
                    Handover.NONE);
            follower.receive(liar, new Proposal(SignedHeader.sign(header, key), encoded));
            parentHash = header.computeHash();
        }
        scenario.runFor(100);

        // A parsed block takes 4.2 MiB, and the limit is 48 MiB.
        assertThat(ObjectGraph.countObjects(follower.getReplica()) / OBJECTS_PER_BLOCK)
                .isBetween(1, 11);
        scenario.waitForReceipt();
    }
}

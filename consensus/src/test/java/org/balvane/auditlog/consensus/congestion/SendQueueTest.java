package org.balvane.auditlog.consensus.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.message.VoteRequest;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.junit.jupiter.api.Test;

class SendQueueTest {
    private final SendQueue queue = new SendQueue();

    @Test
    void higherPriorityLeavesFirstAndPeersTakeTurns() {
        addMessage(1, createRepair(0, 10));
        addMessage(1, createRepair(1, 10));
        addMessage(2, createRepair(2, 10));
        addMessage(3, new VoteRequest());
        assertThat(queue.poll()).isEqualTo(createItem(3, new VoteRequest()));
        assertThat(queue.poll()).isEqualTo(createItem(1, createRepair(0, 10)));
        assertThat(queue.poll()).isEqualTo(createItem(2, createRepair(2, 10)));
        assertThat(queue.getByteCount(Priority.REPAIR))
                .isEqualTo(createRepair(1, 10).estimateWireBytes());
        assertThat(queue.poll()).isEqualTo(createItem(1, createRepair(1, 10)));
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void repeatedChunkOvertakesThoseOfHigherBlocks() {
        TestChain chain = new TestChain(new TestCluster(4, 1), 0);
        Chunk lower = createChunk(chain.startTerm(chain.createElection(0, 0)));
        Chunk higher = createChunk(chain.appendRecords(List.of()));

        addMessage(1, higher);
        addMessage(1, lower);

        assertThat(queue.poll()).isEqualTo(createItem(1, lower));
        assertThat(queue.poll()).isEqualTo(createItem(1, higher));
    }

    @Test
    void duplicateIsDropped() {
        addMessage(1, createRepair(0, 10));
        addMessage(1, createRepair(0, 10));
        assertThat(queue.poll()).isNotNull();
        assertThat(queue.poll()).isNull();
    }

    @Test
    void eachPeerHasItsOwnLimit() {
        Message large = createRepair(0, Limits.MAX_PAYLOAD_BYTES);
        addMessage(1, large);
        addMessage(1, createRepair(1, 10));
        addMessage(2, createRepair(1, 10));
        assertThat(queue.getByteCount(Priority.REPAIR, 1)).isEqualTo(large.estimateWireBytes());
        assertThat(queue.getByteCount(Priority.REPAIR, 2)).isPositive();
    }

    private static Message createRepair(int index, int length) {
        return new ChunkReply(1, Hash.ZERO, index, Bytes.wrap(new byte[length]));
    }

    private static Chunk createChunk(Block block) {
        return new Chunk(block.signedHeader(), 0, List.of(), Bytes.EMPTY);
    }

    private void addMessage(int recipient, Message message) {
        queue.add(recipient, message, message.getPriority());
    }

    private static SendQueue.Item createItem(int recipient, Message message) {
        return new SendQueue.Item(recipient, message, message.getPriority());
    }
}

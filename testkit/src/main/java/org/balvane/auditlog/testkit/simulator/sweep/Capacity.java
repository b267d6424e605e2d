package org.balvane.auditlog.testkit.simulator.sweep;

import org.balvane.auditlog.testkit.simulator.resources.DatagramModel;
import org.balvane.auditlog.testkit.simulator.resources.LinkQueue;
import org.balvane.auditlog.testkit.simulator.resources.PacketTrain;
import org.balvane.auditlog.testkit.simulator.resources.ProcessorCosts;
import org.balvane.auditlog.transport.datagram.Protection;

/**
 * The entries per second that a resource allows: its rate, divided by what an entry costs a follower of an unsaturated
 * shard at peak load. The costs follow from a fixed description of the data path, so no controller can lower its own
 * target. A follower sends and receives one chunk and three votes per block and peer.
 */
final class Capacity {
    static final int PEAK_ENTRIES_PER_SECOND = 12_500;
    static final int ENTRY_BYTES = 1024;

    /** With the entry's key, its lengths and its share of a bundle's header and signature. */
    private static final int PAYLOAD_BYTES_PER_ENTRY = 1060;

    private static final int MIN_BLOCK_INTERVAL_MILLIS = 25;
    private static final int DATA_CHUNK_PERCENT = 64;
    private static final int CHUNK_HEADER_BYTES = 600;
    private static final int VOTE_COUNT = 3;
    private static final int VOTE_BYTES = 110;

    /** Below this member count, chunks have strong parity. */
    private static final int LIGHT_PARITY_MEMBER_COUNT = 17;

    private final double wireBytesPerEntry;
    private final double eventLoopMillisPerEntry;

    Capacity(int memberCount, double lossRate) {
        int peerCount = memberCount - 1;
        double blockEntryCount =
                PEAK_ENTRIES_PER_SECOND * Math.max(MIN_BLOCK_INTERVAL_MILLIS, memberCount * 5 / 9) / 1000.0;
        int dataChunkCount = Math.max(peerCount / 3 + 1, peerCount * DATA_CHUNK_PERCENT / 100);
        PacketTrain data = DatagramModel.splitBatch(
                CHUNK_HEADER_BYTES + (int) (blockEntryCount * PAYLOAD_BYTES_PER_ENTRY / dataChunkCount));
        Protection protection = memberCount < LIGHT_PARITY_MEMBER_COUNT ? Protection.STRONG : Protection.LIGHT;
        PacketTrain chunk =
                data.withPacketCount(data.packetCount() + protection.computeParityCount(data.packetCount(), lossRate));
        PacketTrain vote = DatagramModel.splitBatch(VOTE_BYTES);
        double forwardedBytes = (double) PAYLOAD_BYTES_PER_ENTRY / memberCount;
        wireBytesPerEntry = forwardedBytes
                + (double) (peerCount * (chunk.getWireBytes() + VOTE_COUNT * vote.getWireBytes())) / blockEntryCount;
        int quorum = 2 * memberCount / 3 + 1;
        double blockMillis = peerCount * (getExchangeMillis(chunk) + VOTE_COUNT * getExchangeMillis(vote))
                + 2 * quorum * ProcessorCosts.SIGNATURE_MILLIS;
        eventLoopMillisPerEntry = blockMillis / blockEntryCount;
    }

    static double computeDiskLimit(int bytesPerMillisecond) {
        return 1000.0 * bytesPerMillisecond / PAYLOAD_BYTES_PER_ENTRY;
    }

    double computeLinkLimit(double megabits) {
        return 1000 * megabits * LinkQueue.BYTES_PER_MILLISECOND_PER_MEGABIT / wireBytesPerEntry;
    }

    double computeProcessorLimit(double speed) {
        return 1000 * speed / eventLoopMillisPerEntry;
    }

    private static double getExchangeMillis(PacketTrain train) {
        return ProcessorCosts.getSendMillis(train)
                + ProcessorCosts.getReceiveMillis(train)
                + ProcessorCosts.MESSAGE_MILLIS;
    }
}

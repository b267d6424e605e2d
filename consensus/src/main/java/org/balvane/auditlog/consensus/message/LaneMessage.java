package org.balvane.auditlog.consensus.message;

/** A message of the lanes data path (docs/lanes.md). */
public sealed interface LaneMessage extends DisseminationMessage
        permits LaneBatch, LaneChunk, LaneDigests, LaneComplaint, Manifest {
    /** Data in a lane comes with two packets of parity, each at most as long as the data. */
    @Override
    default int estimateWireBytes() {
        int length = getDataLength() + PACKET_BYTES / 8;
        return getDelivery() == Delivery.VOTE ? length : length + Math.min(length, 2 * PACKET_BYTES);
    }
}

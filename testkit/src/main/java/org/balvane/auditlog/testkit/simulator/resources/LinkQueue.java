package org.balvane.auditlog.testkit.simulator.resources;

/** One direction of a member's link: a drop-tail FIFO queue that all traffic shares. */
public final class LinkQueue {
    public static final int BYTES_PER_MILLISECOND_PER_MEGABIT = 125;

    private final int depthMillis;
    private double bytesPerMillisecond;
    private double idleMillis;
    private long acceptedBytes;
    private long acceptedPacketCount;
    private long droppedPacketCount;

    LinkQueue(ResourceProfile profile) {
        depthMillis = profile.queueMillis();
        setMegabits(profile.linkMegabits());
    }

    public long getAcceptedBytes() {
        return acceptedBytes;
    }

    /** Returns the accepted bytes without Ethernet, IP and UDP headers, as a node counts them. */
    public long getTransportBytes() {
        return acceptedBytes - acceptedPacketCount * PacketTrain.UDP_HEADER_BYTES;
    }

    public long getDroppedPacketCount() {
        return droppedPacketCount;
    }

    /** Returns the time from {@code nowMillis} until every queued packet has left. */
    public double getBacklogMillis(long nowMillis) {
        return Math.max(0, idleMillis - nowMillis);
    }

    /** Packets that are queued already keep their departure times. */
    void setMegabits(double megabits) {
        bytesPerMillisecond = megabits * BYTES_PER_MILLISECOND_PER_MEGABIT;
    }

    /** Returns the prefix of {@code train} that fits. A full queue drops small packets as well as large ones. */
    PacketTrain enqueue(long nowMillis, PacketTrain train) {
        double backlogMillis = getBacklogMillis(nowMillis);
        double freeBytes = (depthMillis - backlogMillis) * bytesPerMillisecond;
        PacketTrain accepted = train.withPacketCount(
                Math.clamp((long) Math.ceil(freeBytes / train.packetBytes()), 0, train.packetCount()));
        idleMillis = nowMillis + backlogMillis + accepted.getWireBytes() / bytesPerMillisecond;
        acceptedBytes += accepted.getWireBytes();
        acceptedPacketCount += accepted.packetCount();
        droppedPacketCount += train.packetCount() - accepted.packetCount();
        return accepted;
    }
}

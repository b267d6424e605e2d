package org.balvane.auditlog.testkit.faults.network;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;
import org.balvane.auditlog.testkit.faults.system.Libc;

/** One thread of the switch: reads what its ports send, and writes what survives to the destination when it is due. */
final class Forwarder implements Runnable {
    private static final int POLL_DESCRIPTOR_LENGTH = 8;
    private static final short POLLIN = 1;
    private static final int MAX_READS_PER_POLL = 128;
    private static final long MAX_SLEEP_NANOS = 500_000_000;
    /** Deliveries this close to each other share one wake-up. */
    private static final long TIMER_RESOLUTION_NANOS = 100_000;

    /** A real network does not wait for the nodes, whose consensus threads run at nice -5. */
    private static final int NICE_INCREMENT = -20;

    private record Delivery(long dueNanos, long sequence, Port destination, Packet packet, boolean hasArrived)
            implements Comparable<Delivery> {
        @Override
        public int compareTo(Delivery other) {
            return dueNanos == other.dueNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(dueNanos, other.dueNanos);
        }
    }

    private final VirtualNetwork network;
    private final List<Port> ports;
    private final long passNanos;
    private final Recorder latenessMicros;
    private final SplittableRandom random = new SplittableRandom();
    private final byte[] buffer = new byte[66_000];
    /** Bounded by the ports' rates times their delays. */
    private final PriorityQueue<Delivery> queue = new PriorityQueue<>();

    private long nextSequence;
    private boolean isBacklogged;

    /** How long the packets of the current pass have waited in their devices, on average. */
    private long readDelayNanos;

    /** @param passNanos the least time between two passes over the ports and the queue, which saves wake-ups */
    Forwarder(VirtualNetwork network, List<Port> ports, long passNanos, Recorder latenessMicros) {
        this.passNanos = passNanos;
        this.network = network;
        this.ports = ports;
        this.latenessMicros = latenessMicros;
    }

    @Override
    public void run() {
        Libc.nice(NICE_INCREMENT);
        MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);
        MemorySegment descriptors = Arena.ofAuto().allocate(JAVA_LONG, ports.size());
        for (long index = 0; index < ports.size(); index++) {
            descriptors.set(JAVA_INT, index * POLL_DESCRIPTOR_LENGTH, ports.get((int) index).descriptor);
            descriptors.set(JAVA_SHORT, index * POLL_DESCRIPTOR_LENGTH + 4, POLLIN);
        }
        while (true) {
            long startNanos = System.nanoTime();
            long sleepNanos = deliverDuePackets();
            long pauseNanos = isBacklogged ? 0 : Math.max(0, startNanos + passNanos - System.nanoTime());
            LockSupport.parkNanos(pauseNanos);
            readDelayNanos = pauseNanos / 2;
            isBacklogged = false;
            timeout.setAtIndex(JAVA_LONG, 1, Math.max(0, sleepNanos - pauseNanos));
            Libc.poll(descriptors, ports.size(), timeout);
            for (long index = 0; index < ports.size(); index++) {
                if (descriptors.get(JAVA_SHORT, index * POLL_DESCRIPTOR_LENGTH + 6) != 0) {
                    readPackets(ports.get((int) index));
                }
            }
        }
    }

    private void readPackets(Port source) {
        for (int count = 0; count < MAX_READS_PER_POLL; count++) {
            int length = Libc.read(source.descriptor, buffer);
            if (length < 0) {
                return;
            }
            routePacket(source, new Packet(Arrays.copyOf(buffer, length)));
        }
        isBacklogged = true;
    }

    private void routePacket(Port source, Packet packet) {
        Port destination = packet.isIpv4() ? network.findRoute(source, packet.getDestinationAddress()) : null;
        if (destination == null) {
            return;
        }
        if (network.isHub(source) || network.isHub(destination)) {
            Libc.write(destination.descriptor, packet.getBytes());
            return;
        }
        long sentNanos = source.egress.enqueue(
                System.nanoTime() - readDelayNanos, packet.getWireLength(), source.megabitsPerSecond);
        if (sentNanos == RateLimiter.DROPPED) {
            network.overflowCount.add(packet.getSegmentCount());
            return;
        }
        long dueNanos = sentNanos + network.getDelayNanos(source, destination);
        double lossRate = network.getLossRate();
        int lostCount = packet.getSegmentCount();
        network.segmentCount.add(lostCount);
        for (Packet run : packet.dropSegments(() -> random.nextDouble() < lossRate)) {
            lostCount -= run.getSegmentCount();
            queue.add(new Delivery(dueNanos, nextSequence++, destination, run, false));
        }
        network.lostCount.add(lostCount);
    }

    /** Returns the nanoseconds until the next delivery. */
    private long deliverDuePackets() {
        // A packet leaves in the pass that is nearest to its time, so that the mean delay is the profile's.
        long horizonNanos = System.nanoTime() + passNanos / 2;
        while (!queue.isEmpty() && queue.element().dueNanos() <= horizonNanos) {
            Delivery delivery = queue.remove();
            Port destination = delivery.destination();
            Packet packet = delivery.packet();
            if (delivery.hasArrived()) {
                latenessMicros.recordValue(Math.max(0, System.nanoTime() - delivery.dueNanos()) / 1000);
                Libc.write(destination.descriptor, packet.getBytes());
                continue;
            }
            long dueNanos = destination.ingress.enqueue(
                    delivery.dueNanos(), packet.getWireLength(), destination.megabitsPerSecond);
            if (dueNanos == RateLimiter.DROPPED) {
                network.overflowCount.add(packet.getSegmentCount());
            } else {
                queue.add(new Delivery(dueNanos, nextSequence++, destination, packet, true));
            }
        }
        if (queue.isEmpty()) {
            return MAX_SLEEP_NANOS;
        }
        long remainingNanos = queue.element().dueNanos() - System.nanoTime();
        return remainingNanos <= 0 ? 0 : Math.clamp(remainingNanos, TIMER_RESOLUTION_NANOS, MAX_SLEEP_NANOS);
    }
}

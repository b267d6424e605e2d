package org.balvane.auditlog.testkit.faults.network;

import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.faults.system.Libc;

/** One host's TUN device and the current faults of its link. */
final class Port {
    private static final long TUNSETIFF = 0x400454ca;
    private static final long TUNSETOFFLOAD = 0x400454d0;
    /** IFF_TUN, IFF_NO_PI and IFF_VNET_HDR. */
    private static final short INTERFACE_FLAGS = 0x5001;
    /** TUN_F_CSUM and TUN_F_TSO4. UDP segmentation offload needs Linux 6.2 and adds TUN_F_USO4 and TUN_F_USO6. */
    private static final long OFFLOAD_FLAGS = 0x63;

    /** The member number, or that of the hub or the clone. */
    final int index;

    final int descriptor;
    final RateLimiter egress = new RateLimiter();
    final RateLimiter ingress = new RateLimiter();
    volatile MemberSet blockedDestinations = MemberSet.EMPTY;
    volatile double megabitsPerSecond;
    /** Added to each packet to or from this port. */
    volatile long extraDelayNanos;

    Port(int index, String interfaceName) throws IOException {
        this.index = index;
        descriptor = Libc.open(Path.of("/dev/net/tun"), Libc.O_RDWR | Libc.O_NONBLOCK);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(40);
            request.setString(0, interfaceName);
            request.set(JAVA_SHORT, 16, INTERFACE_FLAGS);
            Libc.ioctl(descriptor, TUNSETIFF, request.address());
        }
        Libc.ioctl(descriptor, TUNSETOFFLOAD, OFFLOAD_FLAGS);
    }
}

package org.balvane.auditlog.transport.datagram;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/**
 * The native memory of one {@code sendmmsg} or {@code recvmmsg} call on 64-bit Linux, which is reused for every call. A
 * packet is a sequence of datagrams of one length, which the kernel splits (GSO) or has joined (GRO).
 */
final class PacketVector {
    static final int SOL_UDP = 17;
    static final int UDP_SEGMENT = 103;
    static final int UDP_GRO = 104;

    private static final int AF_INET = 2;
    private static final int AF_INET6 = 10;
    private static final int EAGAIN = 11;

    // The offsets in struct mmsghdr.
    private static final int NAME = 0;
    private static final int NAME_LENGTH = 8;
    private static final int VECTOR = 16;
    private static final int VECTOR_LENGTH = 24;
    private static final int CONTROL = 32;
    private static final int CONTROL_LENGTH = 40;
    private static final int RECEIVED_LENGTH = 56;
    private static final int HEADER_BYTES = 64;

    // The offsets in what a header points to: a struct iovec, a struct cmsghdr with its value, and a struct sockaddr.
    private static final int DATA_ADDRESS = 0;
    private static final int DATA_LENGTH = 8;
    private static final int OPTION = 16;
    private static final int OPTION_LEVEL = 24;
    private static final int OPTION_TYPE = 28;
    private static final int OPTION_VALUE = 32;
    private static final int ADDRESS = 40;
    private static final int ARGUMENT_BYTES = 72;

    /** Holds the longest packet. With a power of two, all packets would start in the same cache set. */
    private static final int RECEIVE_SLOT_BYTES = 65536 + 320;

    private static final Linker LINKER = Linker.nativeLinker();
    private static final MemorySegment SENDMMSG = LINKER.defaultLookup().findOrThrow("sendmmsg");
    private static final MemorySegment RECVMMSG = LINKER.defaultLookup().findOrThrow("recvmmsg");

    /** Takes the socket, the headers, their count, flags, and a timeout that only {@code recvmmsg} reads. */
    @SuppressWarnings("restricted")
    private static final MethodHandle INVOKER = LINKER.downcallHandle(
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG),
            Linker.Option.captureCallState("errno"));

    private final int maxPacketCount;
    private final ByteBuffer headers;
    private final long headersAddress;
    private final ByteBuf data;
    private final long dataAddress;
    private final MemorySegment errorNumber = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    private int packetCount;
    private int sentCount;

    /** Creates a vector for {@link #addPacket} and {@link #sendPackets}. */
    PacketVector(int maxPacketCount, int dataBytes) {
        this.maxPacketCount = maxPacketCount;
        headers = ByteBuffer.allocateDirect(maxPacketCount * (HEADER_BYTES + ARGUMENT_BYTES))
                .order(ByteOrder.nativeOrder());
        headersAddress = MemorySegment.ofBuffer(headers).address();
        ByteBuffer dataMemory = ByteBuffer.allocateDirect(dataBytes);
        dataAddress = MemorySegment.ofBuffer(dataMemory).address();
        data = Unpooled.wrappedBuffer(dataMemory).clear();
        for (int index = 0; index < maxPacketCount; index++) {
            int header = index * HEADER_BYTES;
            int arguments = getArgumentOffset(index);
            headers.putLong(header + VECTOR, headersAddress + arguments + DATA_ADDRESS)
                    .putLong(header + VECTOR_LENGTH, 1)
                    .putLong(header + CONTROL, headersAddress + arguments + OPTION)
                    .putLong(header + CONTROL_LENGTH, ADDRESS - OPTION)
                    .putLong(arguments + OPTION, OPTION_VALUE - OPTION + Short.BYTES)
                    .putInt(arguments + OPTION_LEVEL, SOL_UDP)
                    .putInt(arguments + OPTION_TYPE, UDP_SEGMENT);
        }
    }

    /** Creates a vector for {@link #receivePackets}. */
    static PacketVector createForReceiving(int maxPacketCount) {
        PacketVector vector = new PacketVector(maxPacketCount, maxPacketCount * RECEIVE_SLOT_BYTES);
        for (int index = 0; index < maxPacketCount; index++) {
            vector.setData(index, index * RECEIVE_SLOT_BYTES, RECEIVE_SLOT_BYTES);
        }
        return vector;
    }

    /** Returns {@code address} as a {@code struct sockaddr_in} or {@code sockaddr_in6}. */
    static byte[] encodeAddress(InetSocketAddress address) {
        byte[] ipAddress = address.getAddress().getAddress();
        boolean isIpv6 = address.getAddress() instanceof Inet6Address;
        ByteBuffer encoded = ByteBuffer.allocate(isIpv6 ? 28 : 16)
                .putShort(2, (short) address.getPort())
                .put(isIpv6 ? 8 : 4, ipAddress)
                .order(ByteOrder.nativeOrder())
                .putShort(0, (short) (isIpv6 ? AF_INET6 : AF_INET));
        if (address.getAddress() instanceof Inet6Address scoped) {
            encoded.putInt(24, scoped.getScopeId());
        }
        return encoded.array();
    }

    boolean hasRoom(int length) {
        return packetCount < maxPacketCount && length <= data.writableBytes();
    }

    /** Adds a packet to {@code address}, from {@link #encodeAddress}. The caller appends its {@code length} bytes to the result. */
    ByteBuf addPacket(int length, int datagramLength, byte[] address) {
        int header = packetCount * HEADER_BYTES;
        int arguments = getArgumentOffset(packetCount);
        headers.putLong(header + NAME, headersAddress + arguments + ADDRESS)
                .putInt(header + NAME_LENGTH, address.length)
                .putLong(header + CONTROL_LENGTH, length > datagramLength ? ADDRESS - OPTION : 0)
                .putShort(arguments + OPTION_VALUE, (short) datagramLength)
                .put(arguments + ADDRESS, address);
        setData(packetCount++, data.writerIndex(), length);
        return data;
    }

    /**
     * Empties the vector, or returns false once the buffer of {@code socket} is full. A packet that the kernel refuses
     * for another reason, such as a missing route, is lost.
     */
    boolean sendPackets(int socket) {
        while (sentCount < packetCount) {
            int count = call(SENDMMSG, socket, sentCount, packetCount - sentCount);
            if (count < 0 && errorNumber.get(JAVA_INT, 0) == EAGAIN) {
                return false;
            }
            sentCount += Math.max(1, count);
        }
        packetCount = 0;
        sentCount = 0;
        data.clear();
        return true;
    }

    /** Lends each datagram that one call yields to {@code receiver}, and returns whether {@code socket} may hold more. */
    boolean receivePackets(int socket, Consumer<ByteBuf> receiver) {
        int count = call(RECVMMSG, socket, 0, maxPacketCount);
        for (int index = 0; index < count; index++) {
            int header = index * HEADER_BYTES;
            int length = headers.getInt(header + RECEIVED_LENGTH);
            // UDP_GRO is the only option that the socket reports.
            int datagramLength = headers.getLong(header + CONTROL_LENGTH) == 0
                    ? length
                    : headers.getInt(getArgumentOffset(index) + OPTION_VALUE);
            headers.putLong(header + CONTROL_LENGTH, ADDRESS - OPTION);
            int end = index * RECEIVE_SLOT_BYTES + length;
            for (int start = end - length; start < end; start += datagramLength) {
                receiver.accept(data.setIndex(start, Math.min(end, start + datagramLength)));
            }
        }
        return count == maxPacketCount;
    }

    private void setData(int index, int offset, int length) {
        int arguments = getArgumentOffset(index);
        headers.putLong(arguments + DATA_ADDRESS, dataAddress + offset).putLong(arguments + DATA_LENGTH, length);
    }

    private int getArgumentOffset(int index) {
        return maxPacketCount * HEADER_BYTES + index * ARGUMENT_BYTES;
    }

    private int call(MemorySegment function, int socket, int firstIndex, int count) {
        try {
            return (int) INVOKER.invokeExact(
                    function, errorNumber, socket, headersAddress + (long) firstIndex * HEADER_BYTES, count, 0, 0L);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("a native call on socket " + socket + " failed", e);
        }
    }
}

package org.balvane.auditlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A UDP socket on an epoll event loop, with segmentation offload and batched system calls. Unlike a Netty channel, it
 * allocates nothing per datagram (journal/event-loop-cost.md).
 */
final class UdpSocket implements EpollIoHandle {
    /** The longest UDP payload, which also bounds the sum of the segments of one packet. */
    static final int MAX_PACKET_LENGTH = 65507;

    private static final Logger LOGGER = LoggerFactory.getLogger(UdpSocket.class);
    private static final boolean HAS_OFFLOAD = EpollDatagramChannel.isSegmentedDatagramPacketSupported();
    private static final int MAX_SEGMENT_COUNT = 64;

    // MtuSearch finds each path's MTU, so the kernel need never fragment. It then draws no id for each IPv4 packet.
    private static final int SOL_IP = 0;
    private static final int IP_MTU_DISCOVER = 10;
    private static final int IP_PMTUDISC_PROBE = 3;

    /** Holds what arrives at peak load during a pause of about 150 ms. */
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;

    /** Two datagrams of this MTU fit one packet. */
    private static final int MAX_MTU = 32_000;

    private static final List<Integer> COMMON_MTUS = List.of(1280, 1400, 1500);

    /** A burst leaves in parts of this size, so that their memory is reused while it is in the cache. */
    private static final int SEND_VECTOR_BYTES = 192 * 1024;

    private static final int SEND_PACKET_COUNT = 160;
    private static final int MAX_WRITABLE_VECTOR_COUNT = SOCKET_BUFFER_BYTES / SEND_VECTOR_BYTES;
    private static final int RECEIVE_PACKET_COUNT = 16;

    /** Drains most of the socket buffer in one turn of the event loop, however long the connections make that turn. */
    private static final int MAX_READ_COUNT = 96;

    private final IoEventLoop eventLoop;
    private final Consumer<ByteBuf> receiver;
    private final LinuxSocket socket = LinuxSocket.newSocketDgram(Socket.isIPv6Preferred());
    private final Map<InetAddress, List<Integer>> datagramLengths = new HashMap<>();
    private final PacketVector input = PacketVector.createForReceiving(RECEIVE_PACKET_COUNT);

    /** Never empty. It has several elements only while the socket's buffer is full. */
    private final Deque<PacketVector> output = new ArrayDeque<>(List.of(createSendVector()));

    /** Native memory is freed only by a collection, so the vectors of a backlog are kept for the next one. */
    private final Deque<PacketVector> spareVectors = new ArrayDeque<>();

    private volatile @Nullable IoRegistration registration;
    private boolean isBufferFull;

    /** Creates a socket that lends each datagram to {@code receiver} for the duration of the call. */
    UdpSocket(EventLoop eventLoop, Consumer<ByteBuf> receiver) {
        this.eventLoop = (IoEventLoop) eventLoop;
        this.receiver = receiver;
    }

    /** Returns how many datagrams of {@code datagramLength} bytes one packet may carry. */
    static int getMaxSegmentCount(int datagramLength) {
        return HAS_OFFLOAD ? Math.min(MAX_SEGMENT_COUNT, MAX_PACKET_LENGTH / datagramLength) : 1;
    }

    void bind(InetSocketAddress address) throws IOException {
        try {
            socket.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
            socket.setSendBufferSize(SOCKET_BUFFER_BYTES);
            socket.setIntOpt(SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
            socket.bind(address);
        } catch (IOException e) {
            socket.close();
            throw new IOException("cannot listen on UDP " + address + ": " + e.getMessage(), e);
        }
        if (HAS_OFFLOAD) {
            socket.setIntOpt(PacketVector.SOL_UDP, PacketVector.UDP_GRO, 1);
        }
        registration = eventLoop.register(this).syncUninterruptibly().getNow();
        eventLoop.execute(this::updateInterest);
        if (socket.getReceiveBufferSize() < SOCKET_BUFFER_BYTES) {
            LOGGER.warn(
                    "The UDP receive buffer has {} bytes, so traffic will fall back to TCP under load. Set net.core.rmem_max and net.core.wmem_max to {}",
                    socket.getReceiveBufferSize(),
                    SOCKET_BUFFER_BYTES);
        }
    }

    /** Returns the datagram lengths, ascending, that a path through the interface of {@code localAddress} may allow. */
    List<Integer> getDatagramLengths(InetAddress localAddress) {
        return datagramLengths.computeIfAbsent(localAddress, address -> {
            int interfaceMtu = Math.clamp(findMtu(address), COMMON_MTUS.getFirst(), MAX_MTU);
            int headerLength = address instanceof Inet4Address ? 28 : 48;
            Stream<Integer> mtus =
                    Stream.concat(COMMON_MTUS.stream().filter(mtu -> mtu < interfaceMtu), Stream.of(interfaceMtu));
            return Stream.concat(Stream.of(MtuSearch.BASE_LENGTH), mtus.map(mtu -> mtu - headerLength))
                    .toList();
        });
    }

    /**
     * Queues a sequence of datagrams of {@code datagramLength} bytes, at most until {@link #flush}. The caller appends
     * their {@code length} bytes to the result.
     *
     * @param address from {@link PacketVector#encodeAddress}
     */
    ByteBuf addPacket(int length, int datagramLength, byte[] address) {
        if (!output.getLast().hasRoom(length)) {
            flush();
        }
        if (!output.getLast().hasRoom(length)) {
            output.add(spareVectors.isEmpty() ? createSendVector() : spareVectors.pop());
        }
        return output.getLast().addPacket(length, datagramLength, address);
    }

    void flush() {
        if (!isBufferFull) {
            sendPackets();
        }
    }

    boolean isWritable() {
        return output.size() <= MAX_WRITABLE_VECTOR_COUNT;
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void handle(IoRegistration source, IoEvent event) {
        if (((EpollIoEvent) event).ops().contains(EpollIoOps.EPOLLOUT)) {
            sendPackets();
        }
        boolean mayHaveInput = true;
        for (int count = 0; count < MAX_READ_COUNT && mayHaveInput && socket.isOpen(); count++) {
            mayHaveInput = input.receivePackets(socket.intValue(), receiver);
        }
    }

    @Override
    public void close() {
        IoRegistration current = registration;
        if (current != null) {
            current.cancel();
        }
        try {
            socket.close();
        } catch (IOException e) {
            LOGGER.warn("Cannot close the UDP socket: {}", e.getMessage());
        }
    }

    private void sendPackets() {
        if (!socket.isOpen()) {
            return;
        }
        boolean isSent = output.getFirst().sendPackets(socket.intValue());
        while (isSent && output.size() > 1) {
            spareVectors.push(output.removeFirst());
            isSent = output.getFirst().sendPackets(socket.intValue());
        }
        if (isBufferFull == isSent) {
            isBufferFull = !isSent;
            updateInterest();
        }
    }

    private void updateInterest() {
        IoRegistration current = registration;
        if (current != null) {
            current.submit(isBufferFull ? EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT) : EpollIoOps.EPOLLIN);
        }
    }

    private static PacketVector createSendVector() {
        return new PacketVector(SEND_PACKET_COUNT, SEND_VECTOR_BYTES);
    }

    private static int findMtu(InetAddress address) {
        try {
            NetworkInterface networkInterface = NetworkInterface.getByInetAddress(address);
            return networkInterface == null ? COMMON_MTUS.getLast() : networkInterface.getMTU();
        } catch (SocketException e) {
            return COMMON_MTUS.getLast();
        }
    }
}

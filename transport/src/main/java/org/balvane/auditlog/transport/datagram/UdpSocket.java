package org.balvane.auditlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.unix.SegmentedDatagramPacket;
import io.netty.util.UncheckedBooleanSupplier;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP socket that uses segmentation offload (GSO, GRO) and batched system calls where the platform has them. */
@SuppressWarnings("FutureReturnValueIgnored")
final class UdpSocket {
    /** The longest UDP payload, which also bounds the sum of the segments of one packet. */
    static final int MAX_PACKET_LENGTH = 65507;

    private static final Logger LOGGER = LoggerFactory.getLogger(UdpSocket.class);
    private static final boolean HAS_OFFLOAD =
            Epoll.isAvailable() && EpollDatagramChannel.isSegmentedDatagramPacketSupported();
    private static final int MAX_SEGMENT_COUNT = 64;

    /** Holds what arrives at peak load during a pause of about 150 ms. */
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;

    /** Two datagrams of this MTU fit one packet. */
    private static final int MAX_MTU = 32_000;

    private static final List<Integer> COMMON_MTUS = List.of(1280, 1400, 1500);
    /** A burst leaves in parts of this size, so that its buffers are reused while they are in the cache. */
    private static final int MAX_UNFLUSHED_BYTES = 192 * 1024;

    private static final int READ_SLOT_COUNT = 16;
    private static final int READ_SLOT_LENGTH = 65536;

    private final EventLoop eventLoop;
    private final Channel channel = Epoll.isAvailable() ? new EpollDatagramChannel() : new NioDatagramChannel();
    private final Map<InetAddress, List<Integer>> datagramLengths = new HashMap<>();
    private int lastDatagramCount;
    private int unflushedBytes;

    /** Creates a socket that lends each datagram to {@code receiver} for the duration of the call. */
    UdpSocket(EventLoop eventLoop, Consumer<ByteBuf> receiver) {
        this.eventLoop = eventLoop;
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                DatagramPacket packet = (DatagramPacket) message;
                lastDatagramCount++;
                try {
                    receiver.accept(packet.content());
                } finally {
                    packet.release();
                }
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                LOGGER.debug("A datagram was lost: {}", cause.toString());
            }
        });
    }

    /** Returns how many datagrams of {@code datagramLength} bytes one call of {@link #write} may carry. */
    static int getMaxSegmentCount(int datagramLength) {
        return HAS_OFFLOAD ? Math.min(MAX_SEGMENT_COUNT, MAX_PACKET_LENGTH / datagramLength) : 1;
    }

    void bind(InetSocketAddress address) throws IOException {
        ChannelConfig config = channel.config();
        config.setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
        config.setOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES);
        config.setWriteBufferWaterMark(new WriteBufferWaterMark(SOCKET_BUFFER_BYTES / 2, SOCKET_BUFFER_BYTES));
        config.setRecvByteBufAllocator(new ReadBufferAllocator());
        config.setOption(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, READ_SLOT_LENGTH);
        if (HAS_OFFLOAD) {
            config.setOption(EpollChannelOption.UDP_GRO, true);
        }
        eventLoop.register(channel).awaitUninterruptibly();
        ChannelFuture binding = channel.bind(address).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            channel.close();
            throw new IOException(
                    "cannot listen on UDP " + address + ": " + binding.cause().getMessage(), binding.cause());
        }
        int receiveBufferBytes = config.getOption(ChannelOption.SO_RCVBUF);
        if (receiveBufferBytes < SOCKET_BUFFER_BYTES) {
            LOGGER.warn(
                    "The UDP receive buffer has {} bytes, so traffic will fall back to TCP under load. Set net.core.rmem_max and net.core.wmem_max to {}",
                    receiveBufferBytes,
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

    ByteBuf allocateBuffer(int length) {
        return channel.alloc().directBuffer(length, length);
    }

    /** Queues {@code packet}, a sequence of datagrams of {@code datagramLength} bytes, at most until {@link #flush}. */
    void write(ByteBuf packet, int datagramLength, InetSocketAddress address) {
        unflushedBytes += packet.readableBytes();
        channel.write(
                packet.readableBytes() > datagramLength
                        ? new SegmentedDatagramPacket(packet, datagramLength, address)
                        : new DatagramPacket(packet, address),
                channel.voidPromise());
        if (unflushedBytes >= MAX_UNFLUSHED_BYTES) {
            flush();
        }
    }

    void flush() {
        unflushedBytes = 0;
        channel.flush();
    }

    boolean isWritable() {
        return channel.isWritable();
    }

    void close() {
        channel.close();
    }

    private static int findMtu(InetAddress address) {
        try {
            NetworkInterface networkInterface = NetworkInterface.getByInetAddress(address);
            return networkInterface == null ? COMMON_MTUS.getLast() : networkInterface.getMTU();
        } catch (SocketException e) {
            return COMMON_MTUS.getLast();
        }
    }

    /** Reuses one buffer for every read, and reads again only if the last {@code recvmmsg} call may have filled it. */
    private final class ReadBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
        /** Drains most of the socket buffer in one turn of the event loop, however long the connections make that turn. */
        private static final int MAX_READ_COUNT = 96;

        private final ByteBuf buffer = Unpooled.unreleasableBuffer(
                Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(READ_SLOT_COUNT * READ_SLOT_LENGTH)));

        @Override
        @SuppressWarnings("deprecation") // Netty requires Handle as the return type.
        public Handle newHandle() {
            return new MaxMessageHandle() {
                private int readCount;

                @Override
                public void reset(ChannelConfig config) {
                    super.reset(config);
                    readCount = 0;
                }

                @Override
                public ByteBuf allocate(ByteBufAllocator allocator) {
                    readCount++;
                    lastDatagramCount = 0;
                    return buffer.clear();
                }

                @Override
                public int guess() {
                    return buffer.capacity();
                }

                @Override
                public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
                    return readCount < MAX_READ_COUNT && lastDatagramCount >= READ_SLOT_COUNT;
                }
            };
        }
    }
}

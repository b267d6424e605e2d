package org.balvane.auditlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's UDP socket and its sessions. Except for {@link #bind}, call every method on the endpoint's event loop. */
public final class DatagramTransport {
    private static final Logger LOGGER = LoggerFactory.getLogger(DatagramTransport.class);

    private final Endpoint endpoint;
    private final int ownMember;
    private final IntUnaryOperator getMessageRate;
    private final UdpSocket socket;
    private @Nullable DatagramSession[] sessions = {};
    private final Runnable flushTask = this::flushSessions;

    /** Holds the batch that is being encrypted, and the zeros that pad its last fragment. */
    private final byte[] scratch = new byte[FragmentHeader.MAX_BATCH_LENGTH + ReedSolomon.MAX_CHUNK_COUNT];

    private final BufferPool buffers = new BufferPool();
    private final UplinkLossEstimator uplinkLoss;
    private boolean isFlushScheduled;

    /** Creates a transport that accepts from each peer the messages per second that {@code getMessageRate} gives for the peer count. */
    public DatagramTransport(Endpoint endpoint, int ownMember, IntUnaryOperator getMessageRate) {
        this.endpoint = endpoint;
        this.ownMember = ownMember;
        this.getMessageRate = getMessageRate;
        this.socket = new UdpSocket(endpoint.getEventLoop(), this::readDatagram);
        this.uplinkLoss = new UplinkLossEstimator(
                () -> Arrays.stream(sessions).filter(Objects::nonNull).map(DatagramSession::getPath), getClock());
    }

    /** Returns whether this platform has the system calls that the transport needs. Linux does. */
    public static boolean isSupported() {
        return Epoll.isAvailable();
    }

    /** Blocks until the socket is bound. It closes with the endpoint. */
    public void bind(InetSocketAddress address) throws IOException {
        socket.bind(address);
        endpoint.addCloseListener(socket::close);
        endpoint.addTickListener(this::advanceTick);
    }

    /**
     * Starts a session with {@code member}, in place of any other.
     *
     * @param localAddress the address of the interface that leads to {@code address}
     */
    public DatagramSession openSession(
            int member,
            InetSocketAddress address,
            InetAddress localAddress,
            SessionKey localKey,
            SessionKey remoteKey,
            SessionListener listener) {
        closeSession(member);
        DatagramSession session = new DatagramSession(
                this, address, socket.getDatagramLengths(localAddress), localKey, remoteKey, listener);
        sessions[member] = session;
        return session;
    }

    public void closeSession(int member) {
        sessions = Arrays.copyOf(sessions, Math.max(sessions.length, member + 1));
        DatagramSession session = sessions[member];
        sessions[member] = null;
        if (session != null) {
            session.close();
        }
    }

    Counters getCounters() {
        return endpoint.getCounters();
    }

    LongSupplier getClock() {
        return endpoint::getTimeMillis;
    }

    PeerLimits getLimits() {
        int peerCount = endpoint.getPeerConfiguration().getVoterCount() - 1;
        return PeerLimits.compute(peerCount, getMessageRate.applyAsInt(peerCount));
    }

    public UplinkLossEstimator getUplinkLoss() {
        return uplinkLoss;
    }

    BufferPool getBuffers() {
        return buffers;
    }

    byte[] getScratch() {
        return scratch;
    }

    boolean isWritable() {
        return socket.isWritable();
    }

    /** Makes all sessions send at the end of this turn of the event loop, in few system calls. */
    void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            endpoint.getEventLoop().execute(flushTask);
        }
    }

    /** Queues the fragments of {@code batch}, which starts at index 0 of the scratch array. */
    void sendFragments(
            byte[] address,
            long token,
            int batchNumber,
            Bytes batch,
            int dataCount,
            int parityCount,
            boolean usesOffload) {
        FragmentHeader header = new FragmentHeader(ownMember, token, batchNumber, batch.length(), dataCount, 0);
        int fragmentLength = header.getFragmentLength();
        int fragmentCount = dataCount + parityCount;
        Arrays.fill(scratch, batch.length(), dataCount * fragmentLength, (byte) 0);
        Bytes data = Bytes.wrap(scratch, 0, dataCount * fragmentLength);
        List<Bytes> coded =
                dataCount > 1 && parityCount > 0 ? ReedSolomon.encode(data, dataCount, fragmentCount) : null;
        int datagramLength = FragmentHeader.LENGTH + fragmentLength;
        int maxSegmentCount = usesOffload ? UdpSocket.getMaxSegmentCount(datagramLength) : 1;
        for (int start = 0; start < fragmentCount; start += maxSegmentCount) {
            int end = Math.min(fragmentCount, start + maxSegmentCount);
            ByteBuf packet = socket.addPacket((end - start) * datagramLength, datagramLength, address);
            for (int index = start; index < end; index++) {
                Bytes fragment = coded != null
                        ? coded.get(index)
                        : data.slice(index % dataCount * fragmentLength, fragmentLength);
                header.writeTo(packet, index);
                packet.writeBytes(fragment.array(), fragment.offset(), fragmentLength);
            }
        }
        getCounters().add(Counter.DATAGRAM_SENT_BYTES, (long) fragmentCount * datagramLength);
        getCounters().add(Counter.PARITY_SENT_BYTES, (long) parityCount * datagramLength);
    }

    private void flushSessions() {
        isFlushScheduled = false;
        // If every node started at member 0, all their bursts would reach one receiver at a time.
        for (int offset = 1; offset <= sessions.length; offset++) {
            DatagramSession session = sessions[(ownMember + offset) % sessions.length];
            if (session != null) {
                session.flushMessages();
            }
        }
        socket.flush();
    }

    private void advanceTick() {
        for (DatagramSession session : sessions) {
            if (session != null) {
                session.advanceTick();
            }
        }
    }

    private void readDatagram(ByteBuf datagram) {
        getCounters().add(Counter.DATAGRAM_RECEIVED_BYTES, datagram.readableBytes());
        try {
            FragmentHeader header = FragmentHeader.readFrom(datagram);
            DatagramSession session = header.sender() < sessions.length ? sessions[header.sender()] : null;
            if (session == null || !session.hasToken(header.token())) {
                getCounters().add(Counter.REJECTED_DATAGRAMS, 1);
            } else {
                session.readFragment(header, datagram);
            }
        } catch (FormatException e) {
            getCounters().add(Counter.REJECTED_DATAGRAMS, 1);
        } catch (RuntimeException e) {
            LOGGER.error("The handler of a datagram failed", e);
        }
    }
}

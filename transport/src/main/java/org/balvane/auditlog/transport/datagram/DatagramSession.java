package org.balvane.auditlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.Counters.Counter;

/**
 * Datagrams to and from one peer under one pair of keys. The messages of one event loop turn form a batch, which is
 * encrypted once and then split into data and parity fragments. A batch's plaintext is a {@link Feedback} and messages.
 */
public final class DatagramSession {
    /** A message on this channel is padding, and asks for feedback at once. */
    private static final int PROBE_CHANNEL = 255;

    public static final int BATCH_OVERHEAD = Feedback.LENGTH + BatchCipher.TAG_LENGTH;
    public static final int MAX_CONTENT_LENGTH = FragmentHeader.MAX_BATCH_LENGTH - BATCH_OVERHEAD;
    private static final int MAX_MESSAGE_COUNT = 128;

    /** Only a single message makes a batch longer, since the longest batches have room for less parity. */
    private static final int MAX_COMBINED_LENGTH = 256 * 1024 - BATCH_OVERHEAD;

    // Within the limit of RFC 8446, section 5.5, on the use of one AES-GCM key.
    private static final long MAX_KEY_BYTES = 1L << 38;
    private static final int MAX_KEY_BATCH_COUNT = 1 << 24;

    private final DatagramTransport transport;
    private final PeerLimits limits;
    private final Counters counters;
    private final SessionListener listener;
    private final MtuSearch mtu;
    private final long localToken;
    private final long remoteToken;
    private final BatchCipher sendCipher;
    private final BatchCipher receiveCipher;
    private final PathMonitor path;
    private final Reassembler reassembler;
    private final FeedbackTimer feedbackTimer;

    private final List<DatagramMessage> pendingMessages = new ArrayList<>();
    private byte[] address;
    private int pendingLength;
    private int sentBatchCount;
    private int sentFragmentCount;
    private long sentBytes;

    private Feedback received = Feedback.NONE;
    private int receivedFragmentCount;
    private boolean isFeedbackDue;
    private int tickMessageCount;
    private long tickBytes;

    DatagramSession(
            DatagramTransport transport,
            InetSocketAddress address,
            List<Integer> probeLengths,
            SessionKey localKey,
            SessionKey remoteKey,
            SessionListener listener) {
        this.transport = transport;
        this.limits = transport.getLimits();
        this.counters = transport.getCounters();
        this.listener = listener;
        this.address = PacketVector.encodeAddress(address);
        this.mtu = new MtuSearch(probeLengths);
        this.localToken = localKey.token();
        this.remoteToken = remoteKey.token();
        this.sendCipher = new BatchCipher(localKey);
        this.receiveCipher = new BatchCipher(remoteKey);
        this.path = new PathMonitor(this::retransmitMessage, counters, transport.getClock());
        this.feedbackTimer = new FeedbackTimer(transport.getClock());
        this.reassembler = new Reassembler(counters, transport.getBuffers());
    }

    /** Returns whether a message of {@code length} must not join a batch whose messages have {@code pendingLength}. */
    public static boolean needsNewBatch(int pendingLength, int length) {
        return pendingLength > 0 && pendingLength + length > MAX_COMBINED_LENGTH;
    }

    public void setAddress(InetSocketAddress newAddress) {
        address = PacketVector.encodeAddress(newAddress);
    }

    /** Returns whether probes have confirmed the path and its circuit breaker has not tripped. */
    public boolean isOpen() {
        return path.isOpen();
    }

    /** Returns whether the session must be replaced by one with new keys. */
    public boolean isKeyExhausted() {
        return sentBytes >= MAX_KEY_BYTES || sentBatchCount >= MAX_KEY_BATCH_COUNT;
    }

    /** Queues {@code message}, or returns false if it is too long, the path is closed, or too much is in flight. */
    public boolean trySend(DatagramMessage message) {
        int length = message.getEncodedLength();
        if (length > MAX_CONTENT_LENGTH
                || !path.admitBytes((long) pendingLength + length, path.getWindowBytes(limits, message.protection()))
                || !transport.isWritable()) {
            counters.add(Counter.FALLBACK_MESSAGES, 1);
            return false;
        }
        if (needsNewBatch(pendingLength, length) || pendingMessages.size() == MAX_MESSAGE_COUNT) {
            flushMessages();
        }
        pendingMessages.add(message);
        pendingLength += length;
        transport.scheduleFlush();
        return true;
    }

    void flushMessages() {
        if (pendingMessages.isEmpty() && !isFeedbackDue) {
            return;
        }
        if (!path.isOpen()) {
            returnPendingMessages();
        }
        Protection protection = Protection.NONE;
        for (DatagramMessage message : pendingMessages) {
            protection = message.protection().compareTo(protection) > 0 ? message.protection() : protection;
        }
        int batchLength = BATCH_OVERHEAD + pendingLength;
        int dataCount = pendingMessages.isEmpty() ? 1 : mtu.computeDataCount(batchLength);
        int parityCount = protection.computeParityCount(
                dataCount, transport.getUplinkLoss().getLossRate(path));
        sendBatch(pendingMessages, dataCount, parityCount, mtu.getDatagramLength());
        if (!pendingMessages.isEmpty()) {
            List<DatagramMessage> reliableMessages = protection == Protection.RELIABLE
                    ? pendingMessages.stream()
                            .filter(message -> message.protection() == Protection.RELIABLE)
                            .toList()
                    : List.of();
            path.recordBatch(new PathMonitor.SentBatch(
                    sentBatchCount, batchLength, sentFragmentCount - parityCount, 0, reliableMessages));
        }
        pendingMessages.clear();
        pendingLength = 0;
    }

    void advanceTick() {
        tickMessageCount = 0;
        tickBytes = 0;
        reassembler.advanceTick();
        boolean isProbeDue = path.advanceTick();
        mtu.advanceTick(path.isOpen(), isProbeDue).forEach(this::sendProbe);
        if (feedbackTimer.advanceTick()) {
            scheduleFeedback();
        }
    }

    void close() {
        path.closePath();
        returnPendingMessages();
    }

    boolean hasToken(long token) {
        return token == remoteToken;
    }

    void readFragment(FragmentHeader header, ByteBuf fragment) {
        receivedFragmentCount++;
        if (!received.isFresh(header.batchNumber())) {
            return;
        }
        if (reassembler.isFirstFragment(header)) {
            if (tickMessageCount >= limits.tickMessageCount()
                    || tickBytes >= limits.tickBytes()
                    || listener.isBacklogged()) {
                // Uncounted, the fragment looks lost to the sender, whose circuit breaker then moves it to TCP.
                receivedFragmentCount--;
                counters.add(Counter.REJECTED_DATAGRAMS, 1);
                return;
            }
            tickMessageCount++;
            tickBytes += header.batchLength();
        }
        Bytes ciphertext = reassembler.addFragment(header, fragment);
        if (ciphertext != null) {
            readBatch(header.batchNumber(), receiveCipher.decrypt(header.batchNumber(), ciphertext));
            transport.getBuffers().releaseBuffer(ciphertext.array());
        }
    }

    public PathMonitor getPath() {
        return path;
    }

    private void readBatch(int batchNumber, Bytes batch) {
        FormatException.checkRange("batch length", batch.length(), Feedback.LENGTH, FragmentHeader.MAX_BATCH_LENGTH);
        received = received.withBatch(batchNumber, receivedFragmentCount);
        ByteBuffer input = batch.asByteBuffer();
        path.readFeedback(Feedback.readFrom(input), mtu::recordOutcome);
        if (input.hasRemaining() && feedbackTimer.recordBatch(batch.length())) {
            scheduleFeedback();
        }
        for (int count = 0; input.remaining() >= DatagramMessage.HEADER_LENGTH; count++) {
            FormatException.checkRange("message count", count + 1L, 1, MAX_MESSAGE_COUNT);
            tickMessageCount += Math.min(count, 1);
            int header = input.getInt();
            int length = FormatException.checkRange("message length", header & 0xffffff, 0, input.remaining());
            Bytes body = batch.slice(input.position(), length);
            input.position(input.position() + length);
            if (header >>> 24 == PROBE_CHANNEL) {
                scheduleFeedback();
            } else {
                listener.onDatagramMessage(header >>> 24, body);
            }
        }
    }

    /** Sends two copies of a datagram of {@code datagramLength} bytes, in the way that data of that length is sent. */
    private void sendProbe(int datagramLength) {
        int paddingLength = datagramLength - FragmentHeader.LENGTH - BATCH_OVERHEAD - DatagramMessage.HEADER_LENGTH;
        sendBatch(
                List.of(new DatagramMessage(PROBE_CHANNEL, Bytes.wrap(new byte[paddingLength]), Protection.NONE)),
                1,
                1,
                datagramLength);
        path.recordBatch(new PathMonitor.SentBatch(sentBatchCount, 0, sentFragmentCount, datagramLength, List.of()));
        transport.scheduleFlush();
    }

    private void sendBatch(List<DatagramMessage> messages, int dataCount, int parityCount, int maxDatagramLength) {
        ByteBuffer output = ByteBuffer.wrap(transport.getScratch());
        received.writeTo(output);
        feedbackTimer.recordFeedbackSent();
        isFeedbackDue = false;
        for (DatagramMessage message : messages) {
            Bytes body = message.body();
            output.putInt(message.channel() << 24 | body.length()).put(body.array(), body.offset(), body.length());
        }
        Bytes ciphertext = sendCipher.encrypt(++sentBatchCount, output.array(), output.position());
        sentBytes += ciphertext.length();
        sentFragmentCount += dataCount + parityCount;
        transport.sendFragments(
                address,
                localToken,
                sentBatchCount,
                ciphertext,
                dataCount,
                parityCount,
                maxDatagramLength > MtuSearch.BASE_LENGTH);
    }

    private void scheduleFeedback() {
        isFeedbackDue = true;
        transport.scheduleFlush();
    }

    private void returnPendingMessages() {
        pendingMessages.forEach(this::retransmitMessage);
        pendingMessages.clear();
        pendingLength = 0;
    }

    private void retransmitMessage(DatagramMessage message) {
        counters.add(Counter.FALLBACK_MESSAGES, 1);
        listener.retransmitMessage(message);
    }
}

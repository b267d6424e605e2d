package org.balvane.auditlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated, ordered, flow-controlled stream of messages. Call every method on the endpoint's event loop.
 * Messages sent in one turn of the loop leave in one write.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
public final class Connection {
    /** The longest message that a node may send. */
    public static final int MAX_MESSAGE_BYTES = 33 * 1024 * 1024;

    /** The longest message that a client may send. */
    public static final int MAX_REQUEST_BYTES = 1024 * 1024;

    public static final int CHANNEL_COUNT = 128;

    /** {@link #isWritable} is false from this many queued bytes. */
    public static final int WRITABLE_BYTES = 256 * 1024;

    // Frame types below CHANNEL_COUNT carry the messages of that channel.
    static final int HELLO = 128;
    static final int HEARTBEAT = 129;
    static final int CLOSE = 130;
    static final int REJECT = 131;

    private static final int MAX_HANDSHAKE_FRAME_BYTES = 1024;
    private static final int MAX_REASON_LENGTH = 300;
    private static final long MAX_QUEUED_BYTES = 3L * MAX_MESSAGE_BYTES;
    private static final int CLOSE_TIMEOUT_MILLIS = 1000;
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

    private final Endpoint endpoint;
    private final Channel channel;
    private final Handshake handshake;
    private final FrameWriter writer = new FrameWriter();
    private final FrameReader reader = new FrameReader(this::admitFrame);
    private final Liveness liveness = new Liveness();
    private final Queue<ByteBuf> unreadBuffers = new ArrayDeque<>(4);
    private final Runnable flushTask = this::flushFrames;
    private final Runnable readTask = this::readFrame;
    private @Nullable ConnectionHandler handler;
    private @Nullable ReassemblyBudget budget;

    /** Null during the handshake, in a client, and for a transfer of configurations. */
    private LoopBudget.@Nullable Account account;

    private int maxFrameLength = MAX_HANDSHAKE_FRAME_BYTES;
    private int maxFramesPerTick = 20_000 * Endpoint.TICK_MILLIS / 1000;
    private int tickFrameCount;
    private int chargedCapacity;
    private boolean isFlushScheduled;
    private boolean isWritableSignalDue;
    private boolean isPaused;
    private boolean isDeferred;
    private boolean isOpen = true;

    Connection(Endpoint endpoint, Channel channel, Handshake handshake) {
        this.endpoint = endpoint;
        this.channel = channel;
        this.handshake = handshake;
    }

    void startHandshake(SslHandler tlsHandler) {
        // The handshake has its own timeout, which also covers the hello messages.
        tlsHandler.setHandshakeTimeoutMillis(0);
        tlsHandler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
        channel.pipeline().addLast(new ChannelEvents(tlsHandler)).addFirst(tlsHandler);
    }

    public Identity getPeer() {
        return handshake.getPeer();
    }

    public X509Certificate getPeerCertificate() {
        return handshake.getPeerCertificate();
    }

    public Purpose getPurpose() {
        return handshake.getPeerHello().purpose();
    }

    /** Returns whether this side opened the connection. */
    public boolean isDialer() {
        return handshake instanceof Dial.AddressHandshake;
    }

    public long getPeerBootId() {
        return handshake.getPeerHello().bootId();
    }

    public InetSocketAddress getRemoteAddress() {
        return (InetSocketAddress) channel.remoteAddress();
    }

    public InetSocketAddress getLocalAddress() {
        return (InetSocketAddress) channel.localAddress();
    }

    /** Sends {@code message} on channel 0. */
    public void send(Bytes message) {
        send(0, message);
    }

    /**
     * Queues {@code message} without copying it; does nothing once the connection is closed. The caller applies flow
     * control with {@link #isWritable}: a connection whose queue reaches three times the longest message is closed.
     */
    public void send(int channelNumber, Bytes message) {
        send(channelNumber, message, Scheduling.RELIABLE);
    }

    public void send(int channelNumber, Bytes message, Scheduling scheduling) {
        Objects.checkIndex(channelNumber, CHANNEL_COUNT);
        FormatException.checkRange("message length", message.length(), 0, handshake.getMaxOutboundLength());
        if (writer.getQueueWeight() + message.length() > MAX_QUEUED_BYTES) {
            close("the send queue exceeds " + MAX_QUEUED_BYTES + " bytes");
        }
        sendFrame(channelNumber, message, scheduling);
    }

    /** Counts each unsent message with the heap of its objects. */
    public long getQueuedBytes() {
        return writer.getQueueWeight();
    }

    /** Returns the memory of the messages that the socket has not taken. */
    public long getHeldBytes() {
        ChannelOutboundBuffer outbound = channel.unsafe().outboundBuffer();
        return isOpen && outbound != null ? writer.getHeldBytes() + outbound.totalPendingWriteBytes() : 0;
    }

    public boolean isWritable() {
        return isOpen && writer.getQueueWeight() < WRITABLE_BYTES;
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Returns whether either side has received nothing, not even a heartbeat, for two seconds. */
    public boolean isSilent() {
        return liveness.isSilent();
    }

    /** Delivers no further message until {@link #resumeReading}; TCP then pushes back on the peer. */
    public void pauseReading() {
        isPaused = true;
        channel.config().setAutoRead(false);
    }

    public void resumeReading() {
        if (isPaused) {
            isPaused = false;
            channel.eventLoop().execute(this::readFrames);
        }
    }

    /** Limits the frames that are read per second; the excess waits in the peer's queue. */
    public void limitFrameRate(int framesPerSecond) {
        maxFramesPerTick = Math.max(1, framesPerSecond * Endpoint.TICK_MILLIS / 1000);
    }

    /** Closes the connection. Queued messages and {@code reason} reach the peer if they fit the socket's buffers. */
    public void close(String reason) {
        close(new IOException(reason));
    }

    void close(IOException cause) {
        if (isOpen && handshake.hasCertificate()) {
            sendFrame(
                    cause instanceof RejectedConnectionException ? REJECT : CLOSE,
                    Bytes.fromUtf8(sanitizeText(String.valueOf(cause.getMessage()))));
            writeFrames();
        }
        abort(cause);
    }

    /** Closes the connection without a message to the peer. */
    void abort(IOException cause) {
        if (!isOpen) {
            return;
        }
        isOpen = false;
        writer.clear();
        reader.clear();
        chargeBudget();
        unreadBuffers.forEach(ByteBuf::release);
        unreadBuffers.clear();
        endpoint.removeConnection(this);
        ConnectionHandler closedHandler = handler;
        if (closedHandler == null) {
            handshake.fail(this, cause);
        } else if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(() -> closedHandler.onClosed(this, String.valueOf(cause.getMessage())));
        }
        // Frames delimit the stream, so TLS's close_notify adds nothing, and a stalled peer would delay it.
        ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
        if (closedHandler != null && tlsContext != null) {
            tlsContext.close();
        } else {
            channel.close();
        }
    }

    void sendFrame(int type, Bytes body) {
        sendFrame(type, body, Scheduling.RELIABLE);
    }

    private void sendFrame(int type, Bytes body, Scheduling scheduling) {
        if (!isOpen) {
            return;
        }
        writer.add(type, body, scheduling);
        isWritableSignalDue |= !isWritable();
        scheduleFlush();
    }

    /** Ends the handshake; later frames go to {@code newHandler}. */
    void establish(ConnectionHandler newHandler, int maxInboundLength, ReassemblyBudget newBudget) {
        handler = newHandler;
        maxFrameLength = maxInboundLength;
        budget = newBudget;
        account = (isDialer() && getPurpose() == Purpose.CLIENT) || getPurpose() == Purpose.CONFIGURATIONS
                ? null
                : endpoint.getLoopBudget().getAccount(getPeer());
        Sockets.setAcknowledgementTimeout(channel, 0);
    }

    void discardQueuedFrames() {
        writer.clear();
    }

    Handshake getHandshake() {
        return handshake;
    }

    boolean isEstablishedWithClient() {
        return handler != null && getPurpose() == Purpose.CLIENT;
    }

    void advanceTick() {
        if (handler == null) {
            handshake.advanceTick(this);
            return;
        }
        writer.advanceTick(endpoint.getCounters());
        boolean wasReading = canRead();
        tickFrameCount = 0;
        Bytes heartbeat = liveness.advanceTick(wasReading, writer.getQueuedBytes() > 0);
        if (liveness.isExpired()) {
            close("the connection is silent");
        } else if (heartbeat != null) {
            sendFrame(HEARTBEAT, heartbeat);
        }
        if (!wasReading) {
            readFrames();
        }
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            channel.eventLoop().execute(flushTask);
        }
    }

    private void flushFrames() {
        isFlushScheduled = false;
        writeFrames();
        if (isWritableSignalDue && isWritable() && handler != null) {
            isWritableSignalDue = false;
            handler.onWritable(this);
        }
    }

    private void writeFrames() {
        while (writer.getQueuedBytes() > 0 && channel.isWritable()) {
            ByteBuf batch = writer.removeBatch(channel.alloc());
            endpoint.getCounters().add(Counter.STREAM_SENT_BYTES, batch.readableBytes());
            channel.writeAndFlush(batch, channel.voidPromise());
            liveness.recordWrite();
        }
    }

    private boolean canRead() {
        return isOpen && !isPaused && !isDeferred && tickFrameCount < maxFramesPerTick;
    }

    private void readFrames() {
        try {
            while (!unreadBuffers.isEmpty() && canRead()) {
                if (account == null) {
                    readFrame();
                } else if (account.isOverdrawn()) {
                    isDeferred = true;
                    account.defer(this::resumeDeferredReading);
                } else {
                    account.runCharged(readTask);
                }
            }
        } catch (FormatException e) {
            endpoint.getCounters().add(Counter.MALFORMED_MESSAGES, 1);
            close(new RejectedConnectionException("malformed input: " + e.getMessage()));
        } catch (RuntimeException e) {
            LOGGER.error("The handler of the connection with {} failed", channel.remoteAddress(), e);
            close("internal error");
        }
        if (isOpen && channel.config().isAutoRead() != canRead()) {
            channel.config().setAutoRead(canRead());
        }
    }

    private void resumeDeferredReading() {
        isDeferred = false;
        readFrames();
    }

    private void readFrame() {
        ByteBuf input = unreadBuffers.element();
        Bytes body = reader.readFrame(input, maxFrameLength);
        if (!input.isReadable()) {
            unreadBuffers.remove().release();
        }
        chargeBudget();
        if (body != null) {
            dispatchFrame(reader.getType(), body);
        }
    }

    private boolean admitFrame(int type, int firstByte, int length) {
        if (handler == null || type >= CHANNEL_COUNT) {
            FormatException.checkRange("frame length", length, 0, MAX_HANDSHAKE_FRAME_BYTES);
            return true;
        }
        return handler.admitMessage(type, firstByte, length);
    }

    private void chargeBudget() {
        if (budget != null && chargedCapacity != reader.getCapacity()) {
            chargedCapacity = reader.getCapacity();
            if (chargedCapacity == 0) {
                budget.release(this);
            } else {
                budget.charge(this, chargedCapacity);
            }
        }
    }

    private void dispatchFrame(int type, Bytes body) {
        if (++tickFrameCount == maxFramesPerTick) {
            endpoint.getCounters().add(Counter.THROTTLED_READS, 1);
        }
        if (type == CLOSE || type == REJECT) {
            String reason = "closed by the peer: " + sanitizeText(body.toUtf8());
            abort(type == REJECT ? new RejectedConnectionException(reason) : new IOException(reason));
        } else if (handler == null) {
            FormatException.checkRange("type of the first frame", type, HELLO, HELLO);
            handshake.readHello(this, Decoder.decode(body, Hello::readFrom));
        } else if (type == HEARTBEAT) {
            liveness.readHeartbeat(body);
        } else {
            handler.onMessage(this, FormatException.checkRange("channel", type, 0, CHANNEL_COUNT - 1), body);
        }
    }

    /** Truncates {@code text} and replaces all but printable ASCII, so that a peer cannot forge log lines. */
    private static String sanitizeText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_REASON_LENGTH)).replaceAll("[^ -~]", "?");
    }

    private final class ChannelEvents extends ChannelInboundHandlerAdapter {
        private final SslHandler tlsHandler;

        ChannelEvents(SslHandler tlsHandler) {
            this.tlsHandler = tlsHandler;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf input = (ByteBuf) message;
            if (!isOpen) {
                input.release();
                return;
            }
            endpoint.getCounters().add(Counter.STREAM_RECEIVED_BYTES, input.readableBytes());
            liveness.recordRead();
            unreadBuffers.add(input);
            readFrames();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (isOpen && channel.isWritable()) {
                scheduleFlush();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
            if (event instanceof SslHandshakeCompletionEvent completion) {
                if (completion.isSuccess()) {
                    handshake.authenticate(Connection.this, (X509Certificate)
                            tlsHandler.engine().getSession().getPeerCertificates()[0]);
                } else {
                    abort(describeFailure(completion.cause()));
                }
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            abort(describeFailure(cause));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            abort(new IOException("closed by the peer"));
        }

        private static IOException describeFailure(Throwable failure) {
            Throwable rootCause = failure;
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                String message = sanitizeText(String.valueOf(cause.getMessage()));
                if (cause instanceof CertificateException) {
                    return new RejectedConnectionException(message);
                }
                if (cause instanceof SSLException && message.contains("ALERT_")) {
                    return new RejectedConnectionException(
                            "the peer rejected this process's TLS certificate, which may be expired, revoked or from another cluster: "
                                    + message);
                }
                rootCause = cause;
            }
            return new IOException(sanitizeText(rootCause.toString()), failure);
        }
    }
}

package org.balvane.auditlog.gateway.source;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.gateway.store.Position;
import org.jspecify.annotations.Nullable;

/** One authenticated sender's connection, in either protocol. */
final class SyslogConnection {
    /**
     * {@code hash} covers the bytes that were sent, also if {@code data} is the notice of an {@link OversizeRecord}. Only that has a
     * {@code lastPart}.
     */
    record Message(
            Bytes data, Supplier<Hash> hash, @Nullable CompletableFuture<Position> lastPart) {}

    private final Socket transport;
    private final SSLSocket socket;
    private final SourceContext context;
    private final InputStream input;
    private final String subject;
    private final Bytes key;
    private final SyslogSessions sessions;
    private final SyslogSession session;
    private boolean hasData;
    private SyslogSession.@Nullable State lastState;
    private String lastProcessId = "";
    private long messageNumber = 1;

    SyslogConnection(
            Socket transport, SSLSocket socket, SourceContext context, SyslogSessions sessions, SyslogSession session)
            throws IOException {
        this.sessions = sessions;
        this.session = session;
        this.transport = transport;
        this.socket = socket;
        this.context = context;
        input = new BufferedInputStream(socket.getInputStream(), 16 * 1024);
        subject = session.subject;
        key = computeKey(subject);
    }

    /** Returns the routing key of {@code subject}. No subject equals the hashed form, since that has no equals sign. */
    static Bytes computeKey(String subject) {
        Bytes encoded = Bytes.fromUtf8(subject);
        return encoded.length() <= Limits.MAX_KEY_BYTES
                ? encoded
                : Bytes.fromUtf8("sha256:" + Hash.compute(encoded).toBytes().toHex());
    }

    /** Returns a stream that supports {@link InputStream#mark}. */
    InputStream getInput() {
        return input;
    }

    String getSubject() {
        return subject;
    }

    Bytes getKey() {
        return key;
    }

    /** Blocks until the first byte or the end of the connection, and returns {@link #hasData}. */
    boolean waitForData() throws IOException {
        input.mark(1);
        hasData = input.read() >= 0;
        input.reset();
        return hasData;
    }

    boolean hasData() {
        return hasData;
    }

    /** See {@link SyslogSessions#recordMessage}. Only a change takes its lock. */
    void recordMessage(SyslogSession.State state, String processId) throws InterruptedException {
        if (state != lastState || !processId.equals(lastProcessId)) {
            lastState = state;
            lastProcessId = processId;
            sessions.recordMessage(session, state, processId);
        }
    }

    /** Sends close_notify, and ends a read that another thread has in progress. */
    void close() throws IOException {
        try (transport) {
            socket.shutdownOutput();
        }
    }

    /** Zero means no timeout. */
    void setReadTimeout(Duration timeout) throws IOException {
        socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
    }

    void writeText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
    }

    /** Reads {@code frame}, a message without an id, to its end. */
    Message readMessage(InputStream frame) throws IOException, InterruptedException {
        return readMessage(Bytes.wrap(frame.readNBytes(Limits.MAX_ENTRY_BYTES + 1)), frame, Bytes.EMPTY);
    }

    /** Reads the {@code rest} of a message, which is empty unless {@code start} exceeds an entry. {@code id} is empty unless the sender has given one. */
    Message readMessage(Bytes start, InputStream rest, Bytes id) throws IOException, InterruptedException {
        Message message;
        if (start.length() <= Limits.MAX_ENTRY_BYTES) {
            message = new Message(start, () -> Hash.compute(start), null);
        } else {
            Bytes identity = new Encoder()
                    .writeString(subject)
                    .write(
                            id.length() > 0
                                    ? id
                                    : Bytes.fromUtf8(UUID.randomUUID().toString()))
                    .toBytes();
            OversizeRecord record = OversizeRecord.spoolParts(
                    context,
                    SyslogListener.SOURCE,
                    describeLocation(),
                    identity,
                    new SequenceInputStream(
                            new ByteArrayInputStream(start.array(), start.offset(), start.length()), rest));
            message = new Message(record.notice(), record::hash, record.lastPart());
        }
        messageNumber++;
        return message;
    }

    void submitMessage(Message message) throws InterruptedException {
        recordMessage(SyslogSession.State.UNRELIABLE, "");
        new SourceBatch(context, SyslogListener.SOURCE)
                .addRecord(key, message.data())
                .submit();
    }

    /** Logs and counts the error that ends the connection, and returns its description. */
    String reportError(IOException error) {
        String problem = describeLocation() + ": " + error.getMessage() + "; the connection is closed";
        context.reportProblem(SyslogListener.SOURCE, problem);
        return problem;
    }

    private String describeLocation() {
        return transport.getRemoteSocketAddress() + ", message " + messageNumber;
    }
}

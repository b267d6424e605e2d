package org.balvane.auditlog.gateway.source;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.DigestInputStream;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

/** One authenticated sender's connection, in either protocol. */
final class SyslogConnection {
    /** {@code hash} covers the bytes that were sent, also if {@code data} is the notice of an oversize message. */
    record Message(Bytes data, Hash hash) {}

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
        Bytes encoded = Bytes.fromUtf8(subject);
        key = encoded.slice(0, Math.min(encoded.length(), Limits.MAX_KEY_BYTES));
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

    void writeText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
    }

    /** Reads {@code frame} to its end. */
    Message readMessage(InputStream frame) throws IOException, InterruptedException {
        byte[] start = frame.readNBytes(Limits.MAX_ENTRY_BYTES + 1);
        Message message;
        if (start.length <= Limits.MAX_ENTRY_BYTES) {
            message = new Message(Bytes.wrap(start), Hash.compute(Bytes.wrap(start)));
        } else {
            DigestInputStream whole = new DigestInputStream(
                    new SequenceInputStream(new ByteArrayInputStream(start), frame), Hash.createDigest());
            Bytes notice = context.replaceOversize(SyslogListener.SOURCE, describeLocation(), whole);
            message = new Message(
                    notice, Hash.fromBytes(Bytes.wrap(whole.getMessageDigest().digest())));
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

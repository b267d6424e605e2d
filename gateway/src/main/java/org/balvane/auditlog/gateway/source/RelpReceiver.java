package org.balvane.auditlog.gateway.source;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * The server side of one RELP session. A frame is {@code NUMBER COMMAND LENGTH[ DATA]} and a newline. A message is acknowledged
 * once it has a receipt.
 *
 * <p>Transaction numbers start again in each session, so they cannot identify a repeated message. A message whose data starts
 * with {@code id=ID} and a space is saved once, without that prefix. {@code process=ID} and a space may precede it; see {@link SyslogSession.State} and journal/source-losses.md.
 */
final class RelpReceiver {
    private static final int MAX_DIGIT_COUNT = 9;
    private static final int MAX_COMMAND_LENGTH = 32;
    private static final int MAX_HEADER_LENGTH = 2 * MAX_DIGIT_COUNT + MAX_COMMAND_LENGTH + 2;
    private static final Pattern HEADER = Pattern.compile("(\\d{1,9}) ([a-zA-Z]{1,32}) (\\d{1,9})");
    private static final Pattern SESSION_START = Pattern.compile("\\d{1,9} open \\d");
    private static final Pattern ID_PREFIX = Pattern.compile("id=[!-~]{1,128} ");
    private static final String PROCESS_FIELD = "process=";
    private static final Pattern PROCESS_PREFIX = Pattern.compile(PROCESS_FIELD + "[!-~]{0,64} ");
    private static final int MAX_OFFER_BYTES = 8 * 1024;
    private static final String SUCCESS = "200 OK";

    private final SyslogConnection connection;
    private final InputStream input;
    private final SourceContext context;

    RelpReceiver(SyslogConnection connection, SourceContext context) {
        this.connection = connection;
        this.input = connection.getInput();
        this.context = context;
    }

    /** Returns whether {@code input} starts a RELP session. A syslog message has '&lt;' where the command would be. */
    static boolean isSessionStart(InputStream input) throws IOException {
        return SyslogFrames.matchPrefix(input, SESSION_START) > 0;
    }

    /** Returns whether the sender has closed the session, and every message was acknowledged. */
    boolean receiveMessages() throws IOException, InterruptedException {
        try (RelpResponder responder = new RelpResponder(connection, context.spool())) {
            for (Matcher header = readHeader(); header != null; header = readHeader()) {
                if (handleFrame(responder, header.group(1), header.group(2), Integer.parseInt(header.group(3)))) {
                    waitUntilClosed();
                    return responder.hasAcknowledgedAll();
                }
            }
            return false;
        }
    }

    private void waitUntilClosed() {
        try {
            input.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // The responder or the sender has closed the connection.
        }
    }

    /** Returns the message's position in the spool, or null for an empty message. */
    private @Nullable CompletableFuture<Position> receiveMessage(InputStream data)
            throws IOException, InterruptedException {
        String processPrefix =
                new String(data.readNBytes(SyslogFrames.matchPrefix(data, PROCESS_PREFIX)), StandardCharsets.US_ASCII);
        Bytes id = Bytes.wrap(data.readNBytes(SyslogFrames.matchPrefix(data, ID_PREFIX)));
        SyslogConnection.Message message = connection.readMessage(data);
        readTrailer();
        boolean isEmpty = message.data().length() == 0;
        if (!processPrefix.isEmpty() && (isEmpty || id.length() > 0)) {
            connection.recordMessage(
                    SyslogSession.State.RESUMABLE,
                    processPrefix.substring(PROCESS_FIELD.length()).strip());
        } else if (!isEmpty) {
            // Without a process id, no later session shows whether the sender has kept its unacknowledged messages.
            connection.recordMessage(SyslogSession.State.UNRELIABLE, "");
        }
        if (isEmpty) {
            return null;
        }
        Bytes identity = new Encoder().write(id).write(message.hash()).toBytes();
        CompletableFuture<Position> position = context.spool()
                .putOnce(
                        context.sealEntry(SyslogListener.SOURCE, new Entry(connection.getKey(), message.data())),
                        id.length() == 0 ? null : Idempotency.computeForRecord(connection.getSubject(), identity));
        context.metrics().recordSourceRecords(SyslogListener.SOURCE, 1);
        return position;
    }

    /** Returns whether the frame closes the session. */
    private boolean handleFrame(RelpResponder responder, String number, String command, int length)
            throws IOException, InterruptedException {
        InputStream data = new BoundedStream(input, length);
        CompletableFuture<Position> message = null;
        String response;
        if (command.equals("syslog")) {
            message = receiveMessage(new BufferedInputStream(data, SyslogFrames.MAX_PREFIX_LENGTH));
            response = SUCCESS;
        } else {
            String offers = new String(data.readNBytes(MAX_OFFER_BYTES), StandardCharsets.ISO_8859_1);
            data.transferTo(OutputStream.nullOutputStream());
            readTrailer();
            response = switch (command) {
                // The two versions are the same protocol, but a sender refuses a higher one than it has offered.
                case "open" ->
                    SUCCESS + "\nrelp_version=" + (offers.contains("relp_version=0") ? 0 : 1)
                            + "\nrelp_software=auditlog\ncommands=syslog";
                case "close" -> SUCCESS;
                default -> "500 unknown command";
            };
        }
        responder.addResponse(
                number + " rsp " + response.length() + " " + response + "\n", message, command.equals("close"));
        return command.equals("close");
    }

    /** Reads up to the data, or up to the trailer if there is no data. Returns null at the end of the connection. */
    private @Nullable Matcher readHeader() throws IOException {
        StringBuilder text = new StringBuilder();
        for (int spaceCount = 0; text.length() <= MAX_HEADER_LENGTH; ) {
            input.mark(1);
            int next = input.read();
            if (next < 0 && text.isEmpty()) {
                return null;
            }
            if (next == '\n') {
                input.reset();
            }
            if (next < 0 || next == '\n' || (next == ' ' && ++spaceCount == 3)) {
                break;
            }
            text.append((char) next);
        }
        Matcher header = HEADER.matcher(text);
        if (!header.matches()) {
            throw new IOException("invalid RELP framing; expected a transaction number, a command and a length");
        }
        return header;
    }

    private void readTrailer() throws IOException {
        if (input.read() != '\n') {
            throw new IOException("invalid RELP framing; expected a newline after the data");
        }
    }
}

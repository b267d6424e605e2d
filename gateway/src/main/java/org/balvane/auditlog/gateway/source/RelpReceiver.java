package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/**
 * The server side of one RELP session. A frame is {@code NUMBER COMMAND LENGTH[ DATA]} and a newline. A message is acknowledged
 * once it is durable in the spool, and the messages that arrive together share one disk sync.
 */
final class RelpReceiver {
    private static final int MAX_DIGIT_COUNT = 9;
    private static final int MAX_COMMAND_LENGTH = 32;
    private static final int MAX_HEADER_LENGTH = 2 * MAX_DIGIT_COUNT + MAX_COMMAND_LENGTH + 2;
    private static final Pattern HEADER = Pattern.compile("(\\d{1,9}) ([a-zA-Z]{1,32}) (\\d{1,9})");
    private static final Pattern SESSION_START = Pattern.compile("\\d{1,9} open \\d");
    private static final int MAX_PENDING_RESPONSE_BYTES = 8 * 1024;
    private static final String SUCCESS = "200 OK";

    private final SyslogConnection connection;
    private final InputStream input;
    private final Spool spool;
    private final RelpWindows.Session session;
    private final StringBuilder pendingResponses = new StringBuilder();
    private boolean hasWriteFailed;

    RelpReceiver(SyslogConnection connection, Spool spool, RelpWindows windows) {
        this.connection = connection;
        this.input = connection.getInput();
        this.spool = spool;
        this.session = windows.openSession(connection.getSubject());
    }

    /** Returns whether {@code input} starts a RELP session. A syslog message has '&lt;' where the command would be. */
    static boolean isSessionStart(InputStream input) throws IOException {
        return SyslogFrames.startsWith(input, SESSION_START);
    }

    void receiveMessages() throws InterruptedException {
        try {
            for (Matcher header = readHeader(); header != null; header = readHeader()) {
                boolean isClosing = handleFrame(header.group(1), header.group(2), Integer.parseInt(header.group(3)));
                if (isClosing || !connection.hasInput() || pendingResponses.length() > MAX_PENDING_RESPONSE_BYTES) {
                    sendResponses();
                }
                if (isClosing && !hasWriteFailed) {
                    session.deleteWindow();
                    return;
                }
            }
        } catch (IOException e) {
            // The sender repeats what was not acknowledged, so this is no gap.
            var _ = connection.reportError(e);
        }
        session.markBroken();
    }

    private void sendResponses() {
        spool.flush();
        try {
            connection.writeText(pendingResponses.toString());
        } catch (IOException _) {
            // A stopping gateway has closed its output, and reads on in case the sender stops too before it can repeat.
            hasWriteFailed = true;
        }
        pendingResponses.setLength(0);
    }

    /** Returns whether the frame closes the session. */
    private boolean handleFrame(String number, String command, int length) throws IOException, InterruptedException {
        InputStream data = new BoundedStream(input, length);
        String response;
        if (command.equals("syslog")) {
            SyslogConnection.Message message = connection.readMessage(data);
            readTrailer();
            if (length > 0) {
                session.submitMessage(
                        connection.getKey(), message.data(), message.hash().word0());
            }
            response = SUCCESS;
        } else {
            String offers = new String(data.readNBytes(MAX_PENDING_RESPONSE_BYTES), StandardCharsets.ISO_8859_1);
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
        pendingResponses.append(number + " rsp " + response.length() + " " + response + "\n");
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

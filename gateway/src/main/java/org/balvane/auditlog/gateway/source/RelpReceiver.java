package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;

/**
 * The server side of one RELP session. A frame is {@code NUMBER COMMAND LENGTH[ DATA]} and a newline. A message is acknowledged
 * once it has a receipt.
 *
 * <p>Transaction numbers start again in each session, so they cannot identify a repeated message. A message whose data starts
 * with {@code id=ID} and a space is saved once, without that prefix. {@code process=ID} and a space may precede it; see {@link SyslogSession.State} and journal/source-losses.md.
 * The commands {@code gap} and {@code crash} report that the sender has lost messages since the time in their data. If a space and an id
 * follow the time, a repeated command adds no second gap entry.
 */
final class RelpReceiver {
    private static final int MAX_DIGIT_COUNT = 9;
    private static final int MAX_COMMAND_LENGTH = 32;
    private static final int MAX_HEADER_LENGTH = 2 * MAX_DIGIT_COUNT + MAX_COMMAND_LENGTH + 2;
    private static final Pattern HEADER = Pattern.compile("(\\d{1,9}) ([a-zA-Z]{1,32}) (\\d{1,9})");
    private static final Pattern SESSION_START = Pattern.compile("\\d{1,9} open \\d");
    private static final Pattern PREFIXES = Pattern.compile("(?:process=([!-~]{0,64}+) )?+(?:id=[!-~]{1,128}+ )?+");
    private static final Pattern LOSS_REPORT = Pattern.compile("(\\d{1,18})( [!-~]{1,128})?");
    private static final int MAX_OFFER_BYTES = 8 * 1024;
    private static final String SUCCESS = "200 OK";
    /** Ends a silent session with a process id. A machine that is cut off or loses power sends no FIN or RST. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(1);

    private static final CompletableFuture<List<Position>> NO_POSITIONS = CompletableFuture.completedFuture(List.of());

    private final SyslogConnection connection;
    private final InputStream input;
    private final SourceContext context;
    private boolean hasProcessId;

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
            while (waitForFrame(responder)) {
                Matcher header = readHeader();
                if (handleFrame(responder, header.group(1), header.group(2), Integer.parseInt(header.group(3)))) {
                    waitUntilClosed();
                    return responder.hasAcknowledgedAll();
                }
            }
            return false;
        }
    }

    /** Returns false at the end of the connection, or after {@link #IDLE_TIMEOUT}. */
    private boolean waitForFrame(RelpResponder responder) throws IOException {
        connection.setReadTimeout(hasProcessId ? IDLE_CHECK_INTERVAL : Duration.ZERO);
        while (true) {
            try {
                input.mark(1);
                boolean hasFrame = input.read() >= 0;
                input.reset();
                connection.setReadTimeout(hasProcessId ? IDLE_TIMEOUT : Duration.ZERO);
                return hasFrame;
            } catch (SocketTimeoutException _) {
                if (responder.isIdleFor(IDLE_TIMEOUT)) {
                    return false;
                }
            }
        }
    }

    private void waitUntilClosed() {
        try {
            connection.setReadTimeout(Duration.ZERO);
            input.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // The responder or the sender has closed the connection.
        }
    }

    /** Returns the positions in the spool whose receipts show that the message is saved. */
    private CompletableFuture<List<Position>> receiveMessage(InputStream data, int length)
            throws IOException, InterruptedException {
        byte[] start = new byte[Math.min(length, SyslogFrames.MAX_PREFIX_LENGTH + Limits.MAX_ENTRY_BYTES + 1)];
        var _ = data.readNBytes(start, 0, start.length);
        Matcher prefixes = PREFIXES.matcher(
                new String(start, 0, Math.min(length, SyslogFrames.MAX_PREFIX_LENGTH), StandardCharsets.ISO_8859_1));
        var _ = prefixes.lookingAt();
        String processId = prefixes.group(1);
        int idOffset = processId == null ? 0 : prefixes.end(1) + 1;
        Bytes id = Bytes.wrap(start, idOffset, prefixes.end() - idOffset);
        SyslogConnection.Message message =
                connection.readMessage(Bytes.wrap(start, prefixes.end(), start.length - prefixes.end()), data, id);
        readTrailer();
        boolean isEmpty = message.data().length() == 0;
        if (processId != null && (isEmpty || id.length() > 0)) {
            hasProcessId = true;
            connection.recordMessage(SyslogSession.State.RESUMABLE, processId);
        } else if (!isEmpty) {
            // Without a process id, no later session shows whether the sender has kept its unacknowledged messages.
            connection.recordMessage(SyslogSession.State.UNRELIABLE, "");
        }
        if (isEmpty) {
            return NO_POSITIONS;
        }
        Idempotency identity = id.length() == 0
                ? null
                : Idempotency.computeForRecord(
                        connection.getSubject(),
                        new Encoder().write(id).write(message.hash().get()).toBytes());
        CompletableFuture<List<Position>> positions = new SourceBatch(context, SyslogListener.SOURCE)
                .addRecord(connection.getKey(), message.data())
                .submitOnce(identity);
        return message.lastPart() == null
                ? positions
                : positions.thenCombine(
                        message.lastPart(),
                        (notices, lastPart) -> Stream.concat(notices.stream(), Stream.of(lastPart))
                                .toList());
    }

    /** Returns whether the frame closes the session. */
    private boolean handleFrame(RelpResponder responder, String number, String command, int length)
            throws IOException, InterruptedException {
        InputStream data = new BoundedStream(input, length);
        CompletableFuture<List<Position>> positions = NO_POSITIONS;
        String response;
        if (command.equals("syslog")) {
            positions = receiveMessage(data, length);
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
                case "gap", "crash" -> {
                    Matcher report = LOSS_REPORT.matcher(offers);
                    if (!report.matches()) {
                        yield "500 expected a Unix time in milliseconds, and optionally a space and an id";
                    }
                    positions = command.equals("gap")
                            ? reportSenderLoss(
                                    Cause.RECORD_TORN, report, "has damaged or missing messages in its queue")
                            : reportSenderLoss(Cause.CONNECTION_BROKEN, report, "has restarted after a crash");
                    yield SUCCESS;
                }
                default -> "500 unknown command";
            };
        }
        responder.addResponse(
                number + " rsp " + response.length() + " " + response + "\n", positions, command.equals("close"));
        return command.equals("close");
    }

    /** {@code report} is a match of {@link #LOSS_REPORT}. */
    private CompletableFuture<List<Position>> reportSenderLoss(Cause cause, Matcher report, String detail)
            throws InterruptedException {
        Idempotency identity = report.group(2) == null
                ? null
                : Idempotency.computeForRecord(connection.getSubject(), Bytes.fromUtf8(cause + " " + report.group()));
        List<Position> stored = identity == null ? null : context.spool().findPositions(identity);
        if (stored != null) {
            // A second batch would be dropped too, but logged and counted as a gap.
            return CompletableFuture.completedFuture(stored);
        }
        long fromMillis = Math.min(Long.parseLong(report.group(1)), System.currentTimeMillis());
        return new SourceBatch(context, SyslogListener.SOURCE)
                .addGap(cause, fromMillis, connection.getSubject() + " " + detail)
                .submitOnce(identity);
    }

    /** Reads up to the data, or up to the trailer if there is no data. */
    private Matcher readHeader() throws IOException {
        StringBuilder text = new StringBuilder();
        for (int spaceCount = 0; text.length() <= MAX_HEADER_LENGTH; ) {
            input.mark(1);
            int next = input.read();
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

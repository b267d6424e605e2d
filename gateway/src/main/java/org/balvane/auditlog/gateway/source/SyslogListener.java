package org.balvane.auditlog.gateway.source;

import io.netty.handler.ssl.JdkSslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.ServerTls;
import org.balvane.auditlog.gateway.Supervisor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes syslog over mutual TLS, with one virtual thread per sender. A full spool stops reading, which holds senders back. */
public final class SyslogListener {
    private static final Logger LOG = LoggerFactory.getLogger(SyslogListener.class);
    private static final String SOURCE = "syslog";
    private static final int MAX_CONNECTION_COUNT = 2048;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofSeconds(1);

    private final ServerSocket server = new ServerSocket();
    private final ServerTls tls;
    private final SourceContext context;
    private final Semaphore connectionSlots = new Semaphore(MAX_CONNECTION_COUNT);
    private final Set<SSLSocket> senders = ConcurrentHashMap.newKeySet();

    public SyslogListener(GatewaySettings.Syslog settings, ServerTls tls, SourceContext context, Supervisor supervisor)
            throws IOException {
        this.tls = tls;
        this.context = context;
        try {
            server.bind(new InetSocketAddress(settings.host(), settings.port()), MAX_CONNECTION_COUNT);
        } catch (IOException e) {
            throw new IOException(
                    "cannot listen on " + settings.host() + ":" + settings.port() + " (syslog): " + e.getMessage(), e);
        }
        context.metrics().addSource(SOURCE);
        supervisor.start("syslog-accept", this::acceptSenders);
    }

    /** Asks the senders to close, and reads what they have sent until they do. */
    public void drain() throws IOException, InterruptedException {
        server.close();
        for (SSLSocket sender : senders) {
            try {
                sender.shutdownOutput();
            } catch (IOException e) {
                LOG.debug("The sender has closed already", e);
            }
        }
        if (!connectionSlots.tryAcquire(MAX_CONNECTION_COUNT, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            LOG.info("{} syslog senders are still connected", senders.size());
        }
    }

    private void acceptSenders() throws InterruptedException {
        while (!server.isClosed()) {
            connectionSlots.acquire();
            try {
                Socket socket = server.accept();
                Thread.startVirtualThread(() -> serveSender(socket));
            } catch (IOException e) {
                connectionSlots.release();
                if (!server.isClosed()) {
                    context.reportProblem(SOURCE, "cannot accept a connection: " + e.getMessage());
                    Thread.sleep(ACCEPT_RETRY_DELAY);
                }
            }
        }
    }

    private void serveSender(Socket socket) {
        String address = String.valueOf(socket.getRemoteSocketAddress());
        try (socket;
                SSLSocket sender = startTls(socket)) {
            senders.add(sender);
            try {
                receiveMessages(sender, address);
            } finally {
                senders.remove(sender);
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("Refused the syslog connection from {}: {}", address, e.getMessage());
        } finally {
            connectionSlots.release();
        }
    }

    private SSLSocket startTls(Socket socket) throws IOException {
        socket.setKeepAlive(true);
        socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
        SSLSocket sender = (SSLSocket)
                ((JdkSslContext) tls.getContext()).context().getSocketFactory().createSocket(socket, null, true);
        sender.setNeedClientAuth(true);
        sender.startHandshake();
        socket.setSoTimeout(0);
        return sender;
    }

    private void receiveMessages(SSLSocket sender, String address) throws IOException, InterruptedException {
        Bytes subject = Bytes.fromUtf8(sender.getSession().getPeerPrincipal().getName());
        Bytes key = subject.slice(0, Math.min(subject.length(), Limits.MAX_KEY_BYTES));
        SyslogFrames frames = new SyslogFrames(sender.getInputStream());
        long number = 1;
        try {
            for (InputStream frame = frames.openNext(); frame != null; frame = frames.openNext()) {
                byte[] start = frame.readNBytes(Limits.MAX_ENTRY_BYTES + 1);
                Bytes message = start.length <= Limits.MAX_ENTRY_BYTES
                        ? Bytes.wrap(start)
                        : context.replaceOversize(
                                SOURCE,
                                address + ", message " + number,
                                new SequenceInputStream(new ByteArrayInputStream(start), frame));
                context.spool().put(context.sealing().apply(new Entry(key, message)));
                context.metrics().recordSourceRecords(SOURCE, 1);
                number++;
            }
        } catch (IOException e) {
            context.reportProblem(
                    SOURCE, address + ", message " + number + ": " + e.getMessage() + "; the connection is closed");
        }
    }
}

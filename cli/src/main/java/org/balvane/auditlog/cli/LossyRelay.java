package org.balvane.auditlog.cli;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Stands in front of a node's port until the process exits, and gives its datagrams the MTU, loss and delay of a wide-area
 * link. Connections pass unchanged. Unlike the test kit's network, it needs no privileges.
 */
final class LossyRelay {
    private static final int MAX_DATAGRAM_LENGTH = 1472;
    private static final double LOSS_RATE = 0.02;
    private static final int DELAY_MILLIS = 20;
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;
    private static final ScheduledExecutorService SENDER = Executors.newSingleThreadScheduledExecutor();

    private interface Task {
        void run() throws IOException;
    }

    private LossyRelay() {}

    static void start(InetSocketAddress address, InetSocketAddress target) throws IOException {
        DatagramSocket datagrams = new DatagramSocket(address);
        datagrams.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
        startThread(() -> relayDatagrams(datagrams, target));
        ServerSocket server = new ServerSocket(address.getPort(), 0, address.getAddress());
        startThread(() -> {
            while (true) {
                Socket client = server.accept();
                startThread(() -> relayConnection(client, target));
            }
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A datagram that cannot be sent is one more loss.
    private static void relayDatagrams(DatagramSocket socket, InetSocketAddress target) throws IOException {
        while (true) {
            DatagramPacket packet = new DatagramPacket(new byte[MAX_DATAGRAM_LENGTH + 1], MAX_DATAGRAM_LENGTH + 1);
            socket.receive(packet);
            if (packet.getLength() <= MAX_DATAGRAM_LENGTH
                    && ThreadLocalRandom.current().nextDouble() >= LOSS_RATE) {
                packet.setSocketAddress(target);
                SENDER.schedule(
                        () -> {
                            socket.send(packet);
                            return null;
                        },
                        DELAY_MILLIS,
                        TimeUnit.MILLISECONDS);
            }
        }
    }

    private static void relayConnection(Socket client, InetSocketAddress target) throws IOException {
        try (client) {
            Socket node = new Socket(target.getAddress(), target.getPort());
            startThread(() -> copyStream(node, client));
            copyStream(client, node);
        }
    }

    private static void copyStream(Socket source, Socket target) throws IOException {
        try (target) {
            target.setTcpNoDelay(true);
            source.getInputStream().transferTo(target.getOutputStream());
        }
    }

    private static void startThread(Task task) {
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (IOException _) {
                // A node has closed its connection, or does not listen yet. Its peer dials again.
            }
        });
    }
}

package org.balvane.auditlog.transport.mesh;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.balvane.auditlog.transport.Sockets;

/** Relays TCP connections, and can stall the existing ones as TCP's retransmission backoff does after a partition. */
final class TcpProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final List<Socket> accepted = new CopyOnWriteArrayList<>();
    private final Set<Socket> stalledSources = ConcurrentHashMap.newKeySet();
    private final CountDownLatch closure = new CountDownLatch(1);

    TcpProxy(String address, String targetAddress) throws IOException {
        listener.bind(Sockets.resolveAddress(address));
        InetSocketAddress target = Sockets.resolveAddress(targetAddress);
        startThread(() -> {
            while (true) {
                Socket source = listener.accept();
                Socket destination = new Socket(target.getAddress(), target.getPort());
                accepted.add(source);
                sockets.addAll(List.of(source, destination));
                startThread(() -> relayBytes(source, destination));
                startThread(() -> relayBytes(destination, source));
            }
        });
    }

    /** Stops one direction of every existing connection for good. */
    void stallConnections(boolean isFromDialer) {
        sockets.stream()
                .filter(socket -> accepted.contains(socket) == isFromDialer)
                .forEach(stalledSources::add);
    }

    /** Closes the existing connections, and keeps accepting new ones. */
    void closeConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        closure.countDown();
        listener.close();
        closeConnections();
    }

    private Void relayBytes(Socket source, Socket destination) throws Exception {
        byte[] buffer = new byte[65536];
        while (true) {
            int length = source.getInputStream().read(buffer);
            if (stalledSources.contains(source)) {
                closure.await();
            }
            if (length < 0) {
                destination.shutdownOutput();
                return null;
            }
            destination.getOutputStream().write(buffer, 0, length);
        }
    }

    /** The task ends with an exception when its socket closes. */
    static void startThread(Callable<Void> task) {
        Thread.startVirtualThread(new FutureTask<>(task));
    }
}

package org.balvane.auditlog.transport.mesh;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.transport.Sockets;

/** Relays datagrams to one address through a filter that may drop, alter or repeat each of them. */
final class UdpProxy implements AutoCloseable {
    volatile Function<Bytes, List<Bytes>> filter = List::of;

    private final DatagramSocket socket;

    UdpProxy(String address, String targetAddress) throws IOException {
        socket = new DatagramSocket(Sockets.resolveAddress(address));
        socket.setReceiveBufferSize(4 << 20);
        InetSocketAddress target = Sockets.resolveAddress(targetAddress);
        TcpProxy.startThread(() -> {
            byte[] buffer = new byte[65536];
            while (true) {
                DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
                socket.receive(packet);
                for (Bytes datagram :
                        filter.apply(Bytes.wrap(buffer, 0, packet.getLength()).copy())) {
                    socket.send(new DatagramPacket(datagram.array(), datagram.offset(), datagram.length(), target));
                }
            }
        });
    }

    int getReceiveBufferBytes() throws IOException {
        return socket.getReceiveBufferSize();
    }

    @Override
    public void close() {
        socket.close();
    }
}

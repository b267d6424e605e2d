package org.balvane.auditlog.node.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MonitoringServerTest {
    private static final MonitoringServer.Source SOURCE = new MonitoringServer.Source() {
        @Override
        public Health readHealth() {
            return new Health(1, 0, 0, 0, false, "starting");
        }

        @Override
        public MetricSnapshots readMetrics() {
            return MetricSnapshots.of();
        }
    };

    private final List<Socket> sockets = new ArrayList<>();

    @Test
    void answersWhileUnfinishedHeadersFillItsConnections() throws IOException {
        InetSocketAddress address;
        try (ServerSocket probe = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            address = (InetSocketAddress) probe.getLocalSocketAddress();
        }
        try (MonitoringServer _ = new MonitoringServer(address, SOURCE)) {
            for (int i = 0; i < 100; i++) {
                sendRequest(address, "GET /health HTTP/1.1\r\nX-Padding: ");
            }

            assertThat(fetchResponse(address, "GET /health?a=b"))
                    .startsWith("HTTP/1.1 200")
                    .contains("starting");
            assertThat(fetchResponse(address, "GET /ready")).startsWith("HTTP/1.1 503");
            assertThat(fetchResponse(address, "GET /metrics")).startsWith("HTTP/1.1 200");
            assertThat(fetchResponse(address, "DELETE /health")).startsWith("HTTP/1.1 405");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private String fetchResponse(InetSocketAddress address, String methodAndPath) throws IOException {
        Socket socket = sendRequest(address, methodAndPath + " HTTP/1.0\r\n\r\n");
        socket.shutdownOutput();
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private Socket sendRequest(InetSocketAddress address, String request) throws IOException {
        Socket socket = new Socket(address.getAddress(), address.getPort());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }
}

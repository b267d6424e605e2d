package org.balvane.auditlog.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.transport.TestNetwork;
import org.junit.jupiter.api.Test;

/** The names are those of src/test/hosts. */
class HostNameTest {
    private static final MeshSettings DEFAULTS = new MeshSettings(null, true);

    private final List<Integer> ports = TestNetwork.findFreeAddresses(4).stream()
            .map(address -> Integer.parseInt(address.substring(address.indexOf(':') + 1)))
            .toList();

    @Test
    void reachesAPeerAtItsLastAddressOverTcpAndUdp() throws Exception {
        try (TestNetwork network = createNetwork("127.0.0.1", "several.test", "127.0.0.1", "127.0.0.1")) {
            // Nobody can dial member 0, and the second address of member 1 belongs to another node.
            new TestNode(network, 2, 0, new MeshSettings("127.0.0.3:" + ports.get(1), false));
            new TestNode(network, 1, 0, new MeshSettings("127.0.0.4:" + ports.get(1), true));
            String hiddenAddress = "127.0.0.5:" + ports.getFirst();
            try (UdpProxy _ = new UdpProxy("127.0.0.1:" + ports.getFirst(), hiddenAddress)) {
                TestNode dialer = new TestNode(network, 0, 0, new MeshSettings(hiddenAddress, true));

                dialer.waitForPeers(1);
                TestNetwork.waitUntil(
                        "the datagram path is open",
                        () -> !network.callOnLoop(dialer.mesh::getDatagramPeers).isEmpty());
            }
        }
    }

    @Test
    void listensOnEveryInterfaceIfOnlyItsOwnNameIsLoopback() throws Exception {
        try (TestNetwork network = createNetwork("debian.test", "remote.test", "remote.test", "remote.test")) {
            new TestNode(network, 0, 0, DEFAULTS);

            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), ports.getFirst())) {
                assertThat(socket.isConnected()).isTrue();
            }
        }
    }

    @Test
    void staysOnLoopbackIfTheWholeShardIsThere() throws Exception {
        try (TestNetwork network = createNetwork("debian.test", "debian.test", "localhost", "127.0.0.1")) {
            new TestNode(network, 0, 0, DEFAULTS);

            assertThatThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), ports.getFirst()).close())
                    .isInstanceOf(ConnectException.class);
        }
    }

    private TestNetwork createNetwork(String... hosts) {
        return new TestNetwork(
                hosts.length,
                1,
                IntStream.range(0, hosts.length)
                        .mapToObj(member -> hosts[member] + ":" + ports.get(member))
                        .toList());
    }
}

package org.balvane.auditlog.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.TestNetwork;
import org.junit.jupiter.api.Test;

/** The names are those of src/test/resources/hosts. */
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
    void sendsDatagramsToTheNewAddressOnceTheNameFollowsAMovedPeer() throws Exception {
        mapName("moving.test", "127.0.0.6");
        try (TestNetwork network = createNetwork("moving.test", "127.0.0.1", "127.0.0.1", "127.0.0.1")) {
            TestNode observer = new TestNode(network, 1, 0, DEFAULTS);
            new TestNode(network, 0, 0, new MeshSettings("127.0.0.7:" + ports.getFirst(), true));
            TestNetwork.waitUntil(
                    "the observer probes the old address", () -> observer.getCount(Counter.DATAGRAM_SENT_BYTES) > 0);

            mapName("moving.test", "127.0.0.7");

            TestNetwork.waitUntil(
                    "the datagram path is open",
                    () -> !network.callOnLoop(observer.mesh::getDatagramPeers).isEmpty());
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

    private static void mapName(String name, String ipAddress) throws IOException {
        Path hostsFile = Path.of(System.getProperty("jdk.net.hosts.file"));
        List<String> lines = new ArrayList<>(Files.readAllLines(hostsFile));
        lines.removeIf(line -> line.endsWith(" " + name));
        lines.add(ipAddress + " " + name);
        Files.move(
                Files.write(hostsFile.resolveSibling("hosts.new"), lines), hostsFile, StandardCopyOption.ATOMIC_MOVE);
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

package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The parts of RELP messages over the entry limit whose id is repeated. Each test has its own member. */
final class OversizeMessageIT {
    private static final String SENDER = "CN=client-0,O=gateway";

    @TempDir
    static Path root;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void savesThePartsOnceThroughARestart() throws Exception {
        String prefix = "<13>resent";
        String message = prefix + "z".repeat(300_000);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0)) {
            sendWithSameId(gateway.start(), message);
            gateway.terminate();
            sendWithSameId(gateway.start(), message);

            assertThat(gateway.readOwnEntries(SENDER)).hasSize(1);
            assertThat(gateway.readAllEntries().stream()
                            .filter(entry -> entry.get("member").asInt() == 0
                                    && GatewayProcess.decodeField(entry, "entry")
                                            .startsWith(prefix))
                            .count())
                    .as("the copies of the first part")
                    .isOne();
        }
    }

    @Test
    void separatesMessagesWithTheSameIdAndFirstPart() throws Exception {
        String prefix = "<13>" + "w".repeat(300_000);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 1).start()) {
            sendWithSameId(gateway, prefix + "a", prefix + "b");

            List<String> notices = gateway.readOwnEntries(SENDER);
            assertThat(notices).hasSize(2);
            assertThat(gateway.readOversizeRecord(notices.getFirst())).isEqualTo(prefix + "a");
            assertThat(gateway.readOversizeRecord(notices.getLast())).isEqualTo(prefix + "b");
            assertDescribes(notices.getLast(), prefix + "b", true);
        }
    }

    @Test
    void savesAMessageThatExceedsTheBuffer() throws Exception {
        String message = "<13>" + "0123456789".repeat(900_000);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2, "spool_bytes = 8388608").start()) {
            sendWithSameId(gateway, message);

            String notice = gateway.readOwnEntries(SENDER).getFirst();
            assertThat(gateway.readOversizeRecord(notice)).isEqualTo(message);
            assertDescribes(notice, message, false);
            assertThat(gateway.getFile("gateway-data/rejected")).isEmptyDirectory();
        }
    }

    private static void assertDescribes(String notice, String message, boolean isKept) {
        JsonNode fields = GatewayProcess.JSON.readTree(notice);
        assertThat(Stream.of("version", "auditlog_notice", "length", "sha256", "kept")
                        .map(name -> fields.get(name).asString()))
                .containsExactly(
                        "1",
                        "record_too_large",
                        String.valueOf(message.length()),
                        Hash.compute(Bytes.fromUtf8(message)).toString(),
                        String.valueOf(isKept));
        assertThat(fields.get("location").asString()).contains(", message ");
    }

    private static void sendWithSameId(GatewayProcess gateway, String... messages) throws IOException {
        try (SSLSocket socket = GatewaySourcesIT.openRelp(gateway, gateway.getFile("sender.pem"))) {
            for (String message : messages) {
                GatewaySourcesIT.sendRelp(socket, "syslog", "process=A id=1 " + message);
            }
            GatewaySourcesIT.sendRelp(socket, "close", "");
        }
    }
}

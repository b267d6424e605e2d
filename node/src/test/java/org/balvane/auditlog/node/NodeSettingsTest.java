package org.balvane.auditlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.balvane.auditlog.format.FormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeSettingsTest {
    private static final String REQUIRED_SETTINGS = """
            version = 1
            member = 0
            shard = 0
            genesis_file = 'genesis.json'
            signing_key_directory = 'keys'
            tls_file = 'node.pem'
            http_port = 7001
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "listen_host = '127.0.0.1:7000'",
                "http_host = 'http://localhost'",
                "fragment_store = 's3://bucket'",
                "fragment_store = 'https://example.org/bucket'",
                "data_directory = \"a\\u0000\""
            })
    void malformedSettingIsNamed(String line) {
        assertThatThrownBy(() -> parseSettings(line))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining(line.substring(0, line.indexOf(' ')));
    }

    @Test
    void aFragmentStoreLiesOutsideTheDataDirectory() throws Exception {
        Path file = Path.of("/etc/member/node.toml");

        assertThat(parseSettings("").resolveStores(file).fragmentLocation()).isNull();
        assertThat(parseSettings("fragment_store = '../cold'")
                        .resolveStores(file)
                        .fragmentLocation())
                .isEqualTo("/etc/cold");
        assertThatThrownBy(() -> parseSettings("fragment_store = 'data/cold'").resolveStores(file))
                .hasMessageContaining("outside the data directory");
    }

    @Test
    void removedSettingIsIgnored() {
        assertThat(parseSettings("tuning.prefer_central_leader = true")).isEqualTo(parseSettings(""));
        assertThat(parseSettings("tuning.send_whole_blocks = false")).isEqualTo(parseSettings(""));
    }

    @Test
    void httpPortMustDifferFromTheNodesOnTheSameHost() throws Exception {
        parseSettings("").checkListeners("127.0.0.1:7000");
        parseSettings("").checkListeners("127.0.0.2:7001");

        assertThatThrownBy(() -> parseSettings("").checkListeners("127.0.0.1:7001"))
                .isInstanceOf(FormatException.class);
        assertThatThrownBy(() -> parseSettings("listen_host = '::'").checkListeners("127.0.0.2:7001"))
                .isInstanceOf(FormatException.class);
    }

    @Test
    void addressOfAnotherMachineNeedsAListenHost() throws Exception {
        String documentationAddress = "192.0.2.1:7000";
        parseSettings("listen_host = '0.0.0.0'").checkListeners(documentationAddress);

        assertThatThrownBy(() -> parseSettings("").checkListeners(documentationAddress))
                .hasMessageContaining("behind NAT, set listen_host");
    }

    private static NodeSettings parseSettings(String line) {
        return NodeSettings.parse("node.toml", (REQUIRED_SETTINGS + line).getBytes(StandardCharsets.UTF_8));
    }
}

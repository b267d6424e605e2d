package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.junit.jupiter.api.Test;

final class ClientConfigTest extends ClientTestBase {
    private void assertRejected(String expectedMessage) {
        assertThatThrownBy(() -> ClientConfig.read(shard.getConfigFile()))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining(expectedMessage);
    }

    private Path resolve(String name) {
        return shard.getConfigFile().resolveSibling(name);
    }

    @Test
    void producerKeyIsPrivate() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(resolve("client.key"))))
                .isEqualTo("rw-------");
    }

    @Test
    void otherProducerKeyIsRejected() throws IOException {
        Files.writeString(resolve("client.key"), Ed25519.generate().exportPrivateKey());
        assertRejected("the certificate is for another key");
    }

    @Test
    void certificateWithoutTheAdminKeyIsRejected() throws IOException {
        ClientConfig.create(
                shard.getConfigFile(),
                resolve("genesis.json"),
                shard.chain.getGenesisHash(),
                new ClientId(0, 0),
                Ed25519.generate(),
                resolve("client.pem"));
        assertRejected("admin key");
    }

    @Test
    void tlsCertificateOfAnotherClusterIsRejected() throws IOException {
        CertificateAuthority.create("member-0").issueClient(0).write(resolve("client.pem"));
        assertRejected("the cluster does not accept this certificate");
    }

    @Test
    void auditorReadsButCannotAppend() throws Exception {
        shard.network.auditorAuthority.issueAuditor().write(resolve("client.pem"));
        ClientConfig.createReadOnly(shard.getConfigFile(), resolve("genesis.json"), resolve("client.pem"));
        AuditLogClient auditor = shard.openClient(ClientOptions.DEFAULT);
        assertThat(auditor.fetchCheckpoint(0).checkpoint().treeSize()).isZero();
        assertThatThrownBy(() -> auditor.append(createEntry("a"))).hasMessageContaining("producer_key is not set");
    }
}

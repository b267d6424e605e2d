package org.balvane.auditlog.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.tls.Subject.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrustStoreTest {
    private static final Duration VALIDITY = Duration.ofDays(1);

    private final TestNetwork network = new TestNetwork(4, 2);
    private final TrustStore trustStore = new TrustStore(network.chain.getNewest());

    @TempDir
    Path directory;

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void rejectsIdentityCertifiedByAnotherOwnerOrByALeaf() throws Exception {
        Subject victim = new Subject("member-0", Role.NODE, 0);
        for (Credentials issuer : List.of(
                readAuthority(network.authorities.get(1)),
                readAuthority(network.auditorAuthority),
                network.authorities.get(0).issueClient(0))) {
            X509Certificate forged =
                    CertificateAuthority.issue(victim, VALIDITY, issuer).certificate();
            assertThatThrownBy(() -> trustStore.authenticate(forged))
                    .hasMessageContaining("is not signed by its owner's authority");
        }
    }

    @Test
    void rejectsRolesThatTheOwnerDoesNotHave() throws Exception {
        for (Credentials credentials : List.of(
                network.auditorAuthority.issueNode(0),
                network.auditorAuthority.issueClient(0),
                network.authorities.get(0).issueAuditor(),
                network.authorities.get(0).issueNode(2),
                readAuthority(network.authorities.get(0)))) {
            assertThatThrownBy(() -> trustStore.authenticate(credentials.certificate()))
                    .isInstanceOf(CertificateException.class);
        }
    }

    @Test
    void storesAuthorityAndCredentialsInPrivateFiles() throws Exception {
        Path file = directory.resolve("new/tls.pem");
        network.authorities.get(3).write(file);
        CertificateAuthority.read(file).issueNode(1).write(file);
        assertThat(trustStore.authenticate(Credentials.read(file).certificate()))
                .isEqualTo(new Identity.Node(3, 1));
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> CertificateAuthority.read(file)).hasMessageContaining("expected an authority");
    }

    @Test
    void rejectsMalformedAndMismatchedFiles() throws Exception {
        Path file = directory.resolve("tls.pem");
        Files.writeString(file, "text");
        assertThatThrownBy(() -> Credentials.read(file))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("CERTIFICATE is missing");
        CertificateAuthority authority = network.authorities.get(0);
        new Credentials(
                        authority.issueNode(0).certificate(),
                        authority.issueNode(0).privateKey())
                .write(file);
        assertThatThrownBy(() -> Credentials.read(file)).hasMessageContaining("does not match the certificate");
        assertThatThrownBy(() -> CertificateAuthority.create("a,O=b")).isInstanceOf(FormatException.class);
    }

    private Credentials readAuthority(CertificateAuthority authority) throws IOException {
        Path file = directory.resolve("authority.pem");
        authority.write(file);
        return Credentials.read(file);
    }
}

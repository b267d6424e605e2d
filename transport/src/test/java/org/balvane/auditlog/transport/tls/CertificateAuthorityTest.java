package org.balvane.auditlog.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExternalPrograms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
    @TempDir
    Path directory;

    @Test
    void issuesCertificatesThatPassStrictVerification() throws Exception {
        ExternalPrograms.requireProgram("openssl", "openssl");
        CertificateAuthority authority = CertificateAuthority.create("gateway");
        Files.writeString(directory.resolve("authority.crt"), authority.formatCertificate());
        authority.renew(authority.issueServer(List.of("localhost"))).write(directory.resolve("server.pem"));
        authority.issueClient(0).write(directory.resolve("client.pem"));

        Process openssl = new ProcessBuilder(
                        "openssl", "verify", "-x509_strict", "-CAfile", "authority.crt", "server.pem", "client.pem")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();

        assertThat(Bytes.wrap(openssl.getInputStream().readAllBytes()).toUtf8())
                .isEqualTo("server.pem: OK\nclient.pem: OK\n");
    }
}

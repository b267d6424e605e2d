package org.balvane.auditlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.tls.Credentials;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerTlsTest {
    private static final GatewaySettings.Tls SETTINGS = new GatewaySettings.Tls("tls.crt", "tls.key", "tls.crt", "");
    private static final String MISMATCH = "the private key does not match the certificate";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"EC, EC", "RSA, RSA", "EC, RSA", "RSA, EC"})
    void rejectsTheKeyOfAnotherCertificate(String certificateAlgorithm, String keyAlgorithm) throws Exception {
        writeCertificate(createCredentials(certificateAlgorithm, 1));
        writeKey(createCredentials(keyAlgorithm, 1));

        for (boolean isSyslog : new boolean[] {false, true}) {
            assertThatThrownBy(() -> loadTls(isSyslog))
                    .isInstanceOf(FormatException.class)
                    .hasMessageContainingAll("tls.crt", "tls.key", MISMATCH);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesThePreviousPairUntilBothFilesAreReplaced(boolean isSyslog) throws Exception {
        Credentials previous = createCredentials("EC", 1);
        Credentials renewed = createCredentials("RSA", 2);
        writeCertificate(previous);
        writeKey(previous);
        ServerTls tls = loadTls(isSyslog);

        writeCertificate(renewed);
        assertThatThrownBy(tls::reload).hasMessageContaining(MISMATCH);
        assertThat(fetchCertificate(tls)).isEqualTo(previous.certificate());
        assertThat(tls.getExpiry()).isEqualTo(previous.getExpiry());

        writeKey(renewed);
        tls.reload();
        assertThat(fetchCertificate(tls)).isEqualTo(renewed.certificate());
        assertThat(tls.getExpiry()).isEqualTo(renewed.getExpiry());
    }

    @Test
    void readsAPkcs1KeyAndAByteOrderMark() throws Exception {
        Credentials credentials = createCredentials("RSA", 1);
        writeCertificate(credentials);
        writePem("tls.key", credentials.privateKey());
        Path file = directory.resolve("tls.key");
        Files.writeString(file, "\uFEFF" + Files.readString(file));

        assertThat(file).content().contains("BEGIN RSA PRIVATE KEY");
        assertThat(fetchCertificate(loadTls(false))).isEqualTo(credentials.certificate());
    }

    @ParameterizedTest
    @CsvSource({
        "tls.crt, '', tls.crt holds no PEM certificate",
        "tls.key, '', tls.key holds no unencrypted PEM private key",
        "tls.crt, -----BEGIN CERTIFICATE-----, tls.crt is not valid PEM"
    })
    void namesTheInvalidFile(String fileName, String content, String expectedMessage) throws Exception {
        Credentials credentials = createCredentials("EC", 1);
        writeCertificate(credentials);
        writeKey(credentials);
        Files.writeString(directory.resolve(fileName), content);

        assertThatThrownBy(() -> loadTls(false))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining(expectedMessage);
    }

    private ServerTls loadTls(boolean isSyslog) throws IOException {
        Path settingsFile = directory.resolve("gateway.toml");
        return isSyslog
                ? ServerTls.createForSyslog(settingsFile, SETTINGS)
                : ServerTls.createForHttp(settingsFile, SETTINGS);
    }

    /** Runs a handshake in memory, which succeeds only if the server's key matches its certificate. */
    private static Certificate fetchCertificate(ServerTls tls) throws IOException {
        SslHandler handler = SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel client = new EmbeddedChannel(handler);
        EmbeddedChannel server = new EmbeddedChannel(tls.getContext().newHandler(ByteBufAllocator.DEFAULT));
        while (!client.outboundMessages().isEmpty()) {
            server.writeInbound(client.<Object>readOutbound());
            while (!server.outboundMessages().isEmpty()) {
                client.writeInbound(server.<Object>readOutbound());
            }
        }
        assertThat(handler.handshakeFuture().isSuccess()).isTrue();
        return handler.engine().getSession().getPeerCertificates()[0];
    }

    private static Credentials createCredentials(String algorithm, int validDays) throws Exception {
        KeyPair pair = KeyPairGenerator.getInstance(algorithm).generateKeyPair();
        X500Principal subject = new X500Principal("CN=gateway");
        Instant now = Instant.now();
        JcaX509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                subject,
                BigInteger.ONE,
                Date.from(now),
                Date.from(now.plus(Duration.ofDays(validDays))),
                subject,
                pair.getPublic());
        JcaContentSignerBuilder signer =
                new JcaContentSignerBuilder(algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
        return new Credentials(
                new JcaX509CertificateConverter().getCertificate(builder.build(signer.build(pair.getPrivate()))),
                pair.getPrivate());
    }

    private void writeCertificate(Credentials credentials) throws IOException {
        writePem("tls.crt", credentials.certificate());
    }

    private void writeKey(Credentials credentials) throws IOException {
        writePem("tls.key", new JcaPKCS8Generator(credentials.privateKey(), null));
    }

    private void writePem(String fileName, Object content) throws IOException {
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve(fileName)))) {
            writer.writeObject(content);
        }
    }
}

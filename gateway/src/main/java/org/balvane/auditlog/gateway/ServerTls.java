package org.balvane.auditlog.gateway;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS context of one listener. A replaced certificate, key or authority file applies to the next connection. */
public final class ServerTls {
    private static final Logger LOG = LoggerFactory.getLogger(ServerTls.class);

    private final Path certificateFile;
    private final Path keyFile;
    private final @Nullable Path authorityFile;
    private volatile SslContext context;
    private List<Bytes> loadedContents;

    private ServerTls(Path settingsFile, GatewaySettings.Tls settings, @Nullable Path authorityFile)
            throws IOException {
        this.certificateFile = settingsFile.resolveSibling(settings.certificateFile());
        this.keyFile = settingsFile.resolveSibling(settings.keyFile());
        this.authorityFile = authorityFile;
        this.loadedContents = readContents();
        this.context = buildContext(loadedContents);
    }

    static ServerTls createForHttp(Path settingsFile, GatewaySettings.Tls settings) throws IOException {
        return new ServerTls(settingsFile, settings, null);
    }

    /** Returns a context for blocking sockets, which requires a certificate of each sender. */
    static ServerTls createForSyslog(Path settingsFile, GatewaySettings.Tls settings) throws IOException {
        return new ServerTls(settingsFile, settings, settingsFile.resolveSibling(settings.senderAuthorityFile()));
    }

    public SslContext getContext() {
        return context;
    }

    /** Returns when the certificate in {@code file} expires. */
    public static Instant readExpiry(Path file) throws IOException {
        return parseCertificate(Bytes.wrap(Files.readAllBytes(file)), file)
                .getNotAfter()
                .toInstant();
    }

    void reload() throws IOException {
        List<Bytes> contents = readContents();
        // A file that is replaced between the reads of certificate and key would pair the old one with the new one.
        if (!contents.equals(loadedContents) && contents.equals(readContents())) {
            context = buildContext(contents);
            loadedContents = contents;
            LOG.info("Loaded the TLS certificate {}", certificateFile);
        }
    }

    private List<Bytes> readContents() throws IOException {
        return List.of(
                Bytes.wrap(Files.readAllBytes(certificateFile)),
                Bytes.wrap(Files.readAllBytes(keyFile)),
                authorityFile == null ? Bytes.EMPTY : Bytes.wrap(Files.readAllBytes(authorityFile)));
    }

    private SslContext buildContext(List<Bytes> contents) {
        try {
            SslContextBuilder builder =
                    SslContextBuilder.forServer(openStream(contents.get(0)), openStream(contents.get(1)));
            // BoringSSL rejects a key that does not match the certificate, as when only one of them is replaced yet.
            SslContext boringContext = builder.sslProvider(SslProvider.OPENSSL).build();
            return authorityFile == null
                    ? boringContext
                    : builder.sslProvider(SslProvider.JDK)
                            .trustManager(openStream(contents.get(2)))
                            .build();
        } catch (IllegalArgumentException | SSLException e) {
            throw new FormatException(
                    "cannot load the TLS files " + certificateFile + ", " + keyFile
                            + (authorityFile == null ? "" : ", " + authorityFile) + ": " + e.getMessage(),
                    e);
        }
    }

    private static X509Certificate parseCertificate(Bytes pem, Path file) {
        String text = pem.toUtf8();
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(openStream(
                            Bytes.fromUtf8(text.substring(Math.max(0, text.indexOf("-----BEGIN CERTIFICATE"))))));
        } catch (CertificateException e) {
            throw new FormatException(file + " holds no certificate: " + e.getMessage(), e);
        }
    }

    private static InputStream openStream(Bytes content) {
        return new ByteArrayInputStream(content.array(), content.offset(), content.length());
    }
}

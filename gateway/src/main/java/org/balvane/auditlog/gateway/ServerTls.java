package org.balvane.auditlog.gateway;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertPath;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.transport.tls.Credentials;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS context of one listener. A replaced certificate, key or authority file applies to the next connection. */
public final class ServerTls {
    private static final Logger LOG = LoggerFactory.getLogger(ServerTls.class);

    private record Contents(Bytes certificates, Bytes key, Bytes authorities) {}

    private record Loaded(
            Contents contents,
            SslContext context,
            Instant notBefore,
            Instant expiry,
            List<X509Certificate> authorities) {}

    private final Path certificateFile;
    private final Path keyFile;
    private final @Nullable Path authorityFile;
    private final @Nullable Path revokedSenderFile;
    private volatile Loaded loaded;
    private volatile Set<PublicKey> revokedKeys = Set.of();

    private ServerTls(Path settingsFile, GatewaySettings.Tls settings, @Nullable Path authorityFile)
            throws IOException {
        this.certificateFile = settingsFile.resolveSibling(settings.certificateFile());
        this.keyFile = settingsFile.resolveSibling(settings.keyFile());
        this.authorityFile = authorityFile;
        this.revokedSenderFile =
                authorityFile == null || settings.revokedSenderFile().isEmpty()
                        ? null
                        : settingsFile.resolveSibling(settings.revokedSenderFile());
        this.loaded = loadContents(readContents());
        reloadRevocations();
    }

    static ServerTls createForHttp(Path settingsFile, GatewaySettings.Tls settings) throws IOException {
        return new ServerTls(settingsFile, settings, null);
    }

    /** Returns a context for blocking sockets, which requires a certificate of each sender. */
    static ServerTls createForSyslog(Path settingsFile, GatewaySettings.Tls settings) throws IOException {
        return new ServerTls(settingsFile, settings, settingsFile.resolveSibling(settings.senderAuthorityFile()));
    }

    public SslContext getContext() {
        return loaded.context();
    }

    /** Returns when the certificate in use expires. */
    public Instant getExpiry() {
        return loaded.expiry();
    }

    /** Returns whether {@code time} is in the validity period of the certificate in use. */
    public boolean isValidAt(Instant time) {
        Loaded current = loaded;
        return !time.isBefore(current.notBefore()) && time.isBefore(current.expiry());
    }

    /** Returns the subject of {@code path} if its signatures lead to a sender authority, whatever its dates; else null. */
    public @Nullable String findCertifiedSubject(CertPath path) {
        List<X509Certificate> issuers = loaded.authorities();
        String subject = null;
        for (Certificate certificate : path.getCertificates().reversed()) {
            if (issuers.stream().noneMatch(issuer -> isSignedBy(certificate, issuer))) {
                return null;
            }
            issuers = List.of((X509Certificate) certificate);
            subject = issuers.getFirst().getSubjectX500Principal().getName();
        }
        return subject;
    }

    /** Returns whether a key in a sender's {@code chain} is revoked. Keys are compared, since a renewal can keep its key. */
    public boolean isRevoked(Certificate[] chain) {
        return Arrays.stream(chain).map(Certificate::getPublicKey).anyMatch(revokedKeys::contains);
    }

    /** Loads changed files. If they are invalid, as when only the key is replaced yet, it throws and keeps the context. */
    void reload() throws IOException {
        Contents contents = readContents();
        if (!contents.equals(loaded.contents())) {
            loaded = loadContents(contents);
            LOG.info("Loaded the TLS certificate {}", certificateFile);
        }
    }

    /** Is independent of {@link #reload}, so that an unfinished renewal delays no revocation. */
    void reloadRevocations() throws IOException {
        if (revokedSenderFile == null) {
            return;
        }
        Bytes pem = TextFiles.read(revokedSenderFile);
        try {
            revokedKeys = pem.toUtf8().lines().allMatch(line -> line.isBlank() || line.startsWith("#"))
                    ? Set.of()
                    : parseCertificates(pem, revokedSenderFile).stream()
                            .map(Certificate::getPublicKey)
                            .collect(Collectors.toSet());
        } catch (CertificateException e) {
            throw new FormatException(revokedSenderFile + " holds an invalid certificate: " + e.getMessage(), e);
        }
    }

    private Contents readContents() throws IOException {
        return new Contents(
                TextFiles.read(certificateFile),
                TextFiles.read(keyFile),
                authorityFile == null ? Bytes.EMPTY : TextFiles.read(authorityFile));
    }

    private Loaded loadContents(Contents contents) {
        try {
            List<X509Certificate> chain = parseCertificates(contents.certificates(), certificateFile);
            PrivateKey key = parsePrivateKey(contents.key(), keyFile);
            // Neither TLS provider compares them before a handshake.
            new Credentials(chain.getFirst(), key).checkKeyPair();
            SslContextBuilder builder = SslContextBuilder.forServer(key, chain).sslProvider(SslProvider.OPENSSL);
            List<X509Certificate> authorities = List.of();
            if (authorityFile != null) {
                authorities = parseCertificates(contents.authorities(), authorityFile);
                builder.sslProvider(SslProvider.JDK).trustManager(authorities);
            }
            return new Loaded(
                    contents,
                    builder.build(),
                    chain.getFirst().getNotBefore().toInstant(),
                    chain.getFirst().getNotAfter().toInstant(),
                    authorities);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new FormatException(
                    "cannot load the TLS certificate " + certificateFile + " with the key " + keyFile + ": "
                            + e.getMessage(),
                    e);
        }
    }

    private static boolean isSignedBy(Certificate certificate, X509Certificate issuer) {
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static List<X509Certificate> parseCertificates(Bytes pem, Path file) throws CertificateException {
        List<X509Certificate> certificates = new ArrayList<>();
        for (Object block : parseBlocks(pem, file)) {
            if (block instanceof X509CertificateHolder holder) {
                certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
            }
        }
        if (certificates.isEmpty()) {
            throw new FormatException(file + " holds no PEM certificate");
        }
        return certificates;
    }

    private static PrivateKey parsePrivateKey(Bytes pem, Path file) throws IOException {
        for (Object block : parseBlocks(pem, file)) {
            if ((block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block) instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter().getPrivateKey(key);
            }
        }
        throw new FormatException(file + " holds no unencrypted PEM private key");
    }

    private static List<Object> parseBlocks(Bytes pem, Path file) {
        List<Object> blocks = new ArrayList<>();
        try (PEMParser parser = new PEMParser(new StringReader(pem.toUtf8()))) {
            for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
                blocks.add(block);
            }
        } catch (IOException | RuntimeException e) {
            throw new FormatException(file + " is not valid PEM: " + e.getMessage(), e);
        }
        return blocks;
    }
}

package org.balvane.auditlog.transport.tls;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.TextFiles;

/** An X.509 certificate and its private key. Both are stored in one PEM file, so that a renewal is atomic. */
public record Credentials(X509Certificate certificate, PrivateKey privateKey) {
    static final Provider PROVIDER = AmazonCorrettoCryptoProvider.INSTANCE;
    static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    private static final String CERTIFICATE_LABEL = "CERTIFICATE";
    private static final String KEY_LABEL = "PRIVATE KEY";

    public static Credentials read(Path file) throws IOException {
        String text = TextFiles.read(file).toUtf8();
        try {
            X509Certificate certificate = parseCertificate(Bytes.wrap(decodePem(text, CERTIFICATE_LABEL)));
            Credentials credentials = new Credentials(
                    certificate,
                    KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm(), PROVIDER)
                            .generatePrivate(new PKCS8EncodedKeySpec(decodePem(text, KEY_LABEL))));
            credentials.checkKeyPair();
            return credentials;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new FormatException(file + " does not hold TLS credentials: " + e.getMessage(), e);
        }
    }

    /** Replaces {@code file} atomically with a file that only its owner can read. */
    public void write(Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().resolveSibling("."));
        AtomicFiles.writePrivate(file, formatCertificate() + encodePem(KEY_LABEL, privateKey.getEncoded()));
    }

    /** Returns the certificate in DER. */
    public Bytes getEncodedCertificate() {
        try {
            return Bytes.wrap(certificate.getEncoded());
        } catch (CertificateException e) {
            throw new IllegalStateException("the certificate cannot be encoded", e);
        }
    }

    public Instant getStart() {
        return certificate.getNotBefore().toInstant();
    }

    public Instant getExpiry() {
        return certificate.getNotAfter().toInstant();
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }

    String formatCertificate() {
        return encodePem(CERTIFICATE_LABEL, getEncodedCertificate().toByteArray());
    }

    static X509Certificate parseCertificate(Bytes der) throws CertificateException {
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(der.array(), der.offset(), der.length()));
    }

    /** Throws unless the certificate is for the private key, which may also be an RSA or EdDSA key. */
    public void checkKeyPair() throws GeneralSecurityException {
        String algorithm = switch (privateKey.getAlgorithm()) {
            case "EC" -> SIGNATURE_ALGORITHM;
            case "RSA" -> "SHA256withRSA";
            case String other -> other;
        };
        java.security.Signature signature = java.security.Signature.getInstance(algorithm, PROVIDER);
        signature.initSign(privateKey);
        byte[] signatureBytes = signature.sign();
        String message = "the private key does not match the certificate";
        try {
            signature.initVerify(certificate.getPublicKey());
            if (!signature.verify(signatureBytes)) {
                throw new GeneralSecurityException(message);
            }
        } catch (InvalidKeyException | SignatureException e) {
            // The two keys differ in algorithm or length.
            throw new GeneralSecurityException(message, e);
        }
    }

    private static String encodePem(String label, byte[] der) {
        return "-----BEGIN " + label + "-----\n"
                + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der) + "\n-----END " + label + "-----\n";
    }

    private static byte[] decodePem(String text, String label) {
        Matcher matcher = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END " + label + "-----")
                .matcher(text);
        if (!matcher.find()) {
            throw new FormatException("the PEM block " + label + " is missing");
        }
        return Base64.getMimeDecoder().decode(matcher.group(1));
    }
}

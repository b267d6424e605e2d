package org.balvane.auditlog.transport.tls;

import java.io.IOException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.PublicKey;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.jspecify.annotations.Nullable;

/** The admin key under which a client's certificate was issued, as an alternative name of its issuer. */
public final class AdminKeyExtension {
    private static final String URI_PREFIX = "auditlog:admin-key:";

    private AdminKeyExtension() {}

    static Extension encodeKey(PublicKey adminKey) throws IOException {
        GeneralName name = new GeneralName(
                GeneralName.uniformResourceIdentifier,
                URI_PREFIX + adminKey.bytes().toBase64());
        return Extension.create(Extension.issuerAlternativeName, false, new GeneralNames(name));
    }

    /** Returns the key that {@code certificate} names, or null. */
    public static @Nullable PublicKey findKey(X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = Objects.requireNonNullElse(certificate.getIssuerAlternativeNames(), List.of());
        for (List<?> name : names) {
            if (name.get(1) instanceof String uri && uri.startsWith(URI_PREFIX)) {
                try {
                    return new PublicKey(Bytes.fromBase64(uri.substring(URI_PREFIX.length())));
                } catch (FormatException e) {
                    throw new CertificateParsingException(
                            "the certificate's admin key is malformed: " + e.getMessage(), e);
                }
            }
        }
        return null;
    }
}

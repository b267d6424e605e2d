package org.balvane.auditlog.transport.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.transport.tls.Subject.Role;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** The issuer of one member's or auditor's TLS certificates. Its private key can stay offline. */
public final class CertificateAuthority {
    public static final Duration DEFAULT_VALIDITY = Duration.ofDays(825);

    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(30 * 365);

    /** Certificates are backdated by this much, so that a peer whose clock is behind accepts them. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofDays(7);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Credentials credentials;
    private final Subject subject;
    private final Duration validity;

    private CertificateAuthority(Credentials credentials, Duration validity) {
        this.credentials = credentials;
        this.subject = Subject.parse(credentials.certificate().getSubjectX500Principal());
        this.validity = validity;
        if (subject.role() != Role.AUTHORITY) {
            throw new FormatException("the certificate subject is " + subject + "; expected an authority");
        }
    }

    /** Creates an authority for the member or auditor that the configuration lists under {@code name}. */
    public static CertificateAuthority create(String name) {
        return new CertificateAuthority(
                issue(new Subject(name, Role.AUTHORITY, 0), AUTHORITY_VALIDITY, null), DEFAULT_VALIDITY);
    }

    public static CertificateAuthority read(Path file) throws IOException {
        return new CertificateAuthority(Credentials.read(file), DEFAULT_VALIDITY);
    }

    public void write(Path file) throws IOException {
        credentials.write(file);
    }

    /** Returns the {@code tlsAuthority} of a {@code Member} or {@code Auditor}. */
    public Bytes getEncodedCertificate() {
        return credentials.getEncodedCertificate();
    }

    /** Returns this authority, issuing certificates that expire {@code newValidity} after they are issued. */
    public CertificateAuthority withValidity(Duration newValidity) {
        return new CertificateAuthority(credentials, newValidity);
    }

    public Credentials issueNode(int shard) {
        return issue(Role.NODE, shard);
    }

    public Credentials issueClient(int clientNumber) {
        return issue(Role.CLIENT, clientNumber);
    }

    /** Issues a certificate that ends when {@code adminKey} is rotated. */
    public Credentials issueClient(int clientNumber, PublicKey adminKey) {
        return issue(
                new Subject(subject.owner(), Role.CLIENT, clientNumber),
                computeStart(),
                validity,
                credentials,
                List.of(),
                adminKey);
    }

    public Credentials issueOperator() {
        return issue(Role.OPERATOR, 0);
    }

    /**
     * Issues a certificate for the operator or node {@code holder} whose validity starts after that of every one so far.
     *
     * @param previous the newest known one, which matters if the clock has been set back
     */
    public Credentials issueSuccessor(CertificateHolder holder, @Nullable Credentials previous) {
        Subject successor = holder.number() == 0
                ? new Subject(subject.owner(), Role.OPERATOR, 0)
                : new Subject(subject.owner(), Role.NODE, holder.number() - 1);
        return issue(successor, computeStartAfter(previous), validity, credentials, List.of(), null);
    }

    public Credentials issueAuditor() {
        return issue(Role.AUDITOR, 0);
    }

    /** Returns a new key and certificate with the names of {@code old}, which this authority has issued. */
    public Credentials renew(Credentials old) throws GeneralSecurityException {
        X509Certificate certificate = old.certificate();
        Subject oldSubject = Subject.parse(certificate.getSubjectX500Principal());
        if (oldSubject.role() == Role.AUTHORITY) {
            throw new CertificateException("it is an authority");
        }
        try {
            certificate.verify(credentials.certificate().getPublicKey(), Credentials.PROVIDER);
        } catch (SignatureException e) {
            throw new CertificateException("another authority issued it", e);
        }
        Collection<List<?>> names = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
        return issue(
                oldSubject,
                computeStartAfter(old),
                validity,
                credentials,
                names.stream().map(name -> String.valueOf(name.get(1))).toList(),
                AdminKeyExtension.findKey(certificate));
    }

    /** Issues a certificate for ordinary TLS clients, which check that it names the host. */
    public Credentials issueServer(List<String> hosts) {
        return issue(new Subject(subject.owner(), Role.NODE, 0), computeStart(), validity, credentials, hosts, null);
    }

    /** Returns the authority's certificate in PEM, without its key. */
    public String formatCertificate() {
        return credentials.formatCertificate();
    }

    private Credentials issue(Role role, int number) {
        return issue(new Subject(subject.owner(), role, number), validity, credentials);
    }

    /** Generates a key pair and certifies it; without an {@code issuer} the result is a self-signed authority. */
    static Credentials issue(Subject subject, Duration validity, @Nullable Credentials issuer) {
        return issue(subject, computeStart(), validity, issuer, List.of(), null);
    }

    private static Instant computeStart() {
        return Instant.now().minus(CLOCK_TOLERANCE);
    }

    /** Revocations order certificates by their start, in whole seconds. One that is not valid yet came from a wrong clock. */
    private static Instant computeStartAfter(@Nullable Credentials previous) {
        Instant start = computeStart();
        if (previous != null
                && previous.getStart().isAfter(start)
                && previous.getStart().isBefore(Instant.now())) {
            start = previous.getStart();
        }
        return start.plusSeconds(1);
    }

    private static GeneralName encodeHost(String host) {
        return new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static Credentials issue(
            Subject subject,
            Instant start,
            Duration validity,
            @Nullable Credentials issuer,
            List<String> hosts,
            @Nullable PublicKey adminKey) {
        try {
            // A certificate that names hosts serves syslog, whose mandatory cipher suites (RFC 9662) need an RSA key.
            KeyPairGenerator generator =
                    KeyPairGenerator.getInstance(hosts.isEmpty() ? "EC" : "RSA", Credentials.PROVIDER);
            generator.initialize(
                    hosts.isEmpty()
                            ? new ECGenParameterSpec("secp256r1")
                            : new RSAKeyGenParameterSpec(2048, RSAKeyGenParameterSpec.F4));
            KeyPair keyPair = generator.generateKeyPair();
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                            issuer == null
                                    ? subject.toPrincipal()
                                    : issuer.certificate().getSubjectX500Principal(),
                            new BigInteger(127, RANDOM),
                            Date.from(start),
                            Date.from(Instant.now().plus(validity)),
                            subject.toPrincipal(),
                            keyPair.getPublic())
                    .addExtension(
                            Extension.basicConstraints,
                            true,
                            issuer == null ? new BasicConstraints(0) : new BasicConstraints(false))
                    .addExtension(
                            Extension.keyUsage,
                            true,
                            new KeyUsage(issuer == null ? KeyUsage.keyCertSign : KeyUsage.digitalSignature));
            JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
            builder.addExtension(
                            Extension.subjectKeyIdentifier,
                            false,
                            extensions.createSubjectKeyIdentifier(keyPair.getPublic()))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            extensions.createAuthorityKeyIdentifier(
                                    issuer == null
                                            ? keyPair.getPublic()
                                            : issuer.certificate().getPublicKey()));
            if (!hosts.isEmpty()) {
                builder.addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(hosts.stream()
                                .map(CertificateAuthority::encodeHost)
                                .toArray(GeneralName[]::new)));
            }
            if (adminKey != null) {
                builder.addExtension(AdminKeyExtension.encodeKey(adminKey));
            }
            byte[] der = builder.build(new JcaContentSignerBuilder(Credentials.SIGNATURE_ALGORITHM)
                            .setProvider(Credentials.PROVIDER)
                            .build(issuer == null ? keyPair.getPrivate() : issuer.privateKey()))
                    .getEncoded();
            return new Credentials(Credentials.parseCertificate(Bytes.wrap(der)), keyPair.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue a certificate for " + subject, e);
        }
    }
}

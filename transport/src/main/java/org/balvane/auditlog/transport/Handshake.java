package org.balvane.auditlog.transport;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.transport.tls.EpochTrust;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/** Takes a connection from the TLS handshake through the exchange of hello messages, and keeps what it learned. */
abstract class Handshake {
    /** Long enough for hundreds of processes that start at once on one machine. */
    private static final int TIMEOUT_MILLIS = 15_000;

    final Endpoint endpoint;
    private @Nullable X509Certificate certificate;
    private @Nullable Identity peer;
    private @Nullable Hello peerHello;

    /** Why the certificate names no member. Its holder may still send the configurations that do. */
    private @Nullable String rejectionReason;

    private int elapsedMillis;

    Handshake(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Runs once the peer's identity is known. */
    abstract void onAuthenticated(Connection connection) throws RejectedConnectionException;

    /** Checks the peer's hello and establishes the connection. */
    abstract void onHello(Connection connection, Hello hello) throws IOException;

    /** Runs if the connection closes before it is established. */
    abstract void fail(Connection connection, IOException cause);

    abstract int getMaxOutboundLength();

    final void authenticate(Connection connection, X509Certificate peerCertificate) {
        certificate = peerCertificate;
        try {
            peer = endpoint.getTrustStore().authenticate(peerCertificate);
            endpoint.checkNotRevoked(peer, peerCertificate);
            onAuthenticated(connection);
        } catch (CertificateException | RejectedConnectionException e) {
            if (peer == null && !connection.isDialer()) {
                rejectionReason = String.valueOf(e.getMessage());
            } else {
                connection.close(new RejectedConnectionException(String.valueOf(e.getMessage())));
            }
        }
    }

    /** Closes the connection unless the peer has the same identity under the current configuration. */
    final void reauthenticate(Connection connection) {
        try {
            if (peer != null) {
                checkIdentity();
            }
        } catch (IOException e) {
            connection.close(String.valueOf(e.getMessage()));
        }
    }

    private void checkIdentity() throws RejectedConnectionException {
        EpochTrust trust = endpoint.getTrustStore();
        int peerEpoch = peerHello == null ? trust.newest().epoch() : peerHello.epoch();
        try {
            if (certificate != null
                    && !trust.authenticate(certificate, peerEpoch).equals(peer)) {
                throw new RejectedConnectionException("the configuration has changed the identity of " + peer);
            }
            if (certificate != null) {
                endpoint.checkNotRevoked(getPeer(), certificate);
            }
        } catch (CertificateException e) {
            throw new RejectedConnectionException(String.valueOf(e.getMessage()));
        }
    }

    final void readHello(Connection connection, Hello hello) {
        peerHello = hello;
        try {
            if (rejectionReason != null && hello.purpose() != Purpose.CONFIGURATIONS) {
                throw new RejectedConnectionException("it rejected this process's TLS certificate: " + rejectionReason);
            }
            if (hello.purpose() != Purpose.CLIENT && hello.purpose() != Purpose.CONFIGURATIONS) {
                checkIdentity();
            }
            onHello(connection, hello);
        } catch (IOException e) {
            connection.close(e);
        }
    }

    final void advanceTick(Connection connection) {
        elapsedMillis += Endpoint.TICK_MILLIS;
        if (elapsedMillis >= TIMEOUT_MILLIS) {
            connection.close("the handshake timed out after " + TIMEOUT_MILLIS + " ms");
        }
    }

    /** Returns whether the TLS handshake is complete. */
    final boolean hasCertificate() {
        return certificate != null;
    }

    final Identity getPeer() {
        return Objects.requireNonNull(peer);
    }

    final X509Certificate getPeerCertificate() {
        return Objects.requireNonNull(certificate);
    }

    final Hello getPeerHello() {
        return Objects.requireNonNull(peerHello);
    }

    static void checkOrigin(Origin actual, Origin expected) throws RejectedConnectionException {
        if (!actual.equals(expected)) {
            throw new RejectedConnectionException(
                    "wrong " + (actual.genesisHash().equals(expected.genesisHash()) ? "shard" : "cluster")
                            + ": origin is " + actual + "; expected " + expected);
        }
    }
}

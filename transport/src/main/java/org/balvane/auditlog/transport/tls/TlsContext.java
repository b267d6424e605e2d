package org.balvane.auditlog.transport.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** Mutual TLS 1.3 by BoringSSL. Each handshake uses the credentials and trust store that are current when it runs. */
public final class TlsContext {
    private static final String ALIAS = "auditlog";

    private final SslContext clientContext;
    private final SslContext serverContext;
    private final AtomicBoolean isReleased = new AtomicBoolean();
    private volatile Credentials credentials;
    private volatile EpochTrust trustStore;

    public TlsContext(Credentials credentials, EpochTrust trustStore) throws SSLException {
        this.credentials = credentials;
        this.trustStore = trustStore;
        clientContext = buildContext(
                SslContextBuilder.forClient().keyManager(new CurrentKeyManager()), new CurrentTrustManager());
        serverContext = buildContext(
                SslContextBuilder.forServer(new CurrentKeyManager()).clientAuth(ClientAuth.REQUIRE),
                new CurrentTrustManager());
    }

    public SslHandler createHandler(boolean isClient, ByteBufAllocator allocator) {
        return (isClient ? clientContext : serverContext).newHandler(allocator);
    }

    /**
     * Frees the native contexts once the existing handlers are removed. No call of {@link #createHandler} may follow. The garbage
     * collector cannot free them, since they refer to this object.
     */
    public void release() {
        if (!isReleased.getAndSet(true)) {
            ReferenceCountUtil.release(clientContext);
            ReferenceCountUtil.release(serverContext);
        }
    }

    public Credentials getCredentials() {
        return credentials;
    }

    public void setCredentials(Credentials credentials) {
        this.credentials = credentials;
    }

    public EpochTrust getTrustStore() {
        return trustStore;
    }

    public void setTrustStore(EpochTrust trustStore) {
        this.trustStore = trustStore;
    }

    private static SslContext buildContext(SslContextBuilder builder, X509ExtendedTrustManager trustManager)
            throws SSLException {
        // The dialer compares the authenticated identity with the expected node, which replaces the host name check.
        return builder.sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .trustManager(trustManager)
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    private final class CurrentKeyManager extends X509ExtendedKeyManager {
        @Override
        public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
            return ALIAS;
        }

        @Override
        public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
            return ALIAS;
        }

        @Override
        public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
            return ALIAS;
        }

        @Override
        public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
            return ALIAS;
        }

        @Override
        public String[] getClientAliases(String keyType, Principal[] issuers) {
            return new String[] {ALIAS};
        }

        @Override
        public String[] getServerAliases(String keyType, Principal[] issuers) {
            return new String[] {ALIAS};
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return new X509Certificate[] {credentials.certificate()};
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return credentials.privateKey();
        }
    }

    private final class CurrentTrustManager extends X509ExtendedTrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            // A node of a later epoch may prove its member after the TLS handshake, and can do nothing else until then.
            if (TrustStore.parseSubject(chain[0]).role() != Subject.Role.NODE) {
                trustStore.authenticate(chain[0]);
            }
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
                throws CertificateException {
            checkClientTrusted(chain, authType);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
                throws CertificateException {
            checkClientTrusted(chain, authType);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            trustStore.authenticate(chain[0]);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
                throws CertificateException {
            checkServerTrusted(chain, authType);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
                throws CertificateException {
            checkServerTrusted(chain, authType);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}

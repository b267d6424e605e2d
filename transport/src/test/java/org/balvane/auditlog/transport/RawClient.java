package org.balvane.auditlog.transport;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.transport.tls.Credentials;

/** A client on the JDK's TLS stack and PKIX validation that writes arbitrary bytes. */
final class RawClient implements AutoCloseable {
    private final Socket socket;

    /** Connects to {@code address}; without {@code credentials} it presents no certificate. */
    RawClient(InetSocketAddress address, Bytes serverAuthority, Credentials credentials, String protocol)
            throws Exception {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setCertificateEntry(
                "authority",
                CertificateFactory.getInstance("X.509")
                        .generateCertificate(new ByteArrayInputStream(serverAuthority.toByteArray())));
        if (credentials != null) {
            store.setKeyEntry(
                    "client", credentials.privateKey(), new char[0], new Certificate[] {credentials.certificate()});
        }
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
        keyManagers.init(store, new char[0]);
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(store);
        SSLContext context = SSLContext.getInstance(protocol);
        context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        socket = context.getSocketFactory().createSocket(address.getAddress(), address.getPort());
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
    }

    static Bytes encodeFrame(int type, Bytes body) {
        return new Encoder()
                .writeU32(body.length())
                .writeU8(type)
                .writeRaw(body)
                .toBytes();
    }

    void write(Bytes bytes) throws IOException {
        socket.getOutputStream().write(bytes.array(), bytes.offset(), bytes.length());
    }

    void shutDownOutput() throws IOException {
        socket.shutdownOutput();
    }

    /** Skips frames up to the first of {@code type}, and returns its body. */
    Bytes readFrame(int type) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        while (true) {
            int length = input.readInt();
            int actualType = input.readUnsignedByte();
            Bytes body = Bytes.wrap(input.readNBytes(length));
            if (actualType == type) {
                return body;
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.json.Json;

/** The JSON forms of a {@link Revocation}. */
final class RevocationFile {
    private record OfClient(int version, ClientId client, String adminKey, String signature) {
        OfClient {
            Json.checkVersion(version);
        }
    }

    private record OfCertificates(
            int version, CertificateHolder holder, long cutoffSeconds, String adminKey, String signature) {
        OfCertificates {
            Json.checkVersion(version);
        }
    }

    private RevocationFile() {}

    static void write(Path file, Revocation revocation) throws IOException {
        Json.write(
                file,
                switch (revocation) {
                    case ClientRevocation(ClientId client, PublicKey key, Signature signature) ->
                        new OfClient(
                                Domain.FORMAT_VERSION,
                                client,
                                key.bytes().toBase64(),
                                signature.bytes().toBase64());
                    case CertificateRevocation(
                            CertificateHolder holder,
                            long cutoffSeconds,
                            PublicKey key,
                            Signature signature) ->
                        new OfCertificates(
                                Domain.FORMAT_VERSION,
                                holder,
                                cutoffSeconds,
                                key.bytes().toBase64(),
                                signature.bytes().toBase64());
                });
    }

    static Revocation read(Path file) throws IOException {
        if (Json.read(file, Map.class).containsKey("holder")) {
            OfCertificates content = Json.read(file, OfCertificates.class);
            return new CertificateRevocation(
                    content.holder(),
                    content.cutoffSeconds(),
                    new PublicKey(Bytes.fromBase64(content.adminKey())),
                    new Signature(Bytes.fromBase64(content.signature())));
        }
        OfClient content = Json.read(file, OfClient.class);
        return new ClientRevocation(
                content.client(),
                new PublicKey(Bytes.fromBase64(content.adminKey())),
                new Signature(Bytes.fromBase64(content.signature())));
    }
}

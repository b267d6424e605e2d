package org.balvane.auditlog.gateway.store;

import java.security.MessageDigest;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;

/**
 * Identifies a request across retries.
 *
 * @param keyHash covers the caller and its idempotency key
 * @param contentHash covers the routing keys and data of the request's entries, before sealing
 */
public record Idempotency(Hash keyHash, Hash contentHash) {
    public static Idempotency compute(String caller, String idempotencyKey, List<Entry> entries) {
        MessageDigest content = Hash.createDigest();
        entries.forEach(entry -> content.update(
                new Encoder(entry.getEncodedLength()).write(entry).toBytes().asByteBuffer()));
        return new Idempotency(
                Hash.compute(new Encoder()
                        .writeString(caller)
                        .writeString(idempotencyKey)
                        .toBytes()),
                Hash.fromBytes(Bytes.wrap(content.digest())));
    }
}

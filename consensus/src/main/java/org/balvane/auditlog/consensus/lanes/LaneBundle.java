package org.balvane.auditlog.consensus.lanes;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.consensus.mempool.BundlePool;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** A bundle as it travels in a lane. {@code certificate} is null if the log has registered it. Immutable. */
record LaneBundle(@Nullable ClientCertificate certificate, Bundle bundle, BundleDigest digest) {
    /** Hashes the entries. The last leaf hash commits to all of them, and to the producer. */
    static LaneBundle create(@Nullable ClientCertificate certificate, Bundle bundle) {
        Hash hash = Hash.compute(new Encoder()
                .writeNullable(certificate)
                .write(bundle.getStart())
                .write(bundle.getEnd())
                .write(bundle.getSignature())
                .toBytes());
        return new LaneBundle(certificate, bundle, new BundleDigest(hash.word0(), hash.word1()));
    }

    /** Returns the content of a batch. */
    static Bytes encodeAll(List<LaneBundle> bundles) {
        Encoder encoder = new Encoder(
                bundles.stream().mapToInt(LaneBundle::getEncodedLength).sum());
        for (LaneBundle element : bundles) {
            encoder.writeNullable(element.certificate)
                    .writeU32(element.bundle.getEncodedLength())
                    .write(element.bundle);
        }
        return encoder.toBytes();
    }

    /** Returns the bundles of a batch, or none if it is malformed or has a key of another shard. */
    static List<LaneBundle> parseAll(Bytes content, Committee committee) {
        List<LaneBundle> bundles = new ArrayList<>();
        Decoder decoder = new Decoder(content);
        try {
            while (decoder.getRemainingLength() > 0) {
                // With a copy, a bundle that is kept does not retain the whole batch.
                int start = decoder.getPosition();
                decoder.readNullable(ClientCertificate::readFrom);
                decoder.readBytes("bundle", Limits.MAX_SUBMITTED_BUNDLE_BYTES);
                Decoder copy = new Decoder(decoder.sliceFrom(start).copy());
                ClientCertificate certificate = copy.readNullable(ClientCertificate::readFrom);
                Bundle bundle =
                        Decoder.decode(copy.readBytes("bundle", Limits.MAX_SUBMITTED_BUNDLE_BYTES), Bundle::readFrom);
                if (!committee.hasMember(bundle.getProducer().member()) || !bundle.routesTo(committee)) {
                    return List.of();
                }
                bundles.add(create(certificate, bundle));
            }
        } catch (FormatException _) {
            return List.of();
        }
        return bundles;
    }

    static int computeEncodedLength(@Nullable ClientCertificate certificate, Bundle bundle) {
        return 1
                + (certificate == null ? 0 : certificate.encode().length())
                + Integer.BYTES
                + bundle.getEncodedLength();
    }

    /** Groups {@code bundles}, in order, into batches of at most {@code maxBytes}, or of one bundle. */
    static List<List<LaneBundle>> partition(List<LaneBundle> bundles, long maxBytes) {
        List<List<LaneBundle>> batches = new ArrayList<>();
        long byteCount = 0;
        for (LaneBundle bundle : bundles) {
            if (batches.isEmpty() || byteCount + bundle.getEncodedLength() > maxBytes) {
                batches.add(new ArrayList<>());
                byteCount = 0;
            }
            batches.getLast().add(bundle);
            byteCount += bundle.getEncodedLength();
        }
        return batches;
    }

    int getEncodedLength() {
        return computeEncodedLength(certificate, bundle);
    }

    ProducerId getProducer() {
        return bundle.getProducer();
    }

    /** Returns whether it is signed with the key of its certificate, or else with the key that {@code state} has registered. */
    boolean isAuthentic(LedgerState state, Committee committee) {
        PublicKey registeredKey = state.findClientKey(getProducer().getClientId());
        PublicKey key = certificate == null ? registeredKey : certificate.publicKey();
        return key != null
                && (certificate == null || registeredKey != null || state.isAuthentic(certificate))
                && bundle.isSignedBy(key, committee);
    }

    /** Returns whether the ledger lets its producer append after {@code state}, under the key that it names. */
    boolean isAppendable(LedgerState state) {
        PublicKey registeredKey =
                certificate == null ? null : state.findClientKey(getProducer().getClientId());
        return BundlePool.isAppendable(state, getProducer(), certificate)
                && (certificate == null || registeredKey == null || registeredKey.equals(certificate.publicKey()));
    }
}

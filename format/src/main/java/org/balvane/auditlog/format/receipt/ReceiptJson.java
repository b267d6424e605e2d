package org.balvane.auditlog.format.receipt;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Receipts as JSON Lines. Nearby receipts share a checkpoint, so an instance caches the conversions of recent
 * checkpoints. Not thread-safe.
 */
public final class ReceiptJson {
    private static final int CACHED_CHECKPOINT_COUNT = 64;
    private static final String NOTE_PREFIX = ",\"checkpoint\":\"";

    private final Map<CertifiedCheckpoint, byte[]> lineEndings = new LinkedHashMap<>();
    private final Map<String, CertifiedCheckpoint> checkpointsByEnding = new LinkedHashMap<>();

    /** The part of the last written line that precedes its checkpoint, which is ASCII. */
    private final StringBuilder lineStart = new StringBuilder();

    /** By position in the proof. Consecutive receipts differ only in the first few hashes. */
    private final @Nullable ProofHash[] lastHashes = new ProofHash[MerkleProofs.MAX_PROOF_LENGTH];

    private record ProofHash(Hash hash, String base64) {}

    /** The fields of one receipt. */
    public record Line(int shard, long index, String leaf, List<String> proof, String checkpoint) {
        /** Returns a receipt whose note carries the configurations, so that genesis alone verifies it. */
        public static Line createWithConfigurations(Receipt receipt, ConfigurationChain chain) {
            return new Line(
                    receipt.getShard(),
                    receipt.index(),
                    receipt.leaf().encode().toBase64(),
                    receipt.proof().stream()
                            .map(hash -> hash.toBytes().toBase64())
                            .toList(),
                    SignedNote.formatWithConfigurations(receipt.certified(), chain));
        }
    }

    /** Writes one line, with its newline. {@code chain} must include the epoch of the receipt's checkpoint. */
    public void write(Receipt receipt, ConfigurationChain chain, OutputStream output) throws IOException {
        lineStart.setLength(0);
        lineStart
                .append("{\"shard\":")
                .append(receipt.getShard())
                .append(",\"index\":")
                .append(receipt.index())
                .append(",\"leaf\":\"")
                .append(receipt.leaf().encode().toBase64())
                .append("\",\"proof\":[");
        for (int level = 0; level < receipt.proof().size(); level++) {
            lineStart
                    .append(level == 0 ? "\"" : ",\"")
                    .append(formatHash(level, receipt.proof().get(level)))
                    .append('"');
        }
        byte[] ending = lineEndings.get(receipt.certified());
        if (ending == null) {
            String note = new String(
                    JsonStringEncoder.getInstance().quoteAsCharArray(SignedNote.format(receipt.certified(), chain)));
            ending = ("]" + NOTE_PREFIX + note + "\"}\n").getBytes(StandardCharsets.UTF_8);
            putBounded(lineEndings, receipt.certified(), ending);
        }
        output.write(lineStart.toString().getBytes(StandardCharsets.ISO_8859_1));
        output.write(ending);
    }

    /**
     * Parses one line without verifying its proof or signatures.
     *
     * @throws VerificationException if the checkpoint is not of the line's shard in {@code chain}, or repeats a signer
     */
    public Receipt parse(Bytes json, ConfigurationChain chain) throws VerificationException {
        // The note is most of the line. If its raw text is cached, only the rest is parsed.
        String text = new String(json.array(), json.offset(), json.length(), StandardCharsets.ISO_8859_1);
        int noteStart = text.indexOf(NOTE_PREFIX);
        String ending = text.substring(Math.max(noteStart, 0));
        CertifiedCheckpoint certified = noteStart < 0 ? null : checkpointsByEnding.get(ending);
        Line line = Json.parse(
                certified == null ? json : encodeLatin1(text.substring(0, noteStart) + NOTE_PREFIX + "\"}"),
                Line.class);
        FormatException.checkRange("proof hash count", line.proof().size(), 0, MerkleProofs.MAX_PROOF_LENGTH);
        if (certified == null) {
            certified = SignedNote.parse(line.checkpoint(), chain);
            if (noteStart >= 0
                    && Json.parse(encodeLatin1("{" + ending.substring(1)), Map.class)
                                    .size()
                            == 1) {
                putBounded(checkpointsByEnding, ending, certified);
            }
        }
        if (certified.checkpoint().origin().shard() != line.shard()) {
            throw new VerificationException(
                    "the receipt names shard " + line.shard() + ", but its checkpoint is of shard "
                            + certified.checkpoint().origin().shard());
        }
        List<Hash> proof = new ArrayList<>();
        for (String hash : line.proof()) {
            proof.add(parseHash(proof.size(), hash));
        }
        return new Receipt(
                line.index(), Decoder.decode(Bytes.fromBase64(line.leaf()), Leaf::readFrom), proof, certified);
    }

    private String formatHash(int level, Hash hash) {
        ProofHash last = lastHashes[level];
        if (last == null || !last.hash().equals(hash)) {
            last = new ProofHash(hash, hash.toBytes().toBase64());
            lastHashes[level] = last;
        }
        return last.base64();
    }

    private Hash parseHash(int level, String base64) {
        ProofHash last = lastHashes[level];
        if (last == null || !last.base64().equals(base64)) {
            last = new ProofHash(Hash.fromBytes(Bytes.fromBase64(base64)), base64);
            lastHashes[level] = last;
        }
        return last.hash();
    }

    private static Bytes encodeLatin1(String text) {
        return Bytes.wrap(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private static <K, V> void putBounded(Map<K, V> cache, K key, V value) {
        if (cache.size() == CACHED_CHECKPOINT_COUNT) {
            cache.remove(cache.keySet().iterator().next());
        }
        cache.put(key, value);
    }
}

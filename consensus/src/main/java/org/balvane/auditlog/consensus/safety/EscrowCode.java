package org.balvane.auditlog.consensus.safety;

import static org.balvane.auditlog.consensus.message.EscrowedSignature.CIPHERTEXT_LENGTH;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.balvane.auditlog.consensus.message.EscrowedSignature;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a signature so that the seeds of any quorum decrypt it (journal/signature-escrow.md). Each voter's seed expands
 * to one pad per signer. A signer's key is the hash of its pads from the first q voters, and it publishes the difference
 * between their Reed-Solomon parity and its other pads. Any q pads then give the key, and with fewer, every missing one
 * leaves a pad's length of it uniformly random. Immutable.
 */
public final class EscrowCode {
    /** Separates the uses of {@link #expand}. */
    enum Purpose {
        SEED(0),
        /** A seed that is never revealed, for the pads that a signer lacks. */
        SUBSTITUTE_SEED(1),
        PADS(2),
        KEY_STREAM(3);

        private final byte tag;

        Purpose(int tag) {
            this.tag = (byte) tag;
        }
    }

    private static final int MIN_SECRET_LENGTH = 16;

    private final MemberSet voters;
    private final int quorum;
    private final int padLength;

    public EscrowCode(MemberSet voters, int quorum, int faultLimit) {
        this.voters = voters;
        this.quorum = quorum;
        // A block that a later term replaces has the votes of at most n - q honest members, and f faulty ones know
        // their pads.
        int missingPadCount = quorum - (voters.size() - quorum) - faultLimit;
        this.padLength = Math.ceilDiv(MIN_SECRET_LENGTH, Math.max(1, missingPadCount));
    }

    /** Returns {@code length} pseudorandom bytes, at most 8 KiB: SHA-256 of {@code purpose}, {@code secret} and a counter byte. */
    static Bytes expand(Purpose purpose, Bytes secret, int length) {
        byte[] input = new byte[secret.length() + 2];
        input[0] = purpose.tag;
        addInto(secret, input, 1);
        byte[] output = new byte[Math.ceilDiv(length, Hash.LENGTH) * Hash.LENGTH];
        for (int offset = 0; offset < length; offset += Hash.LENGTH) {
            input[input.length - 1] = (byte) (offset / Hash.LENGTH);
            Hash.computeInto(input, 0, input.length, output, offset);
        }
        return Bytes.wrap(output, 0, length);
    }

    public int getPadLength() {
        return padLength;
    }

    /** Returns one pad for each voter. */
    public Bytes expandSeed(Bytes seed) {
        return expand(Purpose.PADS, seed, voters.size() * padLength);
    }

    /** Returns the pad of {@code voter} within the result of {@link #expandSeed}. */
    public Bytes selectPad(Bytes pads, int voter) {
        return pads.slice(voters.getRank(voter) * padLength, padLength);
    }

    boolean isWellFormed(EscrowedSignature escrowed) {
        return escrowed.corrections().length() == (voters.size() - quorum) * padLength;
    }

    /** Encrypts with the signer's pads from {@code getPad}. The pad of a voter outside {@code padSenders} must be a new secret. */
    public EscrowedSignature encrypt(Signature signature, MemberSet padSenders, IntFunction<Bytes> getPad) {
        byte[] pads = new byte[voters.size() * padLength];
        int offset = 0;
        for (int voter : voters.toArray()) {
            addInto(getPad.apply(voter), pads, offset);
            offset += padLength;
        }
        Bytes data = Bytes.wrap(pads, 0, quorum * padLength);
        List<Bytes> chunks = ReedSolomon.encode(data, quorum, voters.size());
        for (int rank = quorum; rank < voters.size(); rank++) {
            addInto(chunks.get(rank), pads, rank * padLength);
        }
        byte[] ciphertext = computeKeyStream(data);
        addInto(signature.bytes(), ciphertext, 0);
        return new EscrowedSignature(
                padSenders, Bytes.wrap(Arrays.copyOfRange(pads, data.length(), pads.length)), Bytes.wrap(ciphertext));
    }

    /**
     * Returns the signatures that the pads of {@code sources}, a quorum, decrypt. A false pad or ciphertext leaves its
     * signer out.
     *
     * @param getPads returns {@link #expandSeed} of a source's seed
     */
    public Map<Integer, Signature> decrypt(
            Map<Integer, EscrowedSignature> escrowedBySigner, MemberSet sources, IntFunction<Bytes> getPads) {
        // One decoding serves all signers: a source's chunk holds its pad for each of them.
        int[] signers =
                escrowedBySigner.keySet().stream().mapToInt(Integer::intValue).toArray();
        EscrowedSignature[] escrowed = escrowedBySigner.values().toArray(EscrowedSignature[]::new);
        int chunkLength = signers.length * padLength;
        @Nullable Bytes[] chunks = new Bytes[voters.size()];
        for (int source : sources.toArray()) {
            int rank = voters.getRank(source);
            Bytes pads = getPads.apply(source);
            byte[] chunk = new byte[chunkLength];
            for (int column = 0; column < signers.length; column++) {
                addInto(selectPad(pads, signers[column]), chunk, column * padLength);
                if (rank >= quorum) {
                    addInto(
                            escrowed[column].corrections().slice((rank - quorum) * padLength, padLength),
                            chunk,
                            column * padLength);
                }
            }
            chunks[rank] = Bytes.wrap(chunk);
        }
        Bytes decoded = ReedSolomon.decode(chunks, quorum, quorum * chunkLength);

        Map<Integer, Signature> signatures = new TreeMap<>();
        byte[] data = new byte[quorum * padLength];
        for (int column = 0; column < signers.length; column++) {
            for (int rank = 0; rank < quorum; rank++) {
                int offset = decoded.offset() + rank * chunkLength + column * padLength;
                System.arraycopy(decoded.array(), offset, data, rank * padLength, padLength);
            }
            byte[] plaintext = computeKeyStream(Bytes.wrap(data));
            addInto(escrowed[column].ciphertext(), plaintext, 0);
            if (Hash.ZERO
                    .toBytes()
                    .startsWith(Bytes.wrap(plaintext, Signature.LENGTH, CIPHERTEXT_LENGTH - Signature.LENGTH))) {
                signatures.put(signers[column], new Signature(Bytes.wrap(plaintext, 0, Signature.LENGTH)));
            }
        }
        return signatures;
    }

    private static byte[] computeKeyStream(Bytes data) {
        return expand(Purpose.KEY_STREAM, Hash.compute(data).toBytes(), CIPHERTEXT_LENGTH)
                .toByteArray();
    }

    /** Adds in GF(256), which is XOR. */
    private static void addInto(Bytes addend, byte[] target, int targetOffset) {
        byte[] source = addend.array();
        for (int index = 0; index < addend.length(); index++) {
            target[targetOffset + index] ^= source[addend.offset() + index];
        }
    }
}

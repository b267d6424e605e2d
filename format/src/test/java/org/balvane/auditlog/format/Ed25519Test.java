package org.balvane.auditlog.format;

import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.balvane.auditlog.format.EdwardsPoint.ORDER;
import static org.balvane.auditlog.format.EdwardsPoint.PRIME;
import static org.balvane.auditlog.format.EdwardsPoint.encodeLittleEndian;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.curve.PrecomputedKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class Ed25519Test {
    /** An encoding of {@code scalar * B + T}, where T has small order. */
    private record EncodedPoint(Bytes encoding, BigInteger scalar) {}

    private record Case(PublicKey key, Bytes message, Signature signature) {
        boolean isAccepted() {
            return isAcceptedBy(Ed25519.VERIFIER);
        }

        boolean isAcceptedBy(SignatureVerifier verifier) {
            return verifier.verify(key, message, signature);
        }

        @Override
        public String toString() {
            return key.bytes().toHex() + " " + message.toHex() + " "
                    + signature.bytes().toHex();
        }
    }

    @Test
    void craftedKeysAreRejectedAndCraftedSignaturesGetTheVerdictsOfGo(@TempDir Path directory) throws Exception {
        List<Case> cases = new ArrayList<>();
        List<EncodedPoint> commitments = listPoints(BigInteger.valueOf(987654321));
        for (EncodedPoint key : listPoints(BigInteger.valueOf(123456789))) {
            if (key.scalar().equals(ZERO)) {
                assertThatThrownBy(() -> new PublicKey(key.encoding())).isInstanceOf(FormatException.class);
                continue;
            }
            for (EncodedPoint commitment : commitments) {
                for (int i = 0; i < 8; i++) {
                    cases.add(craftCase(key, commitment, "message " + i, ZERO));
                }
                cases.add(craftCase(key, commitment, "message 0", ORDER));
                cases.add(craftCase(key, commitment, "message 0", ORDER.shiftLeft(3)));
            }
        }
        Path file = Files.write(
                directory.resolve("cases"), cases.stream().map(Case::toString).toList());

        List<Boolean> expected = GoProgram.collectVerdicts("signatures.go", file);

        assertThat(expected).hasSameSizeAs(cases).contains(true, false);
        SignatureVerifier precomputed = PrecomputedKeys.createVerifier();
        assertThat(IntStream.range(0, cases.size())
                        .filter(i -> cases.get(i).isAccepted() != expected.get(i)
                                || cases.get(i).isAcceptedBy(precomputed) != expected.get(i))
                        .mapToObj(cases::get))
                .isEmpty();
        BitSet invalid = precomputed.findInvalid(cases.stream()
                .map(crafted -> new SignatureCheck(crafted.key(), crafted.message(), crafted.signature()))
                .toList());
        assertThat(IntStream.range(0, cases.size()).mapToObj(index -> !invalid.get(index)))
                .isEqualTo(expected);
    }

    @Test
    void requiresCanonicalScalarAndCofactorlessEquation() {
        EncodedPoint key = listPoints(BigInteger.valueOf(11)).getFirst();
        List<EncodedPoint> commitments = listPoints(BigInteger.valueOf(13));

        assertThat(craftCase(key, commitments.get(0), "m", ZERO).isAccepted()).isTrue();
        assertThat(craftCase(key, commitments.get(0), "m", ORDER).isAccepted()).isFalse();
        assertThat(craftCase(key, commitments.get(1), "m", ZERO).isAccepted()).isFalse();
    }

    @Test
    void importsAnExportedKeyAndRejectsAMismatchedOne() {
        Ed25519 key = Ed25519.generate();
        Bytes message = Bytes.fromUtf8("message");
        String text = key.exportPrivateKey();
        String otherText = Ed25519.generate().exportPrivateKey();

        assertThat(Ed25519.importPrivateKey(text).sign(message)).isEqualTo(key.sign(message));
        assertThatThrownBy(() -> Ed25519.importPrivateKey(text.substring(0, 40) + otherText.substring(40)))
                .isInstanceOf(FormatException.class);
    }

    /** Lists the prime-order point, 7 of mixed order, all encodings of the 8 of small order, and one off the curve. */
    private static List<EncodedPoint> listPoints(BigInteger scalar) {
        List<EdwardsPoint> torsion = EdwardsPoint.listTorsionPoints();
        List<EncodedPoint> points = new ArrayList<>();
        for (EdwardsPoint point : torsion) {
            EdwardsPoint sum = EdwardsPoint.BASE.multiply(scalar).add(point);
            points.add(new EncodedPoint(sum.encode(), scalar));
        }
        torsion.stream()
                .flatMap(point -> List.of(point.y(), point.y().add(PRIME)).stream())
                .filter(y -> y.bitLength() <= 255)
                .flatMap(y -> List.of(y, y.setBit(255)).stream())
                .distinct()
                .forEach(y -> points.add(new EncodedPoint(encodeLittleEndian(y), ZERO)));
        assertThat(EdwardsPoint.findPoint(BigInteger.TWO)).isEmpty();
        points.add(new EncodedPoint(encodeLittleEndian(BigInteger.TWO), scalar));
        return points;
    }

    /** Returns a signature that satisfies the cofactored equation, with {@code scalarOffset} added to S. */
    private static Case craftCase(EncodedPoint key, EncodedPoint commitment, String text, BigInteger scalarOffset) {
        Bytes message = Bytes.fromUtf8(text);
        BigInteger challenge = EdwardsPoint.computeChallenge(commitment.encoding(), key.encoding(), message);
        BigInteger s = commitment
                .scalar()
                .add(challenge.multiply(key.scalar()))
                .mod(ORDER)
                .add(scalarOffset);
        return new Case(
                new PublicKey(key.encoding()),
                message,
                new Signature(new Encoder()
                        .writeRaw(commitment.encoding())
                        .writeRaw(encodeLittleEndian(s))
                        .toBytes()));
    }
}

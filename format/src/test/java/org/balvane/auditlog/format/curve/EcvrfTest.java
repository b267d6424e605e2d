package org.balvane.auditlog.format.curve;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.VrfOutput;
import org.junit.jupiter.api.Test;

class EcvrfTest {
    // RFC 9381, appendix B.3, example 16. Its input is empty.
    private static final Bytes SEED = parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    private static final PublicKey KEY =
            new PublicKey(parseHex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"));
    private static final VrfOutput OUTPUT = new VrfOutput(
            0x90cf1df3b703cce5L,
            parseHex("8657106690b5526245a92b003bb079ccd1a92130477671f6fc01ad16f26f723f26f8a57ccaed74ee1b190bed1f479d97"
                    + "27d2d0f9b005a6e456a35d4fb0daab1268a1b0db10836d9826a528ca76567805"));

    @Test
    void matchesTheRfcExceptForTheNonce() {
        VrfOutput own = Ecvrf.evaluate(SEED, KEY, Bytes.EMPTY);

        assertThat(Ecvrf.verify(KEY, Bytes.EMPTY, OUTPUT)).isTrue();
        assertThat(Ecvrf.verify(KEY, Bytes.EMPTY, own)).isTrue();
        assertThat(own.value()).isEqualTo(OUTPUT.value());
        assertThat(own.proof()).isNotEqualTo(OUTPUT.proof());
    }

    @Test
    void outputVerifiesOnlyForItsKeyAndInput() {
        for (int index = 0; index < 20; index++) {
            Ed25519 key = Ed25519.generate();
            Bytes input = Bytes.fromUtf8("input " + index);
            VrfOutput output = key.evaluateVrf(input);

            assertThat(Ed25519.VERIFIER.verifyVrf(key.getPublicKey(), input, output))
                    .isTrue();
            assertThat(Ecvrf.verify(key.getPublicKey(), Bytes.EMPTY, output)).isFalse();
            assertThat(Ecvrf.verify(KEY, input, output)).isFalse();
        }
    }

    @Test
    void changedValueOrProofIsRejected() {
        assertThat(Ecvrf.verify(KEY, Bytes.EMPTY, new VrfOutput(OUTPUT.value() - 1, OUTPUT.proof())))
                .isFalse();
        for (int index = 0; index < VrfOutput.PROOF_LENGTH; index++) {
            byte[] proof = OUTPUT.proof().toByteArray();
            proof[index] ^= (byte) (1 << (index % Byte.SIZE));

            assertThat(Ecvrf.verify(KEY, Bytes.EMPTY, new VrfOutput(OUTPUT.value(), Bytes.wrap(proof))))
                    .as("proof with a changed byte %d", index)
                    .isFalse();
        }
    }

    private static Bytes parseHex(String text) {
        return Bytes.wrap(HexFormat.of().parseHex(text));
    }
}

package org.balvane.auditlog.format.curve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.format.curve.PrecomputingVerifier.MAX_TABLE_COUNT;
import static org.balvane.auditlog.format.curve.PrecomputingVerifier.NODE_CHECK_COUNT;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignatureCheck;
import org.junit.jupiter.api.Test;

class PrecomputingVerifierTest {
    private final PrecomputingVerifier verifier = new PrecomputingVerifier(Runnable::run, NODE_CHECK_COUNT);

    @Test
    void rejectsEveryAlteredSignatureBitBeforeAndAfterItBuildsATable() {
        Ed25519 key = Ed25519.generate();
        for (int bit = 0; bit < Signature.LENGTH * Byte.SIZE; bit++) {
            Bytes message = Bytes.fromUtf8("message " + bit);
            Signature signature = key.sign(message);
            byte[] altered = signature.bytes().toByteArray();
            altered[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

            assertThat(verifier.verify(key.getPublicKey(), message, signature)).isTrue();
            assertThat(verifier.verify(key.getPublicKey(), message, new Signature(Bytes.wrap(altered))))
                    .isFalse();
            assertThat(verifier.verify(key.getPublicKey(), Bytes.EMPTY, signature))
                    .isFalse();
        }
        assertThat(verifier.countTables()).isOne();
    }

    @Test
    void findsTheInvalidSignaturesAmongKeysWithAndWithoutTables() {
        List<SignatureCheck> checks = new ArrayList<>();
        for (int index = 0; index < 31; index++) {
            Ed25519 key = index % 3 == 0 ? Ed25519.generate() : useNewKey();
            Bytes message = Bytes.fromUtf8("message " + index);
            checks.add(
                    new SignatureCheck(key.getPublicKey(), message, key.sign(index % 10 == 0 ? Bytes.EMPTY : message)));
        }

        assertThat(verifier.findInvalid(checks).stream().toArray()).containsExactly(0, 10, 20, 30);
    }

    @Test
    void evictsTablesAtTheLimit() {
        for (int count = 0; count < MAX_TABLE_COUNT; count++) {
            useNewKey();
        }
        assertThat(verifier.countTables()).isEqualTo(MAX_TABLE_COUNT);

        useNewKey();
        useNewKey();

        assertThat(verifier.countTables()).isOne();
    }

    private Ed25519 useNewKey() {
        Ed25519 key = Ed25519.generate();
        Signature signature = key.sign(Bytes.EMPTY);
        for (int count = 0; count <= NODE_CHECK_COUNT; count++) {
            assertThat(verifier.verify(key.getPublicKey(), Bytes.EMPTY, signature))
                    .isTrue();
        }
        return key;
    }
}

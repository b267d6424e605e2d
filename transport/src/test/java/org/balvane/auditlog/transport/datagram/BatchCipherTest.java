package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCipherTest {
    private final SessionKey key = SessionKey.generate();
    private final BatchCipher receiver = new BatchCipher(key);

    /** With its tag, a batch of the longest short length is long, so the two providers must agree. */
    @ParameterizedTest
    @ValueSource(ints = {Feedback.LENGTH, BatchCipher.MAX_SHORT_LENGTH, 2 * BatchCipher.MAX_SHORT_LENGTH})
    void decryptsOnlyTheAuthenticBatchUnderItsNumber(int length) {
        Bytes plaintext = TestNetwork.createRandomBytes(length);
        Bytes ciphertext = new BatchCipher(key)
                .encrypt(7, Arrays.copyOf(plaintext.toByteArray(), length + BatchCipher.TAG_LENGTH), length);
        byte[] altered = ciphertext.toByteArray();
        altered[0] ^= 1;

        assertThatThrownBy(() -> receiver.decrypt(7, Bytes.wrap(altered))).isInstanceOf(FormatException.class);
        assertThatThrownBy(() -> receiver.decrypt(8, Bytes.wrap(ciphertext.toByteArray())))
                .isInstanceOf(FormatException.class);
        assertThat(receiver.decrypt(7, ciphertext)).isEqualTo(plaintext);
    }
}

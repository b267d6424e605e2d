package org.balvane.auditlog.transport.datagram;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;

/** AES-128-GCM for one direction of a session. The nonce is the batch number, which a sender never repeats. */
final class BatchCipher {
    static final int TAG_LENGTH = 16;

    private final Cipher cipher;
    private final SecretKeySpec key;
    private final ByteBuffer nonce = ByteBuffer.allocate(12);

    BatchCipher(SessionKey sessionKey) {
        key = new SecretKeySpec(sessionKey.key().toByteArray(), "AES");
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding", AmazonCorrettoCryptoProvider.INSTANCE);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM is unavailable", e);
        }
    }

    /** Encrypts the first {@code length} bytes of {@code buffer} in place and appends the tag. */
    Bytes encrypt(int batchNumber, byte[] buffer, int length) {
        try {
            initialize(Cipher.ENCRYPT_MODE, batchNumber);
            return Bytes.wrap(buffer, 0, cipher.doFinal(buffer, 0, length, buffer, 0));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM encryption failed", e);
        }
    }

    /** Overwrites {@code ciphertext} with the plaintext, and returns that. */
    Bytes decrypt(int batchNumber, Bytes ciphertext) {
        try {
            initialize(Cipher.DECRYPT_MODE, batchNumber);
            byte[] array = ciphertext.array();
            int offset = ciphertext.offset();
            return ciphertext.slice(0, cipher.doFinal(array, offset, ciphertext.length(), array, offset));
        } catch (GeneralSecurityException e) {
            throw new FormatException("batch " + batchNumber + " fails authentication", e);
        }
    }

    private void initialize(int mode, int batchNumber) throws GeneralSecurityException {
        cipher.init(
                mode,
                key,
                new GCMParameterSpec(
                        8 * TAG_LENGTH, nonce.putInt(8, batchNumber).array()));
    }
}

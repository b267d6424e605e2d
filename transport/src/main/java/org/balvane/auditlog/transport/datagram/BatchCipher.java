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

    /**
     * Up to this length the JDK's cipher is the faster one, because it makes no native call. AWS-LC takes less per byte, and
     * is fast before any compilation (journal/wake-ups.md).
     */
    static final int MAX_SHORT_LENGTH = 4096;

    private static final String ALGORITHM = "AES/GCM/NoPadding";

    private final Cipher shortCipher;
    private final Cipher longCipher;
    private final SecretKeySpec key;
    private final ByteBuffer nonce = ByteBuffer.allocate(12);

    BatchCipher(SessionKey sessionKey) {
        key = new SecretKeySpec(sessionKey.key().toByteArray(), "AES");
        try {
            shortCipher = Cipher.getInstance(ALGORITHM, "SunJCE");
            longCipher = Cipher.getInstance(ALGORITHM, AmazonCorrettoCryptoProvider.INSTANCE);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM is unavailable", e);
        }
    }

    /** Encrypts the first {@code length} bytes of {@code buffer} in place and appends the tag. */
    Bytes encrypt(int batchNumber, byte[] buffer, int length) {
        try {
            Cipher cipher = initializeCipher(Cipher.ENCRYPT_MODE, batchNumber, length);
            return Bytes.wrap(buffer, 0, cipher.doFinal(buffer, 0, length, buffer, 0));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM encryption failed", e);
        }
    }

    /** Overwrites {@code ciphertext} with the plaintext, and returns that. */
    Bytes decrypt(int batchNumber, Bytes ciphertext) {
        try {
            Cipher cipher = initializeCipher(Cipher.DECRYPT_MODE, batchNumber, ciphertext.length());
            byte[] array = ciphertext.array();
            int offset = ciphertext.offset();
            return ciphertext.slice(0, cipher.doFinal(array, offset, ciphertext.length(), array, offset));
        } catch (GeneralSecurityException e) {
            throw new FormatException("batch " + batchNumber + " fails authentication", e);
        }
    }

    private Cipher initializeCipher(int mode, int batchNumber, int length) throws GeneralSecurityException {
        Cipher cipher = length <= MAX_SHORT_LENGTH ? shortCipher : longCipher;
        cipher.init(
                mode,
                key,
                new GCMParameterSpec(
                        8 * TAG_LENGTH, nonce.putInt(8, batchNumber).array()));
        return cipher;
    }
}

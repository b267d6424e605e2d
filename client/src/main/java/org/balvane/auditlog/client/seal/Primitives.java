package org.balvane.auditlog.client.seal;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.balvane.auditlog.client.ObjectPool;
import org.balvane.auditlog.format.Bytes;
import org.bouncycastle.crypto.hpke.HPKE;
import org.jspecify.annotations.Nullable;

/** The library constructions of seal version 1. */
final class Primitives {
    static final int KEY_LENGTH = 32;
    static final int TAG_LENGTH = 16;

    private static final SecureRandom RANDOM = new SecureRandom();
    /** Each AES key encrypts one message, so the nonce is constant. */
    private static final GCMParameterSpec NONCE = new GCMParameterSpec(8 * TAG_LENGTH, new byte[12]);

    private static final ObjectPool<Primitives> INSTANCES = new ObjectPool<>(Primitives::new);

    private interface Operation {
        byte[] run(Primitives instance) throws GeneralSecurityException;
    }

    private final Mac hmac;

    /** Every entry has its own key. The JDK's provider sets one up several times slower, and needs thousands of calls to use the processor's AES. */
    private final Cipher decryptor = createCipher();

    private Cipher encryptor = createCipher();

    private Bytes lastEncryptionKey = Bytes.EMPTY;

    private Primitives() {
        try {
            hmac = Mac.getInstance("HmacSHA256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("HMAC is unavailable", e);
        }
    }

    private static Cipher createCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding", AmazonCorrettoCryptoProvider.INSTANCE);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM is unavailable", e);
        }
    }

    static Bytes generateRandom(int length) {
        byte[] bytes = new byte[length];
        RANDOM.nextBytes(bytes);
        return Bytes.wrap(bytes);
    }

    /** Returns RFC 9180's base mode with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-256-GCM. */
    static HPKE createHpke() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
    }

    /**
     * Returns RFC 5869's HKDF-Expand with SHA-256; {@code length} is a multiple of {@link #KEY_LENGTH}. The JDK's own looks up
     * a provider in every call (journal/archive-queries.md).
     */
    static Bytes expandKey(Bytes key, Bytes info, int length) {
        return run(instance -> {
            Mac hmac = instance.hmac;
            hmac.init(toSecretKey(key, hmac.getAlgorithm()));
            byte[] output = new byte[length];
            for (int offset = 0; offset < length; offset += KEY_LENGTH) {
                if (offset > 0) {
                    hmac.update(output, offset - KEY_LENGTH, KEY_LENGTH);
                }
                hmac.update(info.array(), info.offset(), info.length());
                hmac.update((byte) (offset / KEY_LENGTH + 1));
                hmac.doFinal(output, offset);
            }
            return output;
        });
    }

    /** Returns the HMAC-SHA256 of the concatenated {@code parts}. */
    static Bytes computeHmac(Bytes key, Bytes... parts) {
        return run(instance -> {
            instance.hmac.init(toSecretKey(key, instance.hmac.getAlgorithm()));
            for (Bytes part : parts) {
                instance.hmac.update(part.array(), part.offset(), part.length());
            }
            return instance.hmac.doFinal();
        });
    }

    /** Returns {@code header} followed by the AES-256-GCM ciphertext, which authenticates the header too. */
    static Bytes encrypt(Bytes key, Bytes header, Bytes plaintext) {
        byte[] output = new byte[header.length() + plaintext.length() + TAG_LENGTH];
        header.asByteBuffer().get(output, 0, header.length());
        return run(instance -> {
            // The provider refuses to encrypt twice in a row with one key and nonce, which a repeated seal does on
            // purpose.
            if (key.equals(instance.lastEncryptionKey)) {
                instance.encryptor = createCipher();
            }
            instance.lastEncryptionKey = key;
            startCipher(instance.encryptor, Cipher.ENCRYPT_MODE, key, header)
                    .doFinal(plaintext.array(), plaintext.offset(), plaintext.length(), output, header.length());
            return output;
        });
    }

    /** Returns null if the authentication fails. */
    static @Nullable Bytes decrypt(Bytes key, Bytes header, Bytes ciphertext) {
        return INSTANCES.<@Nullable Bytes>apply(instance -> {
            try {
                return Bytes.wrap(startCipher(instance.decryptor, Cipher.DECRYPT_MODE, key, header)
                        .doFinal(ciphertext.array(), ciphertext.offset(), ciphertext.length()));
            } catch (GeneralSecurityException e) {
                return null;
            }
        });
    }

    private static Bytes run(Operation operation) {
        return INSTANCES.apply(instance -> {
            try {
                return Bytes.wrap(operation.run(instance));
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("the JDK rejected a valid key", e);
            }
        });
    }

    private static Cipher startCipher(Cipher aes, int mode, Bytes key, Bytes header) throws GeneralSecurityException {
        aes.init(mode, toSecretKey(key, "AES"), NONCE);
        aes.updateAAD(header.array(), header.offset(), header.length());
        return aes;
    }

    private static SecretKeySpec toSecretKey(Bytes key, String algorithm) {
        return new SecretKeySpec(key.array(), key.offset(), key.length(), algorithm);
    }
}

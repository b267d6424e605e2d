package org.balvane.auditlog.format;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.curve.Ecvrf;

/**
 * An Ed25519 key pair, backed by AWS-LC. That library applies the cofactorless equation and requires a canonical S, as
 * Go and OpenSSL do. There is no fallback provider, because all nodes must accept exactly the same signatures.
 */
public final class Ed25519 implements Signer {
    public static final SignatureVerifier VERIFIER = Ed25519::verify;

    private static final String ALGORITHM = "Ed25519";
    private static final int SEED_LENGTH = 32;
    private static final int MAX_CACHED_KEY_COUNT = 8192;
    private static final Bytes X509_PREFIX = Bytes.wrap(HexFormat.of().parseHex("302a300506032b6570032100"));
    private static final Bytes PKCS8_PREFIX = Bytes.wrap(HexFormat.of().parseHex("302e020100300506032b657004220420"));
    private static final Provider PROVIDER = createProvider();
    private static final Map<PublicKey, java.security.PublicKey> PARSED_KEYS = new ConcurrentHashMap<>();

    private final Bytes seed;
    private final PublicKey publicKey;
    private final PrivateKey privateKey;

    private Ed25519(Bytes seed, PublicKey publicKey) throws GeneralSecurityException {
        this.seed = seed;
        this.publicKey = publicKey;
        this.privateKey = KeyFactory.getInstance(ALGORITHM, PROVIDER)
                .generatePrivate(new PKCS8EncodedKeySpec(concatenate(PKCS8_PREFIX, seed)));
    }

    public static Ed25519 generate() {
        try {
            KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM, PROVIDER).generateKeyPair();
            return new Ed25519(
                    Bytes.wrap(pair.getPrivate().getEncoded(), PKCS8_PREFIX.length(), SEED_LENGTH),
                    new PublicKey(Bytes.wrap(pair.getPublic().getEncoded(), X509_PREFIX.length(), PublicKey.LENGTH)));
        } catch (NoSuchAlgorithmException e) {
            throw createLoadingFailure();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Ed25519 key generation failed", e);
        }
    }

    /** Parses the output of {@link #exportPrivateKey}. */
    public static Ed25519 importPrivateKey(String text) {
        List<String> fields = List.of(text.strip().split(" ", -1));
        if (fields.size() != 2 || !fields.getFirst().equals("auditlog-private-key-v1")) {
            throw new FormatException("expected a line that starts with 'auditlog-private-key-v1'");
        }
        try {
            Decoder decoder = new Decoder(Bytes.fromBase64(fields.getLast()));
            Ed25519 key = new Ed25519(decoder.readRaw(SEED_LENGTH), PublicKey.readFrom(decoder));
            if (!verify(key.publicKey, Bytes.EMPTY, key.sign(Bytes.EMPTY))) {
                throw new FormatException("the private key does not match its public key");
            }
            return key;
        } catch (NoSuchAlgorithmException e) {
            throw createLoadingFailure();
        } catch (GeneralSecurityException e) {
            throw new FormatException("invalid Ed25519 private key", e);
        }
    }

    /** Returns one line with the seed and the public key. */
    public String exportPrivateKey() {
        return "auditlog-private-key-v1 "
                + Bytes.wrap(concatenate(seed, publicKey.bytes())).toBase64() + "\n";
    }

    @Override
    public PublicKey getPublicKey() {
        return publicKey;
    }

    @Override
    public Signature sign(Bytes message) {
        try {
            java.security.Signature engine = java.security.Signature.getInstance(ALGORITHM, PROVIDER);
            engine.initSign(privateKey);
            engine.update(message.array(), message.offset(), message.length());
            return new Signature(Bytes.wrap(engine.sign()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Ed25519 signing failed", e);
        }
    }

    @Override
    public VrfOutput evaluateVrf(Bytes input) {
        return Ecvrf.evaluate(seed, publicKey, input);
    }

    private static boolean verify(PublicKey key, Bytes message, Signature signature) {
        try {
            java.security.Signature engine = java.security.Signature.getInstance(ALGORITHM, PROVIDER);
            engine.initVerify(parsePublicKey(key));
            engine.update(message.array(), message.offset(), message.length());
            return engine.verify(signature.bytes().array(), signature.bytes().offset(), Signature.LENGTH);
        } catch (NoSuchAlgorithmException e) {
            throw createLoadingFailure();
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private static java.security.PublicKey parsePublicKey(PublicKey key) throws GeneralSecurityException {
        java.security.PublicKey parsed = PARSED_KEYS.get(key);
        if (parsed == null) {
            parsed = KeyFactory.getInstance(ALGORITHM, PROVIDER)
                    .generatePublic(new X509EncodedKeySpec(concatenate(X509_PREFIX, key.bytes())));
            if (PARSED_KEYS.size() >= MAX_CACHED_KEY_COUNT) {
                PARSED_KEYS.clear();
            }
            PARSED_KEYS.put(key, parsed);
        }
        return parsed;
    }

    private static byte[] concatenate(Bytes first, Bytes second) {
        return new Encoder().writeRaw(first).writeRaw(second).toBytes().toByteArray();
    }

    private static Provider createProvider() {
        // Keys from the provider's own factory stay in native memory; JDK keys would be converted on every call.
        System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
        return new AmazonCorrettoCryptoProvider();
    }

    private static IllegalStateException createLoadingFailure() {
        Throwable cause = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
        return new IllegalStateException(
                "cannot load the native library for Ed25519 (" + cause
                        + "); if java.io.tmpdir is mounted noexec, set it to another directory",
                cause);
    }
}

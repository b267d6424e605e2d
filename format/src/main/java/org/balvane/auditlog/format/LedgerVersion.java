package org.balvane.auditlog.format;

/** The versions of the rules by which a log is replayed. Genesis names the first, and a {@link LedgerUpgrade} each later one. */
public final class LedgerVersion {
    public static final int OLDEST = 1;
    public static final int NEWEST = 4;

    private static final Bytes NONCE_PREFIX = Bytes.fromUtf8("ledger-version");

    private LedgerVersion() {}

    /**
     * Returns a genesis nonce that names {@code version}. The genesis hash covers the nonce, so every version shares one
     * configuration encoding, and a verifier of receipts need not know the version.
     */
    public static Hash createGenesisNonce(int version, long firstRandomWord, long secondRandomWord) {
        return Hash.fromBytes(new Encoder()
                .writeRaw(NONCE_PREFIX)
                .writeU16(version)
                .writeI64(firstRandomWord)
                .writeI64(secondRandomWord)
                .toBytes());
    }

    /** Returns the version of every shard at height 0; {@link #OLDEST} if the nonce of {@code genesis} names none. */
    public static int readInitialVersion(Configuration genesis) {
        Decoder nonce = new Decoder(genesis.previousHash().toBytes());
        return nonce.readRaw(NONCE_PREFIX.length()).equals(NONCE_PREFIX) ? checkSupported(nonce.readU16()) : OLDEST;
    }

    public static String describeUnknownVersion(int version) {
        return "ledger version " + version + " needs a newer release; " + Release.NAME + " implements versions up to "
                + NEWEST;
    }

    public static int checkSupported(int version) {
        if (version > NEWEST) {
            throw new FormatException(describeUnknownVersion(version));
        }
        return FormatException.checkRange("the ledger version", version, OLDEST, NEWEST);
    }
}

package org.balvane.auditlog.format;

/** Size limits of format version 1. */
public final class Limits {
    public static final int MIN_MEMBER_COUNT = 4;
    public static final int MAX_MEMBER_COUNT = 100;
    public static final int MAX_SHARD_COUNT = 1024;
    /** Of a configuration's signed message. The signature library throws on any longer message. */
    public static final int MAX_CONFIGURATION_BYTES = 1024 * 1024;

    public static final int MAX_ENTRY_BYTES = 256 * 1024;
    /** Leaves room for the envelope around {@link #MAX_ENTRY_BYTES} of incompressible content. */
    public static final int MAX_SEALED_ENTRY_BYTES = MAX_ENTRY_BYTES + 2048;

    public static final int MAX_KEY_BYTES = 256;

    /** Encoded size of a bundle that a producer submits. A block may hold longer, concatenated bundles. */
    public static final int MAX_SUBMITTED_BUNDLE_BYTES = 512 * 1024;

    public static final int MAX_PAYLOAD_BYTES = 8 * 1024 * 1024;

    /** Bounds the hashes that one block adds, which would otherwise be ten times the size of its tiny entries. */
    public static final int MAX_BLOCK_ENTRY_COUNT = 32 * 1024;

    /** Bounds the signature checks of one block. */
    public static final int MAX_BLOCK_BUNDLE_COUNT = 1024;

    public static final int MAX_BLOCK_RECORD_COUNT = 256;

    /** Applies separately to a member's certified clients and to its producers; bounds the ledger state. */
    public static final int MAX_PRODUCERS_PER_MEMBER = 1024;

    /** From ledger version 2. Keeps one client from using up its member's producers. */
    public static final int MAX_STREAMS_PER_CLIENT = 128;

    /** Of one member's {@link ClientRevocation} records in one shard; bounds the ledger state. */
    public static final int MAX_REVOCATIONS_PER_EPOCH = 1024;

    private Limits() {}
}

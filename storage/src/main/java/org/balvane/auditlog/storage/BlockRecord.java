package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;

/**
 * The body of a BLOCK record: the signed header, the first 4 bytes of each leaf hash, and the payload. A header commits
 * only to each bundle's last leaf, so the prefixes are what locates an altered entry inside a bundle.
 */
final class BlockRecord {
    /** An upper bound on the encoded length of a signed header. */
    static final int MAX_HEADER_BYTES = 512;

    private static final int PREFIX_BYTES = 4;

    private BlockRecord() {}

    static DiskRecord encode(Block block) {
        byte[] prefixes = new byte[block.payload().getEntryCount() * PREFIX_BYTES];
        int length = 0;
        for (Bundle bundle : block.payload().bundles()) {
            Bytes hashes = bundle.getLeafHashes();
            for (int offset = 0; offset < hashes.length(); offset += Hash.LENGTH, length += PREFIX_BYTES) {
                System.arraycopy(hashes.array(), hashes.offset() + offset, prefixes, length, PREFIX_BYTES);
            }
        }
        Encoder head = new Encoder(MAX_HEADER_BYTES + length)
                .write(block.signedHeader())
                .write(Bytes.wrap(prefixes));
        return new DiskRecord(DiskRecord.Type.BLOCK, List.of(head.toBytes(), block.encodedPayload()));
    }

    static Block decode(Decoder decoder) {
        SignedHeader header = SignedHeader.readFrom(decoder);
        readPrefixes(decoder);
        return Block.parse(header, decoder.readRaw(decoder.getRemainingLength()));
    }

    /** Reads the header of a record without checking the record's checksum. */
    static BlockHeader readHeader(ReadableFile input, DiskRecord.Frame frame) throws IOException {
        return readSignedHeader(input, frame).header();
    }

    /** Like {@link #readHeader}, with the leader's signature. */
    static SignedHeader readSignedHeader(ReadableFile input, DiskRecord.Frame frame) throws IOException {
        return SignedHeader.readFrom(new Decoder(frame.readBodyPrefix(input, MAX_HEADER_BYTES)));
    }

    /**
     * Returns the position in the block of the first entry that is missing, malformed or differs from its stored
     * prefix, or empty if there is none. Unlike {@link #decode}, this reads a malformed {@code body} up to the error.
     */
    static OptionalInt findFirstAlteredEntry(Bytes body) {
        int position = 0;
        int entryCount = 1;
        try {
            Decoder decoder = new Decoder(body);
            SignedHeader.readFrom(decoder);
            Bytes prefixes = readPrefixes(decoder);
            entryCount = prefixes.length() / PREFIX_BYTES;
            decoder.readList("control record", Limits.MAX_BLOCK_RECORD_COUNT, ControlRecord.CODEC::readFrom);
            for (int bundleCount = decoder.readU32(); bundleCount > 0; bundleCount--) {
                ProducerId producer = ProducerId.readFrom(decoder);
                ProducerState start = ProducerState.readFrom(decoder);
                Hash leafHash = start.lastLeafHash();
                int count = decoder.readU32();
                for (int i = 0; i < count; i++, position++) {
                    Entry entry = Entry.readFrom(decoder);
                    leafHash = new Leaf(
                                    producer,
                                    start.nextSequence() + i,
                                    leafHash,
                                    Hash.compute(entry.data()),
                                    entry.key())
                            .computeHash();
                    if (position >= entryCount
                            || !prefixes.slice(position * PREFIX_BYTES, PREFIX_BYTES)
                                    .equals(leafHash.toBytes().slice(0, PREFIX_BYTES))) {
                        return OptionalInt.of(position);
                    }
                }
                Signature.readFrom(decoder);
            }
        } catch (FormatException e) {
            return OptionalInt.of(Math.clamp(position, 0, Math.max(entryCount - 1, 0)));
        }
        return position < entryCount ? OptionalInt.of(position) : OptionalInt.empty();
    }

    private static Bytes readPrefixes(Decoder decoder) {
        return decoder.readBytes("leaf hash prefixes", Limits.MAX_BLOCK_ENTRY_COUNT * PREFIX_BYTES);
    }
}

package org.balvane.auditlog.checker.proof;

import java.util.Base64;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.stream.IntStream;

/** The fields of a block header that the promises depend on. */
public final class Header {
    final byte[] genesisHash;
    final int shard;
    final int epoch;
    final long term;
    final int leader;
    final long bootId;
    final long startHeight;
    final long height;
    final String parentHash;
    final byte[] payloadHash;
    final long treeSize;
    final byte[] treeRoot;
    final long timeMillis;
    final long window;
    final BitSet bannedMembers;
    final int handover;
    final byte[] message;
    final String hash;

    Header(Input input) {
        int start = input.getPosition();
        genesisHash = input.readHash();
        shard = input.readU16();
        epoch = input.readU32();
        term = input.readU64();
        leader = input.readU16();
        bootId = input.readU64();
        startHeight = input.readU64();
        height = input.readU64();
        parentHash = Hashes.formatHex(input.readHash());
        payloadHash = input.readHash();
        input.readSlice(4 + 1 + Hashes.LENGTH); // payload_length, data_chunk_count, chunk_root
        treeSize = input.readU64();
        treeRoot = input.readHash();
        input.readHash(); // state_hash
        timeMillis = input.readU64();
        window = input.readU64();
        input.readSlice(16); // eligible
        bannedMembers = input.readMemberSet();
        handover = input.readU8();
        message = Epoch.createMessage(4, input.copyFrom(start));
        hash = Hashes.formatHex(Hashes.computeHash(message));
    }

    public long getHeight() {
        return height;
    }

    public long getTerm() {
        return term;
    }

    /** Returns the code of the reason why this block ends its term, or 0. */
    public int getHandover() {
        return handover;
    }

    public int getLeader() {
        return leader;
    }

    public String getHash() {
        return hash;
    }

    public boolean startsTerm() {
        return height == startHeight;
    }

    public IntStream getBannedMembers() {
        return bannedMembers.stream();
    }

    String formatCheckpoint() {
        return formatCheckpoint(
                genesisHash,
                shard,
                treeSize,
                treeRoot,
                epoch,
                height,
                HexFormat.of().parseHex(hash));
    }

    static String formatCheckpoint(
            byte[] genesisHash, int shard, long treeSize, byte[] treeRoot, int epoch, long height, byte[] headerHash) {
        Base64.Encoder base64 = Base64.getEncoder();
        return "auditlog/%s/%d\n%d\n%s\nblock/v1 %d %d %s\n"
                .formatted(
                        Hashes.formatHex(genesisHash),
                        shard,
                        treeSize,
                        base64.encodeToString(treeRoot),
                        epoch,
                        height,
                        base64.encodeToString(headerHash));
    }

    /** Returns whether both headers are of one term and leader, and cannot lie on one chain. */
    boolean conflictsWith(Header other) {
        if (other.height < height) {
            return other.conflictsWith(this);
        }
        if (shard != other.shard || epoch != other.epoch || term != other.term || leader != other.leader) {
            return false;
        }
        if (height == other.height) {
            return !hash.equals(other.hash);
        }
        return bootId != other.bootId
                || startHeight != other.startHeight
                || handover != 0
                || (height + 1 == other.height && !other.parentHash.equals(hash));
    }
}

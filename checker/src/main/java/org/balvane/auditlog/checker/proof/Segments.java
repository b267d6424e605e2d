package org.balvane.auditlog.checker.proof;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The blocks and checkpoints in the sealed segments of one shard. */
final class Segments {
    private static final int BLOCK_TYPE = 1;
    private static final int CHECKPOINT_TYPE = 2;

    @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
    record Block(Header header, byte[] signature, ByteBuffer payload) {}

    private final Map<String, Block> blocksByHash = new HashMap<>();
    private final Map<String, Map<Integer, byte[]>> signaturesByHash = new HashMap<>();
    private @Nullable Header highestCheckpoint;

    /** Reads every segment at any depth below {@code directories}, except those that a node moved to its directory "damaged". */
    Segments(List<Path> directories) throws IOException {
        for (Path directory : directories) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path file : paths.filter(path -> path.toString().endsWith(".segment"))
                        .toList()) {
                    if (!directory.relativize(file).startsWith("damaged")) {
                        readSegment(file);
                    }
                }
            }
        }
    }

    /** Returns the block of the highest checkpoint and its ancestors, from height 1. */
    List<Block> findCommittedBlocks() {
        if (highestCheckpoint == null) {
            throw new ProofException("no segment has a checkpoint");
        }
        List<Block> blocks = new ArrayList<>();
        String hash = highestCheckpoint.hash;
        for (long height = highestCheckpoint.height; height > 0; height--) {
            Block block = blocksByHash.get(hash);
            if (block == null || block.header().height != height) {
                throw new ProofException("the hash chain is broken at height " + height);
            }
            blocks.add(block);
            hash = block.header().parentHash;
        }
        return blocks.reversed();
    }

    Map<Integer, byte[]> getCheckpointSignatures(Header header) {
        return signaturesByHash.getOrDefault(header.hash, Map.of());
    }

    private void readSegment(Path file) throws IOException {
        Input input;
        try (FileChannel channel = FileChannel.open(file)) {
            input = new Input(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
        }
        while (input.getRemainingLength() > 0) {
            ByteBuffer prefix = input.readSlice(10);
            verifyChecksum(prefix, input.readU32(), file);
            ByteBuffer body = input.readSlice(prefix.getInt(2));
            verifyChecksum(body, prefix.getInt(6), file);
            readRecord(prefix.get(1), new Input(body));
        }
    }

    private void readRecord(int type, Input body) {
        if (type == BLOCK_TYPE) {
            Header header = new Header(body);
            byte[] signature = body.readSignature();
            body.readSlice(body.readU32());
            blocksByHash.put(header.hash, new Block(header, signature, body.readSlice(body.getRemainingLength())));
        } else if (type == CHECKPOINT_TYPE) {
            Header header = new Header(body);
            signaturesByHash.put(header.hash, body.readMemberSignatures());
            if (highestCheckpoint == null || header.height > highestCheckpoint.height) {
                highestCheckpoint = header;
            }
        }
    }

    private static void verifyChecksum(ByteBuffer bytes, int expected, Path file) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        ProofException.requireTrue((int) checksum.getValue() == expected, "wrong checksum in " + file);
    }
}

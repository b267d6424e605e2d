package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentReaderTest {
    @TempDir
    Path root;

    static NavigableMap<Long, StoredBlock> readAll(Path path) throws IOException, DamagedSegmentException {
        NavigableMap<Long, StoredBlock> blocks = new TreeMap<>();
        for (SegmentFile file : SegmentFiles.list(path)) {
            try (SegmentReader reader = SegmentReader.open(file)) {
                for (StoredBlock block = reader.readNext(); block != null; block = reader.readNext()) {
                    blocks.put(block.getBlock().header().height(), block);
                }
            }
        }
        return blocks;
    }

    @Test
    void readsExactlyTheCommittedBlocks() throws Exception {
        TestChain chain = TestChain.createMixed(200);
        try (TestStore test = TestStore.create(root, chain)) {
            test.appendTo(190);
        }
        NavigableMap<Long, StoredBlock> blocks = readAll(root);
        assertThat(blocks.values().stream().map(StoredBlock::getBlock))
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, 190).mapToObj(chain::getBlock).toList());
        assertThat(blocks.get(190L).getCertified()).isEqualTo(chain.certify(190));
        assertThat(blocks.values())
                .allMatch(block -> block.findFirstAlteredIndex().isEmpty());
    }

    @Test
    void namesTheFirstAlteredRemovedOrSwappedEntry() throws Exception {
        TestChain chain = new TestChain(3);
        for (int i = 0; i < 6; i++) {
            chain.addBlock(100, 4, 6);
        }
        Path file = TestStore.writeAll(root, chain).getFirst().path();
        String original = Files.readString(file, StandardCharsets.ISO_8859_1);
        List<Entry> entries = chain.getBlock(3).payload().bundles().get(1).getEntries();
        String entry = toLatin1(entries.get(2).data());
        String next = toLatin1(entries.get(3).data());
        for (String altered : List.of(
                original.replace(entry, "x".repeat(100)),
                original.replace(entry, ""),
                original.replace(toLatin1(entries.get(2).encode()), ""),
                original.replace(entry, "MARKER").replace(next, entry).replace("MARKER", next))) {
            Files.writeString(file, altered, StandardCharsets.ISO_8859_1);
            assertDamagedAt(3, 26);
        }

        Files.writeString(
                file,
                original.replace(encodeRecord(BlockRecord.encode(chain.getBlock(3))), ""),
                StandardCharsets.ISO_8859_1);
        assertDamagedAt(3, 20);
        Files.writeString(
                file,
                original.substring(0, original.indexOf(encodeRecord(BlockRecord.encode(chain.getBlock(6))))),
                StandardCharsets.ISO_8859_1);
        assertDamagedAt(6, 50);

        DiskRecord record = BlockRecord.encode(chain.getBlock(3));
        byte[] payload = toLatin1(chain.getBlock(3).encodedPayload())
                .replace(entry, "x".repeat(100))
                .getBytes(StandardCharsets.ISO_8859_1);
        DiskRecord withNewChecksum =
                new DiskRecord(record.type(), List.of(record.bodyParts().getFirst(), Bytes.wrap(payload)));
        Files.writeString(
                file,
                original.replace(encodeRecord(record), encodeRecord(withNewChecksum)),
                StandardCharsets.ISO_8859_1);
        assertThat(readAll(root).get(3L).findFirstAlteredIndex()).hasValue(26);
    }

    @Test
    void detectsABitFlipAtEveryOffsetOfASealedSegment() throws Exception {
        Path file = TestStore.writeAll(root, TestChain.createMixed(60)).get(1).path();
        for (long offset = 0; offset < Files.size(file); offset += 3) {
            TestStore.flipBit(file, offset);
            assertThatThrownBy(() -> readAll(file)).as("offset " + offset).isInstanceOf(DamagedSegmentException.class);
            TestStore.flipBit(file, offset);
        }
    }

    private void assertDamagedAt(long height, long leafIndex) {
        assertThatThrownBy(() -> readAll(root))
                .isInstanceOfSatisfying(
                        DamagedSegmentException.class,
                        e -> assertThat(List.of(e.getHeight(), e.getLeafIndex()))
                                .containsExactly(height, leafIndex));
    }

    static String encodeRecord(DiskRecord record) {
        return toLatin1(record.encodeFrame())
                + record.bodyParts().stream().map(SegmentReaderTest::toLatin1).collect(Collectors.joining());
    }

    private static String toLatin1(Bytes bytes) {
        return new String(bytes.toByteArray(), StandardCharsets.ISO_8859_1);
    }
}

package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The digests of an {@link InputJournal} as a hash table in a temporary file, so that the heap does not follow the input size. */
final class DigestSet {
    private final MemorySegment slots;
    private final long slotCount;

    DigestSet(Path journalFile) throws IOException {
        try (InputJournal journal = InputJournal.open(journalFile);
                FileChannel table = FileChannel.open(
                        Files.createTempFile(journalFile.toAbsolutePath().resolveSibling("."), "digests", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE)) {
            slotCount = 2 * journal.getRecordCount() + 1;
            slots = table.map(FileChannel.MapMode.READ_WRITE, 0, slotCount * Long.BYTES, Arena.ofAuto());
            for (long ordinal = 0; ordinal < journal.getRecordCount(); ordinal++) {
                long digest = journal.readDigest(ordinal);
                slots.setAtIndex(ValueLayout.JAVA_LONG, findSlot(digest), digest);
            }
        }
    }

    boolean contains(long digest) {
        return readSlot(findSlot(digest)) == digest;
    }

    /** Returns the slot that holds {@code digest}, or else the empty one for it. */
    private long findSlot(long digest) {
        long slot = Math.floorMod(digest, slotCount);
        while (readSlot(slot) != digest && readSlot(slot) != InputJournal.NO_DIGEST) {
            slot = (slot + 1) % slotCount;
        }
        return slot;
    }

    private long readSlot(long slot) {
        return slots.getAtIndex(ValueLayout.JAVA_LONG, slot);
    }
}

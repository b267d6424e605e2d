package org.balvane.auditlog.testkit.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.storage.DamagedSegmentException;
import org.jspecify.annotations.Nullable;

/** The content of the longest honest log that verifies. P3 and P4 tie every other honest log to it. */
final class ReferenceLog {
    /** From height 1. */
    final List<BlockHeader> headers = new ArrayList<>();
    /** By index. */
    final List<Hash> entryHashes = new ArrayList<>();

    final List<Evidence> evidence = new ArrayList<>();

    static ReferenceLog read(NodeLog log) throws IOException {
        ReferenceLog reference = new ReferenceLog();
        try {
            NodeLog.readBlocks(log.directory(), reference::addBlock);
        } catch (DamagedSegmentException e) {
            throw new IOException(log.directory() + " changed after it was verified", e);
        }
        return reference;
    }

    void addBlock(Block block) {
        if (block.header().height() <= headers.size()) {
            return;
        }
        headers.add(block.header());
        for (Bundle bundle : block.payload().bundles()) {
            for (Entry entry : bundle.getEntries()) {
                entryHashes.add(Hash.compute(entry.data()));
            }
        }
        block.payload().records().stream()
                .filter(Evidence.class::isInstance)
                .forEach(record -> evidence.add((Evidence) record));
    }

    @Nullable
    BlockHeader findHeader(long height) {
        return height >= 1 && height <= headers.size() ? headers.get((int) height - 1) : null;
    }

    @Nullable
    String findEntryHash(long index) {
        return index >= 0 && index < entryHashes.size()
                ? entryHashes.get((int) index).toString()
                : null;
    }
}

package org.balvane.auditlog.testkit.history;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.AuditOptions;
import org.balvane.auditlog.audit.SegmentInventory;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.DamagedSegmentException;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoredBlock;

/**
 * The final log in the data directory of a stopped node.
 *
 * @param problems why the offline audit rejects it; empty if it verifies from genesis
 * @param headers by height, as far as they are readable
 */
record NodeLog(int member, Path directory, List<String> problems, NavigableMap<Long, BlockHeader> headers) {
    static NodeLog read(int member, Path directory, ConfigurationChain chain) {
        List<String> problems = new ArrayList<>();
        NavigableMap<Long, BlockHeader> headers = new TreeMap<>();
        try {
            AuditOptions options = new AuditOptions(List.of(), false, Instant.MAX, false, false);
            Audit.run(chain, SegmentInventory.scan(List.of(directory)), options, _ -> {})
                    .findings()
                    .forEach(finding -> problems.add(finding.toString()));
            readBlocks(directory, block -> headers.put(block.header().height(), block.header()));
        } catch (IOException | VerificationException | FormatException e) {
            problems.add(e.toString());
        }
        return new NodeLog(member, directory, problems, headers);
    }

    /** Visits the blocks of each segment in order. Segments may overlap, so a block may come twice. */
    static void readBlocks(Path directory, Consumer<Block> visitor) throws IOException, DamagedSegmentException {
        for (SegmentFile file : SegmentFiles.list(directory)) {
            try (SegmentReader reader = SegmentReader.open(file)) {
                for (StoredBlock stored = reader.readNext(); stored != null; stored = reader.readNext()) {
                    visitor.accept(stored.getBlock());
                }
            }
        }
    }

    long getHeight() {
        return headers.isEmpty() ? 0 : headers.lastKey();
    }
}

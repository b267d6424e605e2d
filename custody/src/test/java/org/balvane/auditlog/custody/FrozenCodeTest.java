package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoredBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repair must reproduce a certified fragment root. A failure means that ranges which an earlier release coded could not be repaired. */
class FrozenCodeTest {
    private static final Path VECTORS = Path.of(System.getProperty("auditlog.root"), "vectors/v3/upgraded");

    @TempDir
    private Path directory;

    @Test
    void aFrozenLogCodesToTheFrozenRoots() throws Exception {
        ConfigurationChain chain = GenesisFile.read(VECTORS.resolve("genesis.json"));
        RangeWriter.Target target = new RangeWriter.Target(0, chain.getEpoch(), new CodeParameters(17), List.of(30));
        List<CertifiedRange> runs = new ArrayList<>();
        List<BlockHeader> uncertified = new ArrayList<>();
        try (RangeWriter writer = new RangeWriter(
                new Disk(),
                directory.resolve("range"),
                target,
                RangeStart.of(LedgerState.createGenesis(chain, 0)),
                27,
                _ -> {})) {
            for (SegmentFile file : SegmentFiles.list(VECTORS.resolve("logs/data-directory"))) {
                try (SegmentReader reader = SegmentReader.open(file)) {
                    for (StoredBlock stored = reader.readNext(); stored != null; stored = reader.readNext()) {
                        writer.appendBlock(stored.getBlock());
                        if (stored.getCertified() == null) {
                            uncertified.add(stored.getBlock().header());
                        } else {
                            runs.add(new CertifiedRange(List.copyOf(uncertified), stored.getCertified()));
                            uncertified.clear();
                        }
                    }
                }
            }

            Custody custody = writer.finish(runs);

            assertThat(custody.range().getEntryCount()).isEqualTo(27);
            assertThat(custody.range().keyRoot())
                    .hasToString("235566af970e6c40b75047b8933ec7b37b3ff2c1152f7ca0daa68e63e63d6c6c");
            assertThat(custody.fragmentRoot())
                    .hasToString("246372ec245820c128913e3ffe0504d43318ef5cae390a608c5055eb6847a36d");
        }
    }
}

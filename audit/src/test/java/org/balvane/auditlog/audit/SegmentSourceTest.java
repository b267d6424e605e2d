package org.balvane.auditlog.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentSourceTest {
    @Test
    void opensASegmentThatWasSealedAfterItWasListed(@TempDir Path directory) throws Exception {
        TestChain chain = new TestChain(new TestCluster(4, 1), 0);
        while (chain.getHeight() < 24) {
            chain.appendEntries(10, 300);
        }
        TestLogs.writeLog(directory, chain);
        SegmentFile sealed = SegmentFiles.list(directory).getFirst();
        SegmentFile listed = new SegmentFile(sealed.path().resolveSibling("renamed"), sealed.firstHeight(), null, 0);

        try (SegmentReader reader = Objects.requireNonNull(SegmentSource.openListed(listed))) {
            assertThat(reader.readSignedHeaders(true))
                    .contains(chain.getBlock(1).signedHeader());
        }

        Files.delete(sealed.path());
        assertThat(SegmentSource.openListed(listed)).isNull();
        assertThatThrownBy(() -> SegmentSource.openListed(sealed)).isInstanceOf(NoSuchFileException.class);
    }
}

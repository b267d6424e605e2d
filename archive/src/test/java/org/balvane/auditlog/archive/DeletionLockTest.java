package org.balvane.auditlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.SegmentRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletionLockTest {
    @TempDir
    private Path directory;

    @Test
    @ExpectedFailure(message = "the expiry sees the member, or the prune sees the lock")
    void twoMachinesThatCacheListingsNoticeEachOther() throws Exception {
        SegmentRange range = new SegmentRange(1, 10, 0, 10);
        Archive expiring = mountWithCache();
        Archive pruning = mountWithCache();
        ArchiveListing listing = ArchiveListing.read(expiring, 0);
        listing.reloadMembers();
        assertThat(DeletionLock.findHeld(pruning, 0, range, "newcomer")).isEmpty();

        try (DeletionLock _ = DeletionLock.acquire(expiring, 0, range.lastHeight(), Map.of())) {
            ArchiveListing.read(pruning, 0).registerMember("newcomer");
            listing.reloadMembers();

            assertThat(listing.getMemberNames().contains("newcomer")
                            || DeletionLock.findHeld(pruning, 0, range, "newcomer")
                                    .isPresent())
                    .as("the expiry sees the member, or the prune sees the lock")
                    .isTrue();
        }
    }

    /** Returns one machine's view of the archive, in which a repeated listing misses other machines' changes. */
    private Archive mountWithCache() throws IOException {
        Archive shared = new DirectoryArchive(directory);
        Map<String, List<Archive.StoredFile>> listings = new HashMap<>();
        return (Archive) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Archive.class}, (_, method, arguments) -> {
                    if (method.getName().equals("listFiles") && arguments[0] instanceof String prefix) {
                        listings.putIfAbsent(prefix, shared.listFiles(prefix));
                        return listings.get(prefix);
                    }
                    return method.invoke(shared, arguments);
                });
    }
}

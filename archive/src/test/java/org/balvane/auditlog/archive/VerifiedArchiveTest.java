package org.balvane.auditlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifiedArchiveTest {
    @Test
    void anExistingSegmentIsSyncedBeforeItsMarkerIsWritten(@TempDir Path directory) throws Exception {
        Path vectors = Path.of(System.getProperty("auditlog.root"), "vectors", "v1");
        SegmentFile segment =
                SegmentFiles.list(vectors.resolve("logs/data-directory")).getFirst();
        Archive store = new DirectoryArchive(directory);
        store.upload(Archive.getKey(0, segment.range()), segment.path());
        List<String> methodNames = new ArrayList<>();
        Archive recording = (Archive) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Archive.class}, (_, method, arguments) -> {
                    methodNames.add(method.getName());
                    return method.invoke(store, arguments);
                });
        try (VerifiedArchive archive =
                new VerifiedArchive(GenesisFile.read(vectors.resolve("genesis.json")), recording)) {
            archive.confirmCopy(0, segment.range(), null, (_, _) -> {});
        }
        assertThat(methodNames).containsSubsequence("syncFile", "writeFile");
    }
}

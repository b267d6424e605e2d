package org.balvane.auditlog.client.seal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The sealer and opener of one client. Each is loaded on first use, so a client needs only the keys that it uses. Thread-safe. */
public final class AutomaticSealing {
    private record LoadedOpener(Opener opener, @Nullable FileTime directoryTime) {}

    private final SealingDirectory directory;
    private final int shardCount;
    private volatile @Nullable Sealer sealer;
    private volatile @Nullable LoadedOpener loadedOpener;

    public AutomaticSealing(SealingDirectory directory, int shardCount) {
        this.directory = directory;
        this.shardCount = shardCount;
    }

    /**
     * Returns whether {@code entry} is the result of a {@link Sealer}. Its data alone does not show that, because content may start
     * with any bytes; its key must be a tag too, which no text is.
     *
     * @throws FormatException for a result of {@link Sealer#sealForSpool}, which must not reach the log
     */
    public static boolean isSealerResult(Entry entry) {
        if (!KeyTagger.isTag(entry.key()) || !Entry.isSealed(entry.data())) {
            return false;
        }
        var _ = SealedData.parse(entry.data());
        return true;
    }

    public Sealer getSealer() throws IOException {
        Sealer loaded = sealer;
        if (loaded == null) {
            try {
                loaded = directory.createSealer(shardCount);
            } catch (FormatException e) {
                throw new IOException(e.getMessage(), e);
            }
            sealer = loaded;
        }
        return loaded;
    }

    /** Returns an opener with the identities that the directory has now. */
    public Opener getOpener() throws IOException {
        FileTime directoryTime = Files.exists(directory.path()) ? Files.getLastModifiedTime(directory.path()) : null;
        LoadedOpener loaded = loadedOpener;
        if (loaded == null || !Objects.equals(loaded.directoryTime(), directoryTime)) {
            loaded = new LoadedOpener(directory.createOpener(), directoryTime);
            loadedOpener = loaded;
        }
        return loaded.opener();
    }
}

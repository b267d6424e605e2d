package org.balvane.auditlog.archive;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.jspecify.annotations.Nullable;

/** Moves segments to and from an archive, verifying each copy from genesis. */
public final class VerifiedArchive implements Closeable {
    private static final int COMPARISON_CHUNK_BYTES = 16 * 1024;

    private final ConfigurationChain genesis;
    private final Archive archive;

    public interface CopyUser {
        void accept(SegmentFile copy, VerifiedSegment content) throws IOException, VerificationException;
    }

    public VerifiedArchive(ConfigurationChain genesis, Archive archive) {
        this.genesis = genesis;
        this.archive = archive;
    }

    /** Returns the value of a {@code --shard} option, or all shards if it is null. */
    public List<Integer> selectShards(@Nullable Integer shard) {
        int shardCount = genesis.getNewest().shardCount();
        return shard == null
                ? IntStream.range(0, shardCount).boxed().toList()
                : List.of(FormatException.checkRange("--shard", shard, 0, shardCount - 1));
    }

    /** Opens all of {@code paths} first, so that a wrong one is refused before anything changes. */
    public List<DataDirectory> openDataDirectories(List<Path> paths) throws IOException {
        List<DataDirectory> directories = new ArrayList<>();
        for (Path path : paths) {
            DataDirectory directory = DataDirectory.open(path);
            if (!directory.getOrigin().genesisHash().equals(genesis.getGenesisHash())) {
                throw new ArchiveRefusalException(path + " belongs to cluster "
                        + directory.getOrigin().genesisHash() + "; --genesis names " + genesis.getGenesisHash());
            }
            for (SegmentFile file : directory.listSealedSegments()) {
                refuseSameFile(directory.getOrigin().shard(), file);
            }
            directories.add(directory);
        }
        return directories;
    }

    public ConfigurationChain getGenesis() {
        return genesis;
    }

    public ArchiveListing readListing(int shard) throws IOException {
        return ArchiveListing.read(archive, shard);
    }

    /** Returns the verified state after the segment of {@code range}. */
    public LedgerState readEndState(int shard, SegmentRange range) throws IOException, VerificationException {
        String key = Archive.getKey(shard, range);
        return archive.useFile(
                        key,
                        path -> Optional.ofNullable(Audit.readEndState(genesis, SegmentFile.ofSealed(path, range))))
                .orElseThrow(() -> new NoSuchFileException(key + " in " + archive));
    }

    public Archive getStore() {
        return archive;
    }

    public void uploadExpiry(Expiry expiry) throws IOException, VerificationException {
        uploadAndCompare(expiry.getArchiveKey(), expiry.text().getBytes(StandardCharsets.UTF_8));
    }

    public ScrubCursor getScrubCursor(int shard) {
        return new ScrubCursor(archive, shard);
    }

    public DeletionLock lockForDeletion(Expiry expiry, Map<String, Long> heightsByMember) throws IOException {
        return DeletionLock.acquire(
                archive, expiry.header().origin().shard(), expiry.header().height(), heightsByMember);
    }

    public void deleteFile(String key) throws IOException {
        archive.deleteFile(key);
    }

    public List<String> deleteAbandonedFiles(int shard, boolean includeUnlocked) throws IOException {
        return archive.deleteAbandonedFiles(Archive.getPrefix(shard), includeUnlocked);
    }

    /**
     * Reads a segment that an earlier run has verified, and checks its checksums. That needs no free space. Returns false if the
     * segment is in cold storage, is readable only by another account, or has been deleted since the listing.
     */
    public boolean scrubCopy(Archive.StoredFile segment) throws IOException, VerificationException {
        try {
            archive.dropCachedContent(segment.key());
            try (InputStream content = archive.openStream(segment.key())) {
                SegmentFiles.checkChecksums(content, segment.size());
            }
            return true;
        } catch (FormatException e) {
            throw new VerificationException(segment.key() + " in " + archive + " has decayed: " + e.getMessage(), e);
        } catch (ColdStorageException | AccessDeniedException _) {
            return false;
        } catch (IOException | ArchiveRefusalException e) {
            String bucket = segment.key().substring(0, segment.key().lastIndexOf('/') + 1);
            if (archive.listFiles(bucket).contains(segment)) {
                throw new IOException("cannot read " + segment.key() + " in " + archive + ": " + e.getMessage(), e);
            }
            return false;
        }
    }

    /** Returns false if the archive has a file of that name, which stays. */
    public boolean upload(int shard, SegmentFile file) throws IOException {
        return archive.upload(Archive.getKey(shard, Objects.requireNonNull(file.range())), file.path());
    }

    /** Passes a verified temporary segment with the {@code part} of a node's {@code file} to {@code user}. */
    public void useUnexpiredPart(int shard, ArchiveListing listing, SegmentFile file, SegmentRange part, CopyUser user)
            throws IOException, VerificationException {
        try (TemporaryDirectory directory = TemporaryDirectory.create()) {
            Path path = directory.path().resolve("unexpired.segment");
            listing.writeUnexpiredPart(file, part, path);
            verifyCopy(shard, SegmentFile.ofSealed(path, part), false, user);
        } catch (FormatException e) {
            throw new VerificationException(
                    "cannot read the start of " + part + " in " + archive + ": " + e.getMessage(), e);
        }
    }

    /**
     * Throws unless the archived copy of the {@code part} of {@code file} exists, is another file, would survive a power loss, and is
     * not being deleted. The node's member must be registered first; see {@link DeletionLock}.
     */
    public void syncCopy(int shard, SegmentFile file, SegmentRange part, String memberName) throws IOException {
        refuseSameFile(shard, file);
        Optional<String> lockKey = DeletionLock.findHeld(archive, shard, part, memberName);
        if (lockKey.isPresent()) {
            throw new IOException(
                    "shard " + shard + ": an 'auditlog expire' may be deleting the copy of " + part + " in " + archive
                            + ", so that segment and later ones were kept; repeat the command after it has ended, and delete "
                            + lockKey.get() + " there only if it was killed");
        }
        archive.syncFile(Archive.getKey(shard, part));
    }

    /** Reads a segment back and verifies it. If {@code check} accepts it too, syncs it, and stores its index and then its marker. */
    public ArchiveListing.Marker confirmCopy(int shard, SegmentRange range, @Nullable Path original, CopyUser check)
            throws IOException, VerificationException {
        // The version is taken first, so that the marker does not apply to a file that changes during the read.
        Archive.StoredFile stored = archive.describeFile(Archive.getKey(shard, range));
        return createMarker(useStoredCopy(shard, range, original, (copy, content) -> {
            check.accept(copy, content);
            archive.syncFile(stored.key());
            // Two nodes' copies of one range differ in their offsets, so the node's own index may not fit.
            uploadAndCompare(Archive.getIndexKey(shard, range), SegmentFiles.buildIndex(copy.path(), range));
            archive.writeFile(createMarker(content).getKey(stored), new byte[0]);
        }));
    }

    /** Like {@link #useVerifiedCopy}, but reads the device, so that a marker or a deletion can rest on the result. */
    public VerifiedSegment useStoredCopy(int shard, SegmentRange range, @Nullable Path original, CopyUser user)
            throws IOException, VerificationException {
        archive.dropCachedContent(Archive.getKey(shard, range));
        return useVerifiedCopy(shard, range, original, user);
    }

    /**
     * Reads a segment from the archive, and passes a local file with its content to {@code user} if it verifies.
     *
     * @param original the file that the segment should be a copy of. Unless their bytes are equal, every signature is verified, since
     *     queries rely on those that an audit can skip
     */
    public VerifiedSegment useVerifiedCopy(int shard, SegmentRange range, @Nullable Path original, CopyUser user)
            throws IOException, VerificationException {
        String key = Archive.getKey(shard, range);
        if (original != null && isIdentical(key, original)) {
            return verifyCopy(shard, SegmentFile.ofSealed(original, range), false, user);
        }
        return archive.useFile(key, path -> verifyCopy(shard, SegmentFile.ofSealed(path, range), true, user));
    }

    @Override
    public void close() throws IOException {
        archive.close();
    }

    @Override
    public String toString() {
        return archive.toString();
    }

    private VerifiedSegment verifyCopy(int shard, SegmentFile copy, boolean allSignatures, CopyUser user)
            throws IOException, VerificationException {
        VerifiedSegment content;
        try {
            content = Audit.verifySegment(genesis, shard, copy, allSignatures, _ -> {});
        } catch (VerificationException e) {
            String key = Archive.getKey(shard, Objects.requireNonNull(copy.range()));
            throw new VerificationException(
                    "the copy in " + archive + " is invalid: "
                            + String.valueOf(e.getMessage()).replace(copy.path().toString(), key),
                    e);
        }
        user.accept(copy, content);
        return content;
    }

    private void refuseSameFile(int shard, SegmentFile file) throws IOException {
        String key = Archive.getKey(shard, Objects.requireNonNull(file.range()));
        if (archive.isSameFile(key, file.path())) {
            throw new ArchiveRefusalException(key + " in " + archive + " is the same file as " + file.path()
                    + "; expected a copy that shares no link or mount with the data directory");
        }
    }

    private boolean isIdentical(String key, Path original) throws ColdStorageException {
        try (InputStream expected = Files.newInputStream(original)) {
            return hasContent(key, expected);
        } catch (ColdStorageException e) {
            throw e;
        } catch (IOException _) {
            // The copy is then verified by itself, which reports the error if it is the archive's.
            return false;
        }
    }

    private boolean hasContent(String key, InputStream expected) throws IOException {
        try (InputStream actual = archive.openStream(key)) {
            byte[] chunk;
            do {
                chunk = expected.readNBytes(COMPARISON_CHUNK_BYTES);
                if (!Arrays.equals(chunk, actual.readNBytes(COMPARISON_CHUNK_BYTES))) {
                    return false;
                }
            } while (chunk.length > 0);
            return true;
        }
    }

    private void uploadAndCompare(String key, byte[] content) throws IOException, VerificationException {
        archive.writeFile(key, content);
        if (!hasContent(key, new ByteArrayInputStream(content))) {
            throw new VerificationException(key + " in " + archive + " differs from what was uploaded");
        }
    }

    private static ArchiveListing.Marker createMarker(VerifiedSegment content) {
        return new ArchiveListing.Marker(
                content.checkpointDigests().getFirst().word0(),
                content.checkpointDigests().getLast().word0());
    }
}

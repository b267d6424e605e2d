package org.balvane.auditlog.cli.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.source.ArchivedShard;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ArchiveListing;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.jspecify.annotations.Nullable;

/** Moves segments to and from an archive, verifying each copy from genesis. */
final class VerifiedArchive implements Closeable {
    private final ConfigurationChain genesis;
    private final Archive archive;

    interface CopyUser {
        void accept(SegmentFile copy, VerifiedSegment content) throws IOException, VerificationException;
    }

    VerifiedArchive(ConfigurationChain genesis, Archive archive) {
        this.genesis = genesis;
        this.archive = archive;
    }

    /** Returns the value of a {@code --shard} option, or all shards if it is null. */
    List<Integer> selectShards(@Nullable Integer shard) {
        int shardCount = genesis.getNewest().shardCount();
        return shard == null
                ? IntStream.range(0, shardCount).boxed().toList()
                : List.of(FormatException.checkRange("--shard", shard, 0, shardCount - 1));
    }

    /** Opens all of {@code paths} first, so that a wrong one is refused before anything changes. */
    List<DataDirectory> openDataDirectories(List<Path> paths) throws IOException {
        List<DataDirectory> directories = new ArrayList<>();
        for (Path path : paths) {
            DataDirectory directory = DataDirectory.open(path);
            if (!directory.getOrigin().genesisHash().equals(genesis.getGenesisHash())) {
                throw new CommandException(
                        ExitCode.BAD_INPUT,
                        path + " belongs to cluster " + directory.getOrigin().genesisHash() + "; --genesis names "
                                + genesis.getGenesisHash());
            }
            directories.add(directory);
        }
        return directories;
    }

    ConfigurationChain getGenesis() {
        return genesis;
    }

    ArchiveListing readListing(int shard) throws IOException {
        return ArchiveListing.read(archive, shard);
    }

    ArchivedShard openShard(int shard) throws IOException, VerificationException {
        return ArchivedShard.open(archive, genesis, shard);
    }

    void uploadExpiry(Expiry expiry) throws IOException, VerificationException {
        try (TemporaryDirectory directory = TemporaryDirectory.create()) {
            uploadAndCompare(
                    expiry.getArchiveKey(), Files.writeString(directory.path().resolve("record"), expiry.text()));
        }
    }

    void deleteExpiredFiles(Expiry expiry) throws IOException {
        for (String key : readListing(expiry.header().origin().shard()).listExpiredKeys(expiry)) {
            archive.deleteFile(key);
        }
    }

    void upload(int shard, SegmentFile file) throws IOException {
        archive.upload(Archive.getKey(shard, Objects.requireNonNull(file.range())), file.path());
    }

    /** Reads a segment back and verifies it. If {@code check} accepts it too, stores its index and then its marker. */
    ArchiveListing.Marker confirmCopy(int shard, SegmentRange range, CopyUser check)
            throws IOException, VerificationException {
        // The version is taken first, so that the marker does not apply to a file that changes during the read.
        Archive.StoredFile stored = archive.describeFile(Archive.getKey(shard, range));
        return createMarker(useVerifiedCopy(shard, range, (copy, content) -> {
            check.accept(copy, content);
            // Two nodes' copies of one range differ in their offsets, so the node's own index may not fit.
            Path index = copy.path().resolveSibling("index");
            SegmentFiles.writeIndex(copy.path(), range, index);
            uploadAndCompare(Archive.getIndexKey(shard, range), index);
            archive.upload(createMarker(content).getKey(stored), Files.createFile(index.resolveSibling("marker")));
        }));
    }

    /** Reads a segment from the archive into a temporary file, and passes that to {@code user} if it verifies. */
    VerifiedSegment useVerifiedCopy(int shard, SegmentRange range, CopyUser user)
            throws IOException, VerificationException {
        try (TemporaryDirectory directory = TemporaryDirectory.create()) {
            Path path = directory.path().resolve("copy");
            String key = Archive.getKey(shard, range);
            archive.download(key, path);
            SegmentFile copy = SegmentFile.ofSealed(path, range);
            VerifiedSegment content;
            try {
                content = Audit.verifySegment(genesis, shard, copy);
            } catch (VerificationException e) {
                throw new VerificationException(
                        "the copy in " + archive + " is invalid: "
                                + String.valueOf(e.getMessage()).replace(path.toString(), key),
                        e);
            }
            user.accept(copy, content);
            return content;
        }
    }

    @Override
    public void close() throws IOException {
        archive.close();
    }

    @Override
    public String toString() {
        return archive.toString();
    }

    private void uploadAndCompare(String key, Path temporaryFile) throws IOException, VerificationException {
        archive.upload(key, temporaryFile);
        if (Files.mismatch(temporaryFile, archive.fetchFile(key, temporaryFile.resolveSibling("read-back"))) >= 0) {
            throw new VerificationException(key + " in " + archive + " differs from what was uploaded");
        }
    }

    private static ArchiveListing.Marker createMarker(VerifiedSegment content) {
        return new ArchiveListing.Marker(
                content.checkpointDigests().getFirst().word0(),
                content.checkpointDigests().getLast().word0());
    }
}

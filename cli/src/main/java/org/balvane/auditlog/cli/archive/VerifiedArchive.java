package org.balvane.auditlog.cli.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentRange;

/** Moves segments to and from an archive, verifying each copy from genesis. */
final class VerifiedArchive implements Closeable {
    private final ConfigurationChain genesis;
    private final Archive archive;

    private interface CopyUser {
        void accept(Path copy) throws IOException;
    }

    VerifiedArchive(ConfigurationChain genesis, Archive archive) {
        this.genesis = genesis;
        this.archive = archive;
    }

    int getShardCount() {
        return genesis.getNewest().shardCount();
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

    Set<SegmentRange> list(int shard) throws IOException {
        return new LinkedHashSet<>(archive.list(shard));
    }

    /** Verifies {@code file}, uploads it, and verifies what comes back. */
    void upload(int shard, SegmentFile file) throws IOException, VerificationException {
        SegmentRange range = Objects.requireNonNull(file.range());
        Audit.verifySegment(genesis, shard, file);
        archive.upload(shard, range, file.path());
        verifyCopy(shard, range);
    }

    /** Reads a segment back from the archive and verifies it. */
    void verifyCopy(int shard, SegmentRange range) throws IOException, VerificationException {
        useVerifiedCopy(shard, range, copy -> {});
    }

    /** Copies a segment to {@code target} if it verifies. */
    void download(int shard, SegmentRange range, Archive target) throws IOException, VerificationException {
        useVerifiedCopy(shard, range, copy -> target.upload(shard, range, copy));
    }

    @Override
    public void close() throws IOException {
        archive.close();
    }

    @Override
    public String toString() {
        return archive.toString();
    }

    private void useVerifiedCopy(int shard, SegmentRange range, CopyUser user)
            throws IOException, VerificationException {
        Path directory = Files.createTempDirectory("auditlog-archive");
        Path copy = directory.resolve("copy");
        try {
            archive.download(shard, range, copy);
            Audit.verifySegment(genesis, shard, SegmentFile.ofSealed(copy, range));
            user.accept(copy);
        } catch (VerificationException e) {
            String key = Archive.getKey(shard, range);
            throw new VerificationException(
                    "the copy in " + archive + " is invalid: "
                            + String.valueOf(e.getMessage()).replace(copy.toString(), key),
                    e);
        } finally {
            Files.deleteIfExists(copy);
            Files.delete(directory);
        }
    }
}

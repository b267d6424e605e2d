package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/** The range files of a data directory, read from another process and trusted in nothing. */
public record CodedDirectory(Path dataDirectory) {
    /** The signed headers after {@code start} verify up to {@code height}, as do the fragments. {@code problem} says why no later ones do. */
    public record Verdict(
            BlockHeader start, long height, @Nullable String problem) {}

    public boolean exists() {
        return Files.isDirectory(CodedLayout.of(dataDirectory).directory());
    }

    /** Returns the shard of {@code chain} that the vote file names, or -1. */
    public int findShard(ConfigurationChain chain) {
        try {
            Origin origin = DataDirectory.open(dataDirectory).getOrigin();
            return chain.findCommittee(origin, 0).origin().shard();
        } catch (IOException | FormatException | VerificationException _) {
            return -1;
        }
    }

    /** Verifies what one member can verify alone, which excludes the content of the entries. */
    public Verdict verifyHeaders(ConfigurationChain chain, int shard) throws IOException {
        BlockHeader start = LedgerState.createGenesis(chain, shard).getHeader();
        BlockHeader last = start;
        for (long number = findFirstNumber(); ; number++) {
            Path path = CodedLayout.of(dataDirectory).getRangeFile(number);
            try {
                RangeFile file = RangeFile.readBack(path, _ -> {});
                BlockHeader parent =
                        last.height() == 0 && number > 0 ? file.readHeaders().parent() : last;
                if (!parent.origin().equals(start.origin())) {
                    throw new VerificationException("it is of " + parent.origin());
                }
                BlockHeader end =
                        verifyHeaders(file, parent, chain).listHeaders().getLast();
                start = last.height() == 0 ? parent : start;
                last = end;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while verifying " + path);
            } catch (NoSuchFileException _) {
                return new Verdict(start, last.height(), null);
            } catch (IOException | FormatException | VerificationException e) {
                return new Verdict(start, last.height(), path + " is damaged: " + e.getMessage());
            }
        }
    }

    /** Returns the lowest number that has a file, or 0. */
    long findFirstNumber() throws IOException {
        return Math.max(0, CodedLayout.of(dataDirectory).findFirstNumber());
    }

    /** Returns the file of range {@code number}, which is still pending if the node stopped early, or null if there is no readable one. */
    @Nullable
    RangeFile findRangeFile(long number) {
        CodedLayout layout = CodedLayout.of(dataDirectory);
        Path path = layout.getRangeFile(number);
        try {
            RangeFile file = RangeFile.open(Files.exists(path) ? path : layout.getPendingFile());
            return file.getCustody().range().number() == number ? file : null;
        } catch (IOException | FormatException _) {
            return null;
        }
    }

    /** Returns the headers of {@code file} if they are authentic and follow {@code parent}. */
    static RangeHeaders verifyHeaders(RangeFile file, BlockHeader parent, ConfigurationChain chain)
            throws IOException, VerificationException {
        RangeHeaders headers = file.readHeaders();
        headers.verify(file.getCustody().range(), chain, parent.origin().shard());
        if (!headers.parent().equals(parent)) {
            throw new VerificationException("its headers do not follow height " + parent.height());
        }
        return headers;
    }
}

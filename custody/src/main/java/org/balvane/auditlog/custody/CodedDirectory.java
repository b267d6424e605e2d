package org.balvane.auditlog.custody;

import org.balvane.auditlog.storage.Disk;
import java.io.UncheckedIOException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/** The range files of a data directory or of one node's directory in a {@link FragmentStore}, read from another process and trusted in nothing. */
public record CodedDirectory(Path path) {
    private static final Pattern STORE_NAME = Pattern.compile("[0-9a-f]{16}-([0-9]{1,4})-[0-9]{1,3}");

    /** The signed headers after {@code start} verify up to {@code height}, as do the fragments. {@code problem} says why no later ones do. */
    public record Verdict(
            BlockHeader start, long height, @Nullable String problem) {}

    /** Returns the prefix of the keys of a shard's range files in a fragment store. It does not end in a slash. */
    public static String getStorePrefix(Origin origin) {
        return CodedLayout.getStorePrefix(origin);
    }

    public boolean isOfStore() {
        return matchStoreName().matches();
    }

    public boolean exists() {
        return Files.isDirectory(getLayout().directory());
    }

    /** Returns the shard of {@code chain} that the vote file or a store's directory names, or -1. */
    public int findShard(ConfigurationChain chain) {
        Matcher name = matchStoreName();
        if (name.matches()) {
            int shard = Integer.parseInt(name.group(1));
            boolean isOfChain = shard < chain.getNewest().shardCount()
                    && ("fragments/" + name.group()).startsWith(getStorePrefix(chain.getOrigin(shard)));
            return isOfChain ? shard : -1;
        }
        try {
            Origin origin = DataDirectory.open(path).getOrigin();
            return chain.findCommittee(origin, 0).origin().shard();
        } catch (IOException | FormatException | VerificationException _) {
            return -1;
        }
    }

    /** Verifies what one member can verify alone of {@code period}, which excludes the content of the entries. */
    public Verdict verifyHeaders(ConfigurationChain chain, int shard, LogPeriod period) throws IOException {
        BlockHeader start = LedgerState.createGenesis(chain, shard).getHeader();
        BlockHeader last = start;
        long firstNumber = PeriodSearch.findFirstNumber(
                findFirstNumber(),
                period,
                number -> Stream.ofNullable(findRangeFile(number)).toList());
        for (long number = firstNumber; !period.isAfterEnd(last); number++) {
            Path filePath = getLayout().getRangeFile(number);
            try {
                RangeFile file = RangeFile.readBack(new RangeLocation.Local(filePath), _ -> {});
                BlockHeader parent =
                        last.height() == 0 && file.getCustody().range().firstHeight() > 1
                                ? file.readHeaders().parent()
                                : last;
                if (!parent.origin().equals(start.origin())) {
                    throw new VerificationException("it is of " + parent.origin());
                }
                BlockHeader end =
                        verifyHeaders(file, parent, chain).listHeaders().getLast();
                start = last.height() == 0 ? parent : start;
                last = end;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while verifying " + filePath);
            } catch (NoSuchFileException _) {
                return new Verdict(start, last.height(), null);
            } catch (IOException | FormatException | VerificationException e) {
                return new Verdict(start, last.height(), filePath + " is damaged: " + e.getMessage());
            }
        }
        return new Verdict(start, last.height(), null);
    }

    NavigableSet<Long> listNumbers() throws IOException {
        return getLayout().listAllNumbers();
    }

    /** Returns the lowest number that has a file, or 0. */
    long findFirstNumber() throws IOException {
        return Math.max(0, getLayout().findFirstNumber());
    }

    /** Returns the file of range {@code number}, which is still pending if the node stopped early, or null if there is no readable one. */
    @Nullable
    RangeFile findRangeFile(long number) {
        CodedLayout layout = getLayout();
        Path filePath = layout.getRangeFile(number);
        try {
            RangeFile file = RangeFile.open(Files.notExists(filePath) ? layout.getPendingFile() : filePath);
            return file.getCustody().range().number() == number ? file : null;
        } catch (IOException | FormatException e) {
            if (e instanceof IOException failure && Disk.isOutage(failure)) {
                throw new UncheckedIOException(failure);
            }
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

    private CodedLayout getLayout() {
        return isOfStore() ? new CodedLayout(path) : CodedLayout.of(path);
    }

    private Matcher matchStoreName() {
        return STORE_NAME.matcher(
                String.valueOf(path.toAbsolutePath().normalize().getFileName()));
    }
}

package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.UnknownEpochException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Disk;
import org.jspecify.annotations.Nullable;

/** The range files of a data directory or of one node's directory in a {@link FragmentStore}, read from another process and trusted in nothing. */
public record CodedDirectory(Path path) {
    private static final Pattern STORE_NAME = Pattern.compile("[0-9a-f]{16}-([0-9]{1,4})-[0-9]{1,3}");

    /**
     * The signed headers after {@code start} verify up to {@code end}, as do the fragments.
     *
     * @param epochEnds those of the headers that end an epoch
     * @param problem why the next range does not verify, or null if it is the end of the directory or the period
     */
    public record Verdict(
            BlockHeader start,
            BlockHeader end,
            List<BlockHeader> epochEnds,
            @Nullable String problem) {}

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

    /**
     * Verifies what one member can verify alone of {@code period}, which excludes the content of the entries. Returns a verdict for each run
     * of consecutive intact files, which is empty if a damaged one is the first.
     */
    public List<Verdict> verifyHeaders(ConfigurationChain chain, int shard, LogPeriod period) throws IOException {
        BlockHeader genesis = LedgerState.createGenesis(chain, shard).getHeader();
        List<Verdict> verdicts = new ArrayList<>();
        long firstNumber = PeriodSearch.findFirstNumber(
                findFirstNumber(),
                period,
                number -> Stream.ofNullable(findRangeFile(number)).toList());
        for (long number = firstNumber; number >= 0; ) {
            BlockHeader start = genesis;
            BlockHeader last = genesis;
            List<BlockHeader> epochEnds = new ArrayList<>();
            String problem = null;
            for (; !period.isAfterEnd(last); number++) {
                Path filePath = getLayout().getRangeFile(number);
                try {
                    RangeFile file = RangeFile.readBack(new RangeLocation.Local(filePath), _ -> {});
                    BlockHeader parent =
                            last.height() == 0 && file.getCustody().range().firstHeight() > 1
                                    ? file.readHeaders().parent()
                                    : last;
                    if (!parent.origin().equals(genesis.origin())) {
                        throw new VerificationException("it is of " + parent.origin());
                    }
                    List<BlockHeader> headers =
                            verifyHeaders(file, parent, chain).listHeaders();
                    headers.stream()
                            .filter(header -> header.handover() == Handover.CONFIGURATION)
                            .forEach(epochEnds::add);
                    start = last.height() == 0 ? parent : start;
                    last = headers.getLast();
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw new InterruptedIOException("interrupted while verifying " + filePath);
                } catch (NoSuchFileException _) {
                    problem = getLayout().findCeilingNumber(number + 1) < 0 ? null : filePath + " is missing";
                    break;
                } catch (UnknownEpochException e) {
                    // The later files are of that epoch too.
                    verdicts.add(
                            new Verdict(start, last, epochEnds, filePath + " cannot be verified: " + e.getMessage()));
                    return verdicts;
                } catch (IOException | FormatException | VerificationException e) {
                    if (e instanceof IOException failure && Disk.isOutage(failure)) {
                        throw failure;
                    }
                    problem = filePath + " is damaged: " + e.getMessage();
                    break;
                }
            }
            verdicts.add(new Verdict(start, last, epochEnds, problem));
            number = problem == null ? -1 : getLayout().findCeilingNumber(number + 1);
        }
        return verdicts;
    }

    /** Returns the unverified height at which the last file ends: 0 if there is none, and {@link Long#MAX_VALUE} if it is damaged. */
    public long findClaimedHeight() throws IOException {
        long number = getLayout().findLastNumber();
        RangeFile file = number < 0 ? null : findRangeFile(number);
        return number < 0
                ? 0
                : file == null ? Long.MAX_VALUE : file.getCustody().range().lastHeight();
    }

    /** Returns whether {@code file} is a range file whose hashes all match. */
    public static boolean isIntactFile(Path file) {
        return FragmentInventory.isIntact(new RangeLocation.Local(file));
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

package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.balvane.auditlog.archive.ArchiveListing;
import org.balvane.auditlog.archive.ArchiveRefusalException;
import org.balvane.auditlog.archive.DeletionLock;
import org.balvane.auditlog.archive.VerifiedArchive;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.membership.MemberOption;
import org.balvane.auditlog.cli.source.ArchivedShard;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Ends the retention of an archive's oldest segments. */
@Command(
        name = "expire",
        description =
                "Deletes an archive's oldest segments for good, and leaves a signed record from which 'audit' starts.")
public final class ExpireCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ArchiveOptions options;

    @Mixin
    private MemberOption member;

    @ArgGroup(multiplicity = "1")
    private Cutoff cutoff = new Cutoff();

    @Option(
            names = "--shard",
            paramLabel = "SHARD",
            description = "Expire only this shard. Required with --before-index.")
    private @Nullable Integer selectedShard;

    @Option(
            names = "--delete",
            description = "Delete the segments. Without it, the command only says what it would delete.")
    private boolean delete;

    private final List<CommandException> failures = new ArrayList<>();
    /** Read only once a segment is due, since that needs the newest segments. */
    private @Nullable PolicySources policySources;

    @Override
    public Integer call() throws IOException, VerificationException, InterruptedException {
        if (cutoff.index != null && selectedShard == null) {
            throw new FormatException("--before-index needs --shard, since each shard counts its own entries");
        }
        if (cutoff.time != null && (cutoff.time.isAfter(Instant.now()) || cutoff.time.isBefore(Instant.EPOCH))) {
            throw new FormatException("--before-time is " + cutoff.time + "; expected a time from 1970 until now");
        }
        try (VerifiedArchive archive = options.open()) {
            for (int shard : archive.selectShards(selectedShard)) {
                try (ArchivedShard source =
                        ArchivedShard.open(archive.getStore(), archive.getGenesis(), shard, _ -> {})) {
                    spec.commandLine().getOut().println("shard " + shard + ": " + expireShard(archive, source));
                }
            }
        }
        CommandException.throwMostSevere(failures);
        return ExitCode.SUCCESS;
    }

    private String expireShard(VerifiedArchive archive, ArchivedShard source)
            throws IOException, VerificationException, InterruptedException {
        ConfigurationChain chain = source.getConfigurations();
        int number = member.findNumber(chain.getNewest());
        Member signer = chain.getNewest().members().get(number);
        // Log time is a lower bound, so an entry with an earlier log time may have been saved after the cutoff.
        long firstKeptIndex = cutoff.index != null
                ? cutoff.index
                : source.findRangeStart(Objects.requireNonNull(cutoff.time).toEpochMilli())
                        .index();
        CertifiedHeader last = findLastExpiredBlock(source, firstKeptIndex);
        if (last != null) {
            checkPolicy(archive, source, last.header());
            checkCoded(source, last.header());
        }
        // The segments of an earlier record may be gone, so it supplies the checkpoint to sign again.
        for (Expiry earlier : source.listExpiries()) {
            long height = earlier.header().height();
            boolean coversKeptSegment = archive
                    .readListing(earlier.header().origin().shard())
                    .listSegments()
                    .stream()
                    .anyMatch(range -> earlier.covers(range) && range.endIndex() > firstKeptIndex);
            if (!coversKeptSegment
                    && cutoff.isAfter(earlier.header())
                    && (last == null || height > last.header().height())) {
                last = earlier.last();
            }
        }
        Expiry expiry = findCurrentExpiry(source, signer.name());
        if (last != null
                && (expiry == null || last.header().height() > expiry.header().height())) {
            source.proveConsistency(last.header().toCheckpoint());
            Ed25519 adminKey = member.getDirectory().readAdminKeys().get(signer.adminKey());
            expiry = Expiry.sign(last, chain, number, Objects.requireNonNull(adminKey), Instant.now());
            if (!delete) {
                return describeDeletion(archive, source, expiry);
            }
            archive.uploadExpiry(expiry);
        }
        if (expiry == null) {
            return "no segment lies before the cutoff";
        }
        // An earlier run may have stopped between the record and the last deletion.
        if (!cutoff.isAfter(expiry.header())) {
            return describeExpiry(archive, expiry);
        }
        if (!archive.readListing(expiry.header().origin().shard())
                .listExpiredKeys(expiry)
                .isEmpty()) {
            checkPolicy(archive, source, expiry.header());
        }
        if (delete) {
            return deleteExpiredFiles(archive, source, expiry);
        }
        return archive.readListing(expiry.header().origin().shard())
                        .listExpiredKeys(expiry)
                        .isEmpty()
                ? describeExpiry(archive, expiry)
                : describeDeletion(archive, source, expiry);
    }

    /** Refuses to delete the blocks up to {@code last} if the policy at the end of the archive, or any later one, keeps one. */
    private void checkPolicy(VerifiedArchive archive, ArchivedShard source, BlockHeader last)
            throws IOException, VerificationException, InterruptedException {
        if (policySources == null) {
            policySources = new PolicySources(archive, member.getDirectory());
        }
        RetentionPolicy policy = policySources.findStrictest(source);
        if (policy == null) {
            return;
        }
        long cutoffMillis = Math.max(
                0, policy.computeCutoffMillis(source.getHead().summary().timeMillis()));
        if (last.summary().timeMillis() >= cutoffMillis
                || last.treeSize() > source.findRangeStart(cutoffMillis).index()) {
            throw new FormatException("the retention policy keeps the entries of shard "
                    + last.origin().shard() + " from " + Instant.ofEpochMilli(cutoffMillis)
                    + " on; give an earlier cutoff, or run 'auditlog archive' again once a later policy is active");
        }
    }

    /** Ranges follow each other without a gap, so blocks that every member expired before their turn would stop all coding. */
    private static void checkCoded(ArchivedShard source, BlockHeader last) throws VerificationException {
        ConfigurationChain chain = source.getConfigurations();
        Snapshot newest = source.getSegments()
                .readStart(source.getSegments().listRanges().getLast())
                .orElse(null);
        if (newest != null && HistoryPolicy.find(chain.getNewest()) != null) {
            RangeSeries coded = LedgerState.restore(chain, last.origin().shard(), newest)
                    .getRanges()
                    .coded();
            if (last.height() > coded.lastHeight()) {
                throw new FormatException("the policy codes the entries of shard "
                        + last.origin().shard() + ", and the archive shows only those before index " + coded.endIndex()
                        + " as coded; give an earlier cutoff, or run 'auditlog archive' again once more are coded");
            }
        }
    }

    /** Only whole segments are deleted, so this names the first one that still holds expired entries. */
    private static String describeExpiry(VerifiedArchive archive, Expiry expiry) throws IOException {
        return expiry
                + archive.readListing(expiry.header().origin().shard()).listSegments().stream()
                        .filter(range -> range.firstIndex() < expiry.header().treeSize())
                        .findFirst()
                        .map(range -> "; some of those from index " + range.firstIndex()
                                + " remain until an expiry covers the whole segment of " + range)
                        .orElse("");
    }

    /** Returns what {@link #deleteExpiredFiles} would do. */
    private static String describeDeletion(VerifiedArchive archive, ArchivedShard source, Expiry expiry)
            throws IOException {
        ArchiveListing listing = archive.readListing(expiry.header().origin().shard());
        String entries = "the entries before index " + expiry.header().treeSize() + ", up to log time "
                + Instant.ofEpochMilli(expiry.header().summary().timeMillis());
        if (!listing.hasCompleteMemberList()) {
            return "--delete would keep " + entries + ", " + describeUnknownMembers(archive, listing);
        }
        Set<String> dependentNames = new TreeSet<>();
        for (SegmentRange range : listing.listExpiredKeys(expiry).values()) {
            dependentNames.addAll(listDependentNames(source, listing, expiry, range));
        }
        return "--delete would delete " + entries
                + (dependentNames.isEmpty()
                        ? ""
                        : ", but keep segments " + describeDependents(archive, dependentNames));
    }

    /** Deletes the files that {@code expiry} covers and no other member relies on, and returns the result as text. */
    private String deleteExpiredFiles(VerifiedArchive archive, ArchivedShard source, Expiry expiry) throws IOException {
        int shard = expiry.header().origin().shard();
        ArchiveListing listing = archive.readListing(shard);
        for (String problem : archive.deleteAbandonedFiles(shard, listing.hasCompleteMemberList())) {
            failures.add(new CommandException(
                    ExitCode.UNAVAILABLE, "shard " + shard + ": " + problem + "; it may hold expired entries"));
        }
        Map<String, SegmentRange> rangesByKey = listing.listExpiredKeys(expiry);
        if (rangesByKey.isEmpty()) {
            return describeExpiry(archive, expiry);
        }
        if (!listing.hasCompleteMemberList()) {
            return recordKeptSegments(ExitCode.UNAVAILABLE, expiry, describeUnknownMembers(archive, listing));
        }
        Set<String> dependentNames = new TreeSet<>();
        Map<String, Long> heightsByMember = new TreeMap<>();
        for (String name : listing.getMemberNames()) {
            String holder = findCurrentName(source.getConfigurations(), name);
            Expiry own = holder.equals(expiry.signer().name()) ? expiry : findCurrentExpiry(source, holder);
            heightsByMember.put(name, own == null ? 0 : own.header().height());
        }
        try (DeletionLock _ = archive.lockForDeletion(expiry, heightsByMember)) {
            for (Map.Entry<String, SegmentRange> file : rangesByKey.entrySet()) {
                // A member may begin to use the archive during a long run.
                listing.reloadMembers();
                List<String> names = listDependentNames(source, listing, expiry, file.getValue());
                dependentNames.addAll(names);
                try {
                    if (names.isEmpty()) {
                        archive.deleteFile(file.getKey());
                    }
                } catch (ArchiveRefusalException | FileSystemException e) {
                    return recordKeptSegments(
                            ExitCode.BAD_INPUT,
                            expiry,
                            "and stay readable, since the deletion of " + file.getKey() + " was refused: "
                                    + e.getMessage());
                }
            }
        }
        if (dependentNames.isEmpty()) {
            return describeExpiry(archive, expiry);
        }
        return recordKeptSegments(ExitCode.UNAVAILABLE, expiry, describeDependents(archive, dependentNames));
    }

    /** Returns the other members that use the archive and have not expired {@code range}. */
    private static List<String> listDependentNames(
            ArchivedShard source, ArchiveListing listing, Expiry expiry, SegmentRange range) {
        List<String> names = new ArrayList<>();
        for (String name : listing.getMemberNames()) {
            String holder = findCurrentName(source.getConfigurations(), name);
            Expiry other = findCurrentExpiry(source, holder);
            if (!holder.equals(expiry.signer().name()) && (other == null || !other.covers(range))) {
                names.add(holder.equals(name) ? name : holder + " (formerly " + name + ")");
            }
        }
        return names;
    }

    private static String describeDependents(VerifiedArchive archive, Set<String> names) {
        return "for the members that also use " + archive + " and have not expired them: " + String.join(", ", names);
    }

    /** Nodes that seal at the same heights leave one file for all, so even an archive without overlaps may be shared. */
    private static String describeUnknownMembers(VerifiedArchive archive, ArchiveListing listing) {
        return "since an earlier release did not record which members use " + archive
                + "; once each of them has run 'auditlog archive', create the empty file "
                + listing.getCompleteMemberListKey() + " there and repeat the command";
    }

    private String recordKeptSegments(int exitCode, Expiry expiry, String cause) {
        String result = "the record of " + expiry.signer().name() + " up to index "
                + expiry.header().treeSize() + " is stored, but segments were kept " + cause;
        failures.add(new CommandException(
                exitCode, "shard " + expiry.header().origin().shard() + ": " + result));
        return result;
    }

    /** Returns the furthest record under the current admin key of the member {@code name}. */
    private static @Nullable Expiry findCurrentExpiry(ArchivedShard source, String name) {
        return source.listExpiries().reversed().stream()
                .filter(expiry ->
                        expiry.signer().name().equals(name) && expiry.isSignerCurrent(source.getConfigurations()))
                .findFirst()
                .orElse(null);
    }

    /** Returns {@code name} or, if that member was replaced, the name of the member that has its number and inherits its copies. */
    private static String findCurrentName(ConfigurationChain chain, String name) {
        for (int epoch = chain.getEpoch(); epoch >= 0; epoch--) {
            int number = chain.getConfiguration(epoch).members().stream()
                    .map(Member::name)
                    .toList()
                    .indexOf(name);
            if (number >= 0) {
                return chain.getNewest().members().get(number).name();
            }
        }
        return name;
    }

    /** Returns the end of the last segment before the cutoff. The newest segment always stays, since the audit starts from one. */
    private @Nullable CertifiedHeader findLastExpiredBlock(ArchivedShard source, long firstKeptIndex) {
        return source.getSegments().listRanges().reversed().stream()
                .skip(1)
                .filter(range -> range.endIndex() <= firstKeptIndex)
                .map(source.getSegments()::readEnd)
                .filter(end -> cutoff.isAfter(end.header()))
                .findFirst()
                .orElse(null);
    }
}

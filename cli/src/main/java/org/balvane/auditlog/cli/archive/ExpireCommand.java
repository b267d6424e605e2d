package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.membership.MemberOption;
import org.balvane.auditlog.cli.source.ArchivedShard;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.Expiry;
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
                try (ArchivedShard source = archive.openShard(shard)) {
                    spec.commandLine().getOut().println("shard " + shard + ": " + expireShard(archive, source));
                }
            }
        }
        return ExitCode.SUCCESS;
    }

    private String expireShard(VerifiedArchive archive, ArchivedShard source)
            throws IOException, VerificationException, InterruptedException {
        ConfigurationChain chain = source.getConfigurations();
        int number = member.findNumber(chain.getNewest());
        CertifiedHeader last = findLastExpiredBlock(source);
        Expiry expiry = source.getExpiry();
        if (last != null
                && (expiry == null || last.header().height() > expiry.header().height())) {
            source.proveConsistency(last.header().toCheckpoint());
            Ed25519 adminKey = member.getDirectory()
                    .readAdminKeys()
                    .get(chain.getNewest().members().get(number).adminKey());
            expiry = Expiry.sign(last, chain, number, Objects.requireNonNull(adminKey), Instant.now());
            if (!delete) {
                return "--delete would delete the entries before index "
                        + last.header().treeSize() + ", up to log time "
                        + Instant.ofEpochMilli(last.header().summary().timeMillis());
            }
            archive.uploadExpiry(expiry);
        }
        if (expiry == null) {
            return "no segment lies before the cutoff";
        }
        // An earlier run may have stopped between the record and the last deletion.
        if (delete && expiry.member() == number && cutoff.isAfter(expiry.header())) {
            archive.deleteExpiredFiles(expiry);
        }
        return expiry.toString();
    }

    /** Returns the end of the last segment before the cutoff. The newest segment always stays, since the audit starts from one. */
    private @Nullable CertifiedHeader findLastExpiredBlock(ArchivedShard source)
            throws IOException, VerificationException, InterruptedException {
        // Log time is a lower bound, so an entry with an earlier log time may have been saved after the cutoff.
        long firstKeptIndex = cutoff.index != null
                ? cutoff.index
                : source.findRangeStart(Objects.requireNonNull(cutoff.time).toEpochMilli())
                        .index();
        return source.getSegments().listRanges().reversed().stream()
                .skip(1)
                .filter(range -> range.endIndex() <= firstKeptIndex)
                .map(source.getSegments()::readEnd)
                .filter(end -> cutoff.isAfter(end.header()))
                .findFirst()
                .orElse(null);
    }
}

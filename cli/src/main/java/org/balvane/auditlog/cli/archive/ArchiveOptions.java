package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name an archive and the cluster whose segments it holds. */
final class ArchiveOptions {
    @Mixin
    private GenesisOption genesis;

    @Option(
            names = "--archive",
            required = true,
            paramLabel = "LOCATION",
            description = "A directory, or s3://BUCKET/PREFIX.")
    private String location;

    @Option(
            names = "--s3-config",
            paramLabel = "FILE",
            description =
                    "For an s3:// location: a TOML file with version = 1, endpoint, region, access_key_id and secret_access_key.")
    private @Nullable Path s3ConfigFile;

    VerifiedArchive open() throws IOException {
        return open(UnaryOperator.identity());
    }

    VerifiedArchive open(UnaryOperator<S3Archive.Settings> adjustSettings) throws IOException {
        ConfigurationChain chain = genesis.readChain();
        if (location.contains("://") != (s3ConfigFile != null)) {
            throw new CommandException(
                    ExitCode.BAD_INPUT,
                    "--archive is '" + location + "'; expected a directory, or an s3:// location with --s3-config");
        }
        return new VerifiedArchive(
                chain,
                s3ConfigFile == null
                        ? new DirectoryArchive(Path.of(location))
                        : new S3Archive(location, adjustSettings.apply(S3Archive.Settings.read(s3ConfigFile))));
    }
}

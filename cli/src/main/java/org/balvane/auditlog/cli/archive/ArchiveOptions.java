package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.balvane.auditlog.archive.S3Archive;
import org.balvane.auditlog.archive.VerifiedArchive;
import org.balvane.auditlog.cli.source.ArchiveSource;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name an archive and the cluster whose segments it holds. An option group cannot hold a mixin, so it inherits {@code --genesis}. */
public final class ArchiveOptions extends GenesisOption {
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
                    "For an s3:// location: a TOML file with version = 1, endpoint, region, access_key_id, secret_access_key and, if temporary, session_token.")
    private @Nullable Path s3ConfigFile;

    public LogSource openSource(Consumer<String> onWarning) throws IOException {
        return new ArchiveSource(readChain(), openStore(UnaryOperator.identity()), onWarning);
    }

    VerifiedArchive open() throws IOException {
        return open(UnaryOperator.identity());
    }

    VerifiedArchive open(UnaryOperator<S3Archive.Settings> adjustSettings) throws IOException {
        return new VerifiedArchive(readChain(), openStore(adjustSettings));
    }

    private Archive openStore(UnaryOperator<S3Archive.Settings> adjustSettings) throws IOException {
        if (location.contains("://") != (s3ConfigFile != null)) {
            throw new FormatException(
                    "--archive is '" + location + "'; expected a directory, or an s3:// location with --s3-config");
        }
        return s3ConfigFile == null
                ? new DirectoryArchive(Path.of(location))
                : new S3Archive(location, adjustSettings.apply(S3Archive.Settings.read(s3ConfigFile)));
    }
}

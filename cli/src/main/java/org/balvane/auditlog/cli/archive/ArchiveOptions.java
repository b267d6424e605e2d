package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.balvane.auditlog.cli.verify.GenesisOption;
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

    @Option(names = "--s3-config", paramLabel = "FILE", description = ArchiveLocation.S3_CONFIG_DESCRIPTION)
    private @Nullable Path s3ConfigFile;

    VerifiedArchive open() throws IOException {
        return open(UnaryOperator.identity());
    }

    VerifiedArchive open(UnaryOperator<S3Archive.Settings> adjustSettings) throws IOException {
        return new VerifiedArchive(
                genesis.readChain(), new ArchiveLocation(location, s3ConfigFile).openArchive(adjustSettings));
    }
}

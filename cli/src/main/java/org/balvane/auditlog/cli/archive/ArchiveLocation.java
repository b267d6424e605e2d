package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.jspecify.annotations.Nullable;

/** The values of {@code --archive} and {@code --s3-config}. */
public record ArchiveLocation(String location, @Nullable Path s3ConfigFile) {
    public static final String S3_CONFIG_DESCRIPTION =
            "For an s3:// location: a TOML file with version = 1, endpoint, region, access_key_id, secret_access_key and, if temporary, session_token.";

    public Archive openArchive() throws IOException {
        return openArchive(UnaryOperator.identity());
    }

    Archive openArchive(UnaryOperator<S3Archive.Settings> adjustSettings) throws IOException {
        if (location.contains("://") != (s3ConfigFile != null)) {
            throw new FormatException(
                    "--archive is '" + location + "'; expected a directory, or an s3:// location with --s3-config");
        }
        return s3ConfigFile == null
                ? new DirectoryArchive(Path.of(location))
                : new S3Archive(location, adjustSettings.apply(S3Archive.Settings.read(s3ConfigFile)));
    }
}

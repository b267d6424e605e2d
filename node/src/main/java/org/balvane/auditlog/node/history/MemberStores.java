package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.archive.S3Archive;
import org.balvane.auditlog.custody.FragmentStore;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.jspecify.annotations.Nullable;

/**
 * Opens the directories and S3 stores of the node's member.
 *
 * @param fragmentLocation an absolute path or an {@code s3://} location, or null if fragments stay in the data directory
 * @param s3ConfigFile read at each opening, so that renewed credentials apply; null if the node has none
 */
public record MemberStores(
        @Nullable String fragmentLocation, @Nullable Path s3ConfigFile) implements Archive.Opener {
    /** Resolves the settings of {@code settingsFile}, and refuses wrong ones. It contacts no store, since a node must start without it. */
    public static MemberStores resolveSettings(
            Path settingsFile, String fragmentStore, String s3ConfigFile, Path dataDirectory) throws IOException {
        Path s3Config = s3ConfigFile.isEmpty() ? null : settingsFile.resolveSibling(s3ConfigFile);
        if (s3Config != null) {
            var _ = S3Archive.Settings.read(s3Config);
        }
        if (fragmentStore.isEmpty() || isS3Location(fragmentStore)) {
            return new MemberStores(fragmentStore.isEmpty() ? null : fragmentStore, s3Config);
        }
        Path directory =
                settingsFile.resolveSibling(fragmentStore).toAbsolutePath().normalize();
        if (directory.startsWith(dataDirectory.toAbsolutePath().normalize())) {
            throw new FormatException(
                    "fragment_store is '" + fragmentStore + "'; expected a directory outside the data directory");
        }
        return new MemberStores(directory.toString(), s3Config);
    }

    /** Returns null if the node has none. It requests no restore from cold storage, since the scrubber would request every file. */
    public @Nullable FragmentStore createFragmentStore(Origin origin, int member) {
        return fragmentLocation == null
                ? null
                : new FragmentStore(location -> openArchive(location, false), fragmentLocation, origin, member);
    }

    @Override
    public Archive openArchive(String location) throws IOException {
        return openArchive(location, true);
    }

    /** A directory must exist, so that nothing is written to the disk below a missing mount. */
    private Archive openArchive(String location, boolean requestsRestores) throws IOException {
        if (!isS3Location(location)) {
            if (!Files.isDirectory(Path.of(location))) {
                throw new IOException("the directory " + location + " does not exist");
            }
            return new DirectoryArchive(Path.of(location));
        }
        if (s3ConfigFile == null) {
            throw new IOException(location + " needs s3_config_file in node.toml");
        }
        S3Archive.Settings settings = S3Archive.Settings.read(s3ConfigFile);
        return new S3Archive(location, requestsRestores ? settings : settings.withoutRestores());
    }

    private static boolean isS3Location(String location) {
        return location.startsWith("s3://");
    }
}

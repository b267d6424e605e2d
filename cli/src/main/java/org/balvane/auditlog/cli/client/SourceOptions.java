package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.cli.archive.ArchiveOptions;
import org.balvane.auditlog.cli.source.ClusterSource;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of the commands that read from a cluster or from an archive. */
final class SourceOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @ArgGroup(exclusive = false, heading = "From a cluster:%n")
    private @Nullable ClientMixin client;

    @ArgGroup(exclusive = false, heading = "From an archive, with no cluster:%n")
    private @Nullable ArchiveOptions archive;

    @Option(
            names = "--sealing-directory",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            paramLabel = "D",
            description = "A directory with identities or a member's tag.secret, besides the client's own. Repeatable.")
    private List<Path> sealingPaths = List.of();

    LogSource openSource() throws IOException {
        if (client != null && archive == null) {
            return new ClusterSource(client.openClient());
        }
        if (archive != null && client == null) {
            return archive.openSource(warning -> spec.commandLine().getErr().println("warning: " + warning));
        }
        throw new FormatException("expected either --client, or --genesis with --archive");
    }

    /** Refuses a directory without keys, with which a lookup would miss a member's entries. */
    KeyRing openKeys(LogSource source) throws IOException {
        List<SealingDirectory> directories = new ArrayList<>(source.listSealingDirectories());
        for (Path path : sealingPaths) {
            SealingDirectory directory = new SealingDirectory(path);
            if (!directory.hasTagSecret() && !directory.hasIdentity()) {
                throw new FormatException("--sealing-directory is " + path
                        + "; expected a directory with tag.secret or a *.identity file");
            }
            directories.add(directory);
        }
        return new KeyRing(directories);
    }
}

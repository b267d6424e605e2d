package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.storage.CopyMarker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "data", description = "States where a copied data directory came from. The node must be stopped.")
public final class DataCommand {
    @Spec
    CommandSpec spec;

    static final class NodeOption {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's node.toml.")
        Path settingsFile;

        Path findDataDirectory() throws IOException {
            Path directory =
                    settingsFile.resolveSibling(NodeSettings.read(settingsFile).dataDirectory());
            if (!Files.isDirectory(directory)) {
                throw new NoSuchFileException(directory.toString());
            }
            return directory;
        }
    }

    @Command(name = "moved", description = "The node was stopped before the copy, and has not run since.")
    void confirmMove(@Mixin NodeOption node) throws IOException {
        Path directory = node.findDataDirectory();
        new CopyMarker(directory).confirmMove();
        spec.commandLine().getOut().println(directory + ": the node can start; never start it on the original again");
    }

    @Command(
            name = "restored",
            description = "The directory is a backup or a disk image, and the node may have run since it was taken.")
    void confirmRestore(@Mixin NodeOption node) throws IOException {
        Path directory = node.findDataDirectory();
        new CopyMarker(directory).confirmRestore();
        spec.commandLine()
                .getOut()
                .println(
                        directory
                                + ": the node can start; it keeps its entries, and votes once it has caught up with a quorum of other nodes");
    }
}

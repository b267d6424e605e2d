package org.balvane.auditlog.cli.verify;

import java.io.IOException;
import java.nio.file.Path;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.json.GenesisFile;
import picocli.CommandLine.Option;

/** The {@code --genesis} option. */
public class GenesisOption {
    @Option(
            names = "--genesis",
            required = true,
            paramLabel = "FILE",
            description =
                    "The cluster's genesis.json. Later epochs are read from configurations.json beside it, if present.")
    private Path file;

    public Path getFile() {
        return file;
    }

    public ConfigurationChain readChain() throws IOException {
        return GenesisFile.read(file);
    }
}

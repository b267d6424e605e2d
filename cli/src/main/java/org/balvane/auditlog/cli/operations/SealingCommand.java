package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import org.balvane.auditlog.client.seal.SealingDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "sealing", description = "Manages the keys that seal and open entries.")
public final class SealingCommand {
    @Spec
    CommandSpec spec;

    @Command(
            name = "create",
            description =
                    "Generates NAME.identity, which opens entries, and NAME.recipient, for which entries are sealed. Back up the identity.")
    void createKeys(
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "D",
                            description = "A client's sealing_directory.")
                    Path directory,
            @Option(names = "--name", required = true, paramLabel = "NAME") String name)
            throws IOException {
        SealingDirectory keys = new SealingDirectory(directory);
        keys.createKeys(name);
        spec.commandLine().getOut().println(keys.getRecipientFile(name));
    }
}

package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.json.GenesisFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "genesis",
        description = "Assembles the members' public descriptors into genesis.json, and prints its hash.")
public final class GenesisCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The genesis.json to create.")
    Path output;

    @Parameters(
            arity = "1..*",
            paramLabel = "DESCRIPTOR",
            description = "One per member, in the order of member numbers.")
    List<Path> descriptors;

    @Override
    public Integer call() throws IOException {
        if (Files.exists(output)) {
            throw new FileAlreadyExistsException(output.toString());
        }
        List<Member> members = new ArrayList<>();
        for (Path descriptor : descriptors) {
            members.add(Descriptors.readMember(descriptor));
        }
        ConfigurationChain chain =
                ConfigurationChain.fromGenesis(Descriptors.checkDeployable(Configuration.createGenesis(members)));
        GenesisFile.write(output, chain);
        spec.commandLine().getOut().println(chain.getGenesisHash());
        return ExitCode.SUCCESS;
    }
}

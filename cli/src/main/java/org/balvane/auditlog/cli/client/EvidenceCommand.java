package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "evidence",
        description = "Exports the proofs of equivocation that the nodes hold, and prints their files.")
public final class EvidenceCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClientMixin clientOptions;

    @Option(names = "--output-directory", required = true, paramLabel = "D")
    Path directory;

    @Option(names = "--node", paramLabel = "M", description = "Ask this member's nodes instead of the home member's.")
    @Nullable
    Integer member;

    @Override
    public Integer call() throws IOException, VerificationException, InterruptedException {
        Files.createDirectories(directory);
        Set<Path> files = new TreeSet<>();
        try (AuditLogClient client = clientOptions.openClient()) {
            for (int shard = 0; shard < client.getShardCount(); shard++) {
                for (Evidence evidence : client.fetchEvidence(shard, member)) {
                    files.add(EvidenceFile.write(directory, evidence, client.getConfigurations()));
                }
            }
        }
        files.forEach(spec.commandLine().getOut()::println);
        spec.commandLine()
                .getErr()
                .println("exported " + files.size()
                        + " proofs of equivocation, from one node of each shard; 'status' lists the bans in the log");
        return ExitCode.SUCCESS;
    }
}

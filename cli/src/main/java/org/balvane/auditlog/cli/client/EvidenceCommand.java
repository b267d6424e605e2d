package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "evidence",
        description =
                "Exports the proofs of equivocation that the nodes hold, and prints their files; or submits a proof.")
public final class EvidenceCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClientMixin clientOptions;

    @ArgGroup(multiplicity = "1")
    Action action = new Action();

    static final class Action {
        @Option(names = "--output-directory", paramLabel = "D", description = "Export the proofs to this directory.")
        @Nullable
        Path outputDirectory;

        @Option(
                names = "--submit",
                paramLabel = "FILE",
                description = "Verify this evidence file, submit it, and wait until every shard has logged the ban.")
        @Nullable
        Path submittedFile;
    }

    @Option(names = "--node", paramLabel = "M", description = "Ask this member's nodes instead of the home member's.")
    @Nullable
    Integer member;

    @Override
    public Integer call() throws IOException, VerificationException, InterruptedException {
        if (action.submittedFile != null) {
            submitProof(action.submittedFile);
        } else {
            exportProofs(Objects.requireNonNull(action.outputDirectory));
        }
        return ExitCode.SUCCESS;
    }

    private void submitProof(Path file) throws IOException, VerificationException, InterruptedException {
        try (AuditLogClient client = clientOptions.openClient()) {
            EvidenceFile.Conviction conviction = EvidenceFile.verify(file, client.getConfigurations());
            List<Integer> unconfirmedShards = new ArrayList<>();
            for (int shard = 0; shard < client.getShardCount(); shard++) {
                try {
                    client.submitEvidence(shard, member, conviction.evidence());
                } catch (UnavailableException e) {
                    spec.commandLine().getErr().println(e.getMessage());
                    unconfirmedShards.add(shard);
                }
            }
            if (!unconfirmedShards.isEmpty()) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE,
                        "shards " + unconfirmedShards + " have not confirmed the ban; submit the proof again");
            }
            spec.commandLine()
                    .getOut()
                    .println("every shard has logged the ban of member "
                            + conviction.member().name());
        }
    }

    private void exportProofs(Path directory) throws IOException, VerificationException, InterruptedException {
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
    }
}

package org.balvane.auditlog.testkit;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.SignedConfigurationJson;

/** Takes a configuration proposal through its offline phases. */
public final class ProposalSigning {
    record SignedFile(int version, SignedConfigurationJson proposal) {}

    private ProposalSigning() {}

    /** Joins the outputs of {@link #signProposal}. */
    public static SignedConfiguration joinSignatures(List<Path> files) throws IOException {
        List<SignedConfiguration> parts = new ArrayList<>();
        Map<Integer, Signature> signatures = new HashMap<>();
        for (Path file : files) {
            parts.add(Json.read(file, SignedFile.class).proposal().toSignedConfiguration());
            signatures.putAll(parts.getLast().signatures().toMap());
        }
        return new SignedConfiguration(parts.getFirst().configuration(), MemberSignatures.of(signatures));
    }

    /** Returns the files for {@code configuration submit}, one per member, which it writes beside {@code proposal}. */
    public static List<Path> signProposal(Path genesis, Path proposal, String hash, List<Path> memberDirectories) {
        List<Path> inputs = List.of(proposal);
        for (String phase : List.of("endorse", "confirm", "sign")) {
            List<Path> previous = inputs;
            inputs = memberDirectories.parallelStream()
                    .map(memberDirectory -> {
                        Path output = proposal.resolveSibling(phase + "-" + memberDirectory.getFileName() + ".json");
                        List<Object> arguments = new ArrayList<>(List.of("configuration", phase, "--genesis", genesis));
                        arguments.addAll(List.of("--directory", memberDirectory, "--hash", hash, "--output", output));
                        arguments.addAll(previous);
                        assertDoesNotThrow(() -> Auditlog.runSuccessfully(arguments.toArray()));
                        return output;
                    })
                    .toList();
        }
        return inputs;
    }
}

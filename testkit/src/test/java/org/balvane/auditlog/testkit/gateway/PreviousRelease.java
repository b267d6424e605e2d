package org.balvane.auditlog.testkit.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.ClusterGenerator;

/** Builds the commit that testkit/previous-release.txt names, from the repository's history. */
final class PreviousRelease {
    private static final Path ROOT = Path.of(System.getProperty("auditlog.root"));

    private PreviousRelease() {}

    /** Returns the commit's bin/auditlog. The build stays in testkit/target for later runs. */
    static Path buildProgram() throws IOException, InterruptedException {
        String commit =
                Files.readString(ROOT.resolve("testkit/previous-release.txt")).strip();
        Path checkout = ROOT.resolve("testkit/target/previous-release").resolve(commit);
        Path program = checkout.resolve("bin/auditlog");
        Path completionMarker = checkout.resolve("built");
        if (!Files.exists(completionMarker)) {
            ExternalPrograms.requireProgram("git", "git");
            ExternalPrograms.requireCondition(
                    hasCommit(commit), "the history of " + ROOT + " lacks commit " + commit + "; use a full clone");
            ClusterGenerator.deleteTree(Files.createDirectories(checkout));
            Path archive = Files.createDirectories(checkout).resolve("sources.tar");
            Commands.runSuccessfully(ROOT, "git", "archive", "--output=" + archive, commit);
            Commands.runSuccessfully(checkout, "tar", "-xf", archive.toString());
            Commands.runSuccessfully(checkout, program.toString(), "--version");
            Files.createFile(completionMarker);
        }
        return program;
    }

    private static boolean hasCommit(String commit) throws IOException, InterruptedException {
        return new ProcessBuilder("git", "cat-file", "-e", commit + "^{commit}")
                        .directory(ROOT.toFile())
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }
}

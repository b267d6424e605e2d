package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.SignedConfigurationJson;

/** A successor configuration with the signatures collected so far. */
public record ProposalFile(int version, SignedConfigurationJson proposal) {
    public static SignedConfiguration read(Path file) throws IOException {
        ProposalFile content = Json.read(file, ProposalFile.class);
        try {
            Json.checkVersion(content.version);
            return content.proposal.toSignedConfiguration();
        } catch (FormatException e) {
            throw new FormatException(file + ": " + e.getMessage(), e);
        }
    }

    public static void write(Path file, SignedConfiguration proposal) throws IOException {
        Json.write(file, new ProposalFile(Domain.FORMAT_VERSION, SignedConfigurationJson.from(proposal)));
    }

    /** Checks that {@code successor}, which is from {@code file}, has the hash of the option {@code --hash}. */
    static void checkHash(Path file, Configuration successor, String expectedHash) {
        if (!successor.computeHash().toString().equalsIgnoreCase(expectedHash)) {
            throw new FormatException(
                    file + ": the proposal's hash " + successor.computeHash() + " differs from --hash " + expectedHash);
        }
    }

    /** Creates the directory of {@code file}. An existing file must be empty or hold a proposal, so that no key or record is replaced. */
    static void prepareOutput(Path file) throws IOException {
        Path directory = Files.createDirectories(
                Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file));
        if (directory.toRealPath().endsWith(SuccessorSigner.RECORD_DIRECTORY_NAME)) {
            throw new FormatException("--output " + file + " is among a member's records; expected another directory");
        }
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !isReplaceable(file)) {
            throw new FormatException("--output " + file + " exists, and is not a proposal or a vote on one");
        }
    }

    private static boolean isReplaceable(Path file) throws IOException {
        if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            return false;
        }
        try {
            read(file);
            return true;
        } catch (FormatException _) {
            return Files.size(file) == 0;
        }
    }
}

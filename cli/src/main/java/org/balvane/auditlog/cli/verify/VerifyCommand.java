package org.balvane.auditlog.cli.verify;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.balvane.auditlog.audit.ReceiptVerifier;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.ConsistencyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "verify", description = "Checks receipts, a log or evidence offline, from genesis alone.")
public final class VerifyCommand {
    @Spec
    private CommandSpec spec;

    @Command(name = "receipts", description = "Checks and compares receipts, and names the first invalid line.")
    void verifyReceipts(
            @Mixin GenesisOption genesis,
            @Parameters(arity = "1..*", paramLabel = "FILE", description = "JSON Lines, or a .tlog-proof file.")
                    List<Path> files)
            throws IOException, VerificationException {
        try (ReceiptVerifier verifier = new ReceiptVerifier(genesis.readChain())) {
            long receiptCount = 0;
            for (Path file : files) {
                receiptCount += verifier.verifyFile(file, (_, _) -> {});
            }
            if (receiptCount == 0) {
                throw new FormatException("found no receipt in " + files);
            }
            if (verifier.countReceiptsInLostRanges() > 0) {
                throw new VerificationException(
                        "LOST: " + verifier.countReceiptsInLostRanges() + " of the " + receiptCount
                                + " receipts are in ranges that a disaster recovery could not rebuild, which 'status' lists."
                                + " Unless an archive has those entries, append them again");
            }
            PrintWriter output = spec.commandLine().getOut();
            output.println("OK: " + receiptCount + " receipts verify");
            long endedCount = verifier.countReceiptsOfEndedEpochs();
            if (endedCount > 0) {
                output.println(endedCount + " of them are of an ended epoch: signed, not confirmed against the log."
                        + " 'verify log --receipts' confirms them");
            }
        }
    }

    @Command(name = "log", description = "Checks a data directory or an archive, and names the first bad position.")
    void verifyLog(@Mixin LogArguments arguments) throws IOException, VerificationException {
        arguments.printReport(
                arguments.runAudit(false, Instant.MAX, null),
                ReportText::formatSummary,
                spec.commandLine().getOut());
    }

    @Command(name = "consistency", description = "Checks the output of 'prove consistency'.")
    void verifyConsistency(@Mixin GenesisOption genesis, @Parameters(paramLabel = "FILE") Path file)
            throws IOException, VerificationException {
        ConsistencyFile.Extension extension =
                Json.read(file, ConsistencyFile.class).verify(genesis.readChain());
        spec.commandLine()
                .getOut()
                .println("OK: size " + extension.newer().treeSize() + " of shard "
                        + extension.newer().origin().shard() + " extends size "
                        + extension.older().treeSize());
    }

    @Command(
            name = "content",
            description =
                    "Checks the output of 'prove content', or a disclosure on each line, and writes the original bytes.")
    void verifyContent(@Mixin GenesisOption genesis, @Parameters(paramLabel = "FILE") Path file)
            throws IOException, VerificationException {
        List<DisclosureFile.Content> contents = DisclosureFile.verifyFile(file, genesis.readChain());
        for (DisclosureFile.Content content : contents) {
            System.out.writeBytes(content.data().toByteArray());
            System.out.print(contents.size() == 1 ? "" : "\n");
            System.out.flush();
            spec.commandLine().getErr().println("OK: " + content.description());
        }
    }

    @Command(name = "evidence", description = "Checks a proof of equivocation, and names the member.")
    void verifyEvidence(@Mixin GenesisOption genesis, @Parameters(paramLabel = "FILE") Path file)
            throws IOException, VerificationException {
        EvidenceFile.Conviction conviction = EvidenceFile.verify(file, genesis.readChain());
        BlockHeader first = conviction.evidence().first().header();
        spec.commandLine()
                .getOut()
                .println("OK: member " + first.leader() + " ("
                        + conviction.member().name()
                        + ") signed conflicting headers at heights " + first.height() + " and "
                        + conviction.evidence().second().header().height()
                        + " in term " + first.term() + ", epoch " + first.epoch() + ", shard "
                        + first.origin().shard());
    }
}

package org.balvane.auditlog.cli.verify;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.audit.ReceiptVerifier;
import org.balvane.auditlog.client.input.PrintableText;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.UnknownEpochException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.format.receipt.ConsistencyFile;
import org.balvane.auditlog.format.receipt.Receipt;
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
        ConfigurationChain chain = genesis.readChain();
        Bytes content = TextFiles.read(file);
        List<String> lines = content.toUtf8()
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        if (lines.size() < 2 || !lines.getFirst().endsWith("}")) {
            printContent(Disclosure.verify(content, chain), "");
            return;
        }
        List<Disclosure> disclosures = new ArrayList<>();
        for (String line : lines) {
            try {
                disclosures.add(Disclosure.verify(Bytes.fromUtf8(line), chain));
            } catch (VerificationException e) {
                throw e instanceof UnknownEpochException
                        ? e
                        : new VerificationException(
                                "disclosure " + (disclosures.size() + 1) + ": " + e.getMessage(), e);
            }
        }
        disclosures.forEach(disclosure -> printContent(disclosure, "\n"));
    }

    private void printContent(Disclosure disclosure, String terminator) {
        Entry entry = disclosure.entry();
        Disclosure.Details details = disclosure.details();
        Receipt receipt = disclosure.receipt();
        System.out.writeBytes(entry.data().toByteArray());
        System.out.print(terminator);
        System.out.flush();
        spec.commandLine()
                .getErr()
                .println("OK: these " + entry.data().length() + " bytes are entry " + receipt.index() + " of shard "
                        + receipt.getShard()
                        + (disclosure.isAuthorVerified() ? ", from member " : ", appended by member ")
                        + receipt.leaf().producer().member()
                        + (details == null ? "" : " (" + details.memberName() + "), at log time " + details.time())
                        + ", with routing key " + PrintableText.formatQuoted(entry.key())
                        + (disclosure.isAuthorVerified()
                                ? ""
                                : "; author unverified, because seal version 1 names none"));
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

package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.balvane.auditlog.audit.ReceiptVerifier;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.ConsistencyFile;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.format.receipt.TlogProof;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "prove", description = "Obtains inclusion, content and consistency proofs that verify offline.")
public final class ProveCommand {

    /** The entry to prove. */
    static final class Subject {
        @Option(names = "--shard", required = true, paramLabel = "S")
        int shard;

        @Option(names = "--index", required = true, paramLabel = "I")
        long index;
    }

    @Command(name = "inclusion", description = "Prints one entry's C2SP tlog-proof under a current checkpoint.")
    void proveInclusion(
            @Mixin ClientMixin clientOptions,
            @Mixin Subject subject,
            @Option(
                            names = "--receipts",
                            paramLabel = "R",
                            description = "Take the leaf from its receipt, as a pruned entry requires.")
                    @Nullable
                    Path receiptsFile)
            throws IOException, VerificationException, InterruptedException {
        try (AuditLogClient client = clientOptions.openClient()) {
            Receipt receipt = receiptsFile == null
                    ? readEntry(client, subject).getReceipt()
                    : client.proveInclusion(
                            subject.shard,
                            subject.index,
                            findReceipt(client, receiptsFile, subject).leaf());
            printText(TlogProof.format(receipt, client.getConfigurations()));
        }
    }

    @Command(
            name = "consistency",
            description = "Prints the proof that a shard's current tree extends the tree of a receipt.")
    void proveConsistency(
            @Mixin ClientMixin clientOptions,
            @Option(names = "--shard", required = true, paramLabel = "S") int shard,
            @Option(
                            names = "--receipts",
                            required = true,
                            paramLabel = "R",
                            description = "The receipt with the largest tree is used.")
                    Path receiptsFile)
            throws IOException, VerificationException, InterruptedException {
        try (AuditLogClient client = clientOptions.openClient()) {
            Receipt receipt = ReceiptReader.findLargest(client, receiptsFile, shard, _ -> true);
            if (receipt == null) {
                throw new FormatException(receiptsFile + " has no receipt of shard " + shard);
            }
            Response.Head head = client.proveConsistency(receipt.certified());
            printText(Json.format(ConsistencyFile.create(
                    receipt.certified(), head.certified(), head.consistencyProof(), client.getConfigurations())));
        }
    }

    @Command(
            name = "content",
            description = "Prints a disclosure: one entry with its receipt and a key that opens nothing else.")
    void proveContent(@Mixin ClientMixin clientOptions, @Mixin Subject subject)
            throws IOException, VerificationException, InterruptedException {
        try (AuditLogClient client = clientOptions.openClient()) {
            LogEntry entry = readEntry(client, subject);
            Disclosure disclosure = Disclosure.create(
                    entry.getReceipt(),
                    entry.getData(),
                    client.getConfig().getSealingDirectory().createOpener());
            printText(disclosure.format(client.getConfigurations()) + "\n");
        }
    }

    @Command(name = "export", description = "Verifies receipts offline and writes each as SHARD-INDEX.tlog-proof.")
    void exportProofs(
            @Mixin GenesisOption genesis,
            @Option(names = "--output-directory", required = true, paramLabel = "D") Path directory,
            @Parameters(paramLabel = "R", description = "Receipts as JSON Lines.") Path receiptsFile)
            throws IOException, VerificationException {
        ConfigurationChain chain = genesis.readChain();
        if (Files.readAttributes(receiptsFile, BasicFileAttributes.class).isOther()) {
            throw new FormatException(
                    receiptsFile + " is a pipe or device; expected a regular file, since it is read twice");
        }
        long receiptCount = new ReceiptVerifier(chain).verifyFile(receiptsFile, (_, _) -> {});
        Files.createDirectories(directory);
        ReceiptJson json = new ReceiptJson();
        try (InputStream input = Files.newInputStream(receiptsFile)) {
            LineReader lines = new LineReader(input, receiptsFile.toString());
            for (Bytes line = lines.readLine(); line != null; line = lines.readLine()) {
                Receipt receipt = json.parse(line, chain);
                Files.writeString(
                        directory.resolve(receipt.getShard() + "-" + receipt.index() + TlogProof.FILE_EXTENSION),
                        TlogProof.format(receipt, chain));
            }
        }
        printText("exported " + receiptCount + " receipts to " + directory + "\n");
    }

    private static LogEntry readEntry(AuditLogClient client, Subject subject)
            throws IOException, VerificationException, InterruptedException {
        try (LogReader reader = client.read(subject.shard, ReadOptions.from(subject.index))) {
            List<LogEntry> entries = reader.readNext();
            if (entries.isEmpty()) {
                throw new FormatException("shard " + subject.shard + " has no entry at index " + subject.index);
            }
            return entries.getFirst();
        }
    }

    private static Receipt findReceipt(AuditLogClient client, Path file, Subject subject)
            throws IOException, VerificationException, InterruptedException {
        Receipt receipt =
                ReceiptReader.findLargest(client, file, subject.shard, candidate -> candidate.index() == subject.index);
        if (receipt == null) {
            throw new FormatException(
                    file + " has no receipt for index " + subject.index + " of shard " + subject.shard);
        }
        return receipt;
    }

    /** Writes UTF-8 in every locale, because a signed note holds an em dash. */
    private static void printText(String text) {
        System.out.writeBytes(text.getBytes(StandardCharsets.UTF_8));
        System.out.flush();
    }
}

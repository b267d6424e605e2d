package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.balvane.auditlog.audit.ReceiptVerifier;
import org.balvane.auditlog.cli.source.ArchiveSource;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.RefusedException;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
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
            @Mixin SourceOptions sourceOptions,
            @Mixin Subject subject,
            @Option(
                            names = "--receipts",
                            paramLabel = "R",
                            description = "Take the leaf from its receipt, as a pruned entry requires.")
                    @Nullable
                    Path receiptsFile)
            throws IOException, VerificationException, InterruptedException {
        try (LogSource source = sourceOptions.openSource()) {
            Receipt receipt = receiptsFile == null
                    ? readEntry(source, subject).getReceipt()
                    : renewReceipt(source, findReceipt(source, receiptsFile, subject));
            printText(TlogProof.format(receipt, source.getConfigurations()));
        }
    }

    @Command(
            name = "consistency",
            description = "Prints the proof that a shard's current tree extends the tree of a receipt.")
    void proveConsistency(
            @Mixin SourceOptions sourceOptions,
            @Option(names = "--shard", required = true, paramLabel = "S") int shard,
            @Option(
                            names = "--receipts",
                            required = true,
                            paramLabel = "R",
                            description =
                                    "Receipts, of which the largest tree is used, a .tlog-proof, or an earlier output of this command.")
                    Path receiptsFile)
            throws IOException, VerificationException, InterruptedException {
        try (LogSource source = sourceOptions.openSource()) {
            CertifiedCheckpoint older = CheckpointReader.readNewest(source, receiptsFile, shard);
            Response.Head head = source.proveConsistency(older);
            printText(Json.format(ConsistencyFile.create(
                    older, head.certified(), head.consistencyProof(), source.getConfigurations())));
        }
    }

    @Command(
            name = "content",
            description = "Prints a disclosure: one entry with its receipt and a key that opens nothing else.")
    void proveContent(@Mixin SourceOptions sourceOptions, @Mixin Subject subject)
            throws IOException, VerificationException, InterruptedException {
        try (LogSource source = sourceOptions.openSource()) {
            Opener opener = sourceOptions.openKeys(source).createOpener();
            LogEntry entry = readEntry(source, subject);
            printText(Disclosure.format(entry, opener, source.getConfigurations()) + "\n");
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
        long receiptCount;
        try (ReceiptVerifier verifier = new ReceiptVerifier(chain)) {
            receiptCount = verifier.verifyFile(receiptsFile, (_, _) -> {});
        }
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

    private static LogEntry readEntry(LogSource source, Subject subject)
            throws IOException, VerificationException, InterruptedException {
        LogEntry entry = source.readEntry(subject.shard, subject.index);
        if (entry == null) {
            throw new FormatException("shard " + subject.shard + " has no entry at index " + subject.index
                    + (source instanceof ArchiveSource ? " in this archive" : ""));
        }
        return entry;
    }

    /** The shard may have kept an entry beyond a recovery point, so its receipt proves a loss only if the log lacks its leaf. */
    private static Receipt renewReceipt(LogSource source, Receipt earlier)
            throws IOException, VerificationException, InterruptedException {
        try {
            return source.proveInclusion(earlier.getShard(), earlier.index(), earlier.leaf());
        } catch (VerificationException | FormatException | RefusedException e) {
            earlier.verify(source.getConfigurations());
            throw e;
        }
    }

    private static Receipt findReceipt(LogSource source, Path file, Subject subject)
            throws IOException, VerificationException, InterruptedException {
        Receipt receipt = ReceiptReader.findSigned(source, file, subject.shard, subject.index);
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

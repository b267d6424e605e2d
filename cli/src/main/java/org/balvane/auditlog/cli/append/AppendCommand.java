package org.balvane.auditlog.cli.append;

import java.io.BufferedInputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.Termination;
import org.balvane.auditlog.cli.client.ClientMixin;
import org.balvane.auditlog.cli.client.KeyArgument;
import org.balvane.auditlog.cli.client.LineReader;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.seal.ReplaySealer;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "append",
        description = "Seals and appends each non-empty line of FILE as one entry, and writes verified receipts.")
public final class AppendCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    ClientMixin clientOptions;

    @Option(
            names = "--key",
            required = true,
            paramLabel = "K",
            description = "The routing key, which selects the shard; at most 256 bytes.")
    String key;

    @Option(
            names = "--receipts",
            required = true,
            paramLabel = "R",
            description = "The JSON Lines file to write, which identifies the append; - is standard output.")
    Path receiptsFile;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description =
                    "Identifies the append, if its receipts go to a pipe, a device or a file that other appends use too.")
    @Nullable
    String id;

    @Option(
            names = "--resume",
            description =
                    "Continue the earlier append with these receipts or this id, if there is one. FILE repeats its input.")
    boolean isResumed;

    @Option(names = "--new", description = "Start another append, although there is an earlier one.")
    boolean isNew;

    @Option(
            names = "--format",
            description =
                    "What one entry is: a line (lines), a CSV record that may span lines (csv), or the whole input (whole).")
    RecordFormat format = RecordFormat.LINES;

    @Option(names = "--plaintext", description = "Do not seal: every member can read the entries and the key.")
    boolean isPlaintext;

    @Parameters(paramLabel = "FILE", description = "The input; - is standard input.")
    Path inputFile;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (isResumed && isNew) {
            throw new FormatException("--resume and --new exclude each other");
        }
        if (receiptsFile.toString().equals("-")) {
            receiptsFile = InheritedOutput.STANDARD_OUTPUT;
        }
        Bytes keyBytes = KeyArgument.parseKey(key);
        boolean isStandardInput = inputFile.toString().equals("-");
        long totalBytes = isStandardInput ? 0 : checkInputFile();
        boolean isRegularInput = Files.isRegularFile(isStandardInput ? Path.of("/dev/stdin") : inputFile);
        if (inputFile.toString().endsWith(".csv")
                && !command.commandLine().getParseResult().hasMatchedOption("--format")) {
            getErrors().println("each line is one entry; '--format csv' keeps records that span lines together");
        }
        ClientOptions options = ClientOptions.DEFAULT
                .withMaxBufferedBytes(AppendDelivery.MAX_PENDING_BYTES + Limits.MAX_SUBMITTED_BUNDLE_BYTES)
                .withPlaintext(isPlaintext);
        try (InputStream stream =
                        isStandardInput ? new FileInputStream(FileDescriptor.in) : Files.newInputStream(inputFile);
                AuditLogClient client = clientOptions.openClient(options)) {
            LineReader lines = new LineReader(
                    new BufferedInputStream(isRegularInput ? stream : new PipeInput(stream)),
                    isStandardInput ? "standard input" : inputFile.toString(),
                    format);
            AppendInput input = new AppendInput(lines, !isRegularInput && format != RecordFormat.WHOLE);
            appendRecords(client, keyBytes, lines, input, totalBytes);
        }
        return ExitCode.SUCCESS;
    }

    /** Returns the size of the input file, or 0 for a pipe, which cannot be checked in advance. */
    private long checkInputFile() throws IOException {
        if (Files.isDirectory(inputFile)) {
            throw new FormatException(inputFile + " is a directory; expected a file");
        }
        if (!Files.isRegularFile(inputFile)) {
            return 0;
        }
        if (Files.exists(receiptsFile) && Files.isSameFile(inputFile, receiptsFile)) {
            throw new FormatException("--receipts names the input file " + inputFile);
        }
        InputCheck.checkRecords(inputFile, format);
        return Files.size(inputFile);
    }

    private void appendRecords(
            AuditLogClient client, Bytes keyBytes, LineReader lines, AppendInput input, long totalBytes)
            throws IOException, InterruptedException, ExecutionException {
        int shard = client.computeShard(keyBytes);
        ClientId clientId = client.getClientId();
        SealingDirectory keys = client.getConfig().getSealingDirectory();
        Sealer sealer = isPlaintext ? null : createSealer(keys, client.getShardCount());
        Bytes storedKey = isPlaintext
                ? keyBytes
                : keys.createTagger(client.getShardCount()).computeTag(keyBytes);
        try (ReceiptOutput receipts = new ReceiptOutput(receiptsFile, client::getConfigurations);
                PipeState pipe =
                        acquirePipeState(receipts, client.getConfig().getLockDirectory(), keyBytes, storedKey);
                ResumeState state = new ResumeState(
                        pipe == null
                                ? receipts.selectResumeFiles(getStartMode(), id, getErrors())
                                : new ResumeFiles(pipe.file()),
                        pipe != null,
                        client.getConfigurations().getOrigin(shard),
                        storedKey)) {
            boolean hasEarlierRun = state.load(clientId, isPlaintext);
            EntryFactory entries = new EntryFactory(
                    keyBytes,
                    sealer == null ? null : new ReplaySealer(sealer, state.getSessions(), state::storeSessions));
            LossCheck losses = new LossCheck(client, shard);
            ResumePoint first = ResumePoint.START;
            if (hasEarlierRun) {
                first = ResumePoint.skipSavedRecords(state, input, entries, receipts, losses);
                getErrors().println("continuing the earlier append after " + first.ordinal() + " receipts");
            }
            ProducerId producer = state.findProducer();
            ProducerStream stream =
                    producer == null ? client.lockFreeStream() : client.lockOrShareStream(producer.stream());
            long recordCount = new AppendJob(stream, shard, input, entries, state, receipts, losses)
                    .run(
                            first,
                            clientOptions.getTimeout(ClientOptions.DEFAULT.timeout()),
                            new AppendProgress(getErrors(), input.getPosition(), totalBytes));
            stream.setRetained(false);
            losses.confirmNoLoss();
            // An append without an identity is forgotten at the end, so nothing slow and no signal may follow that.
            client.close();
            receipts.sync();
            Termination.deferSignals();
            printSummary(recordCount, shard, lines);
            // With an id everything is kept, because only a replay can print the receipts again.
            if (pipe == null) {
                state.markComplete();
            } else if (id == null) {
                new ResumeFiles(pipe.file()).deleteAll();
            }
        }
    }

    /** The first seal loads the ciphers, which takes about as long as connecting, so a thread does it meanwhile. */
    private static Sealer createSealer(SealingDirectory keys, int shardCount) throws IOException {
        Sealer sealer = keys.createSealer(shardCount);
        var _ = CompletableFuture.supplyAsync(() -> sealer.seal(new Entry(Bytes.EMPTY, Bytes.fromUtf8("preload"))));
        return sealer;
    }

    /** Returns null if the receipts go to a regular file. */
    private @Nullable PipeState acquirePipeState(
            ReceiptOutput receipts, Path clientDirectory, Bytes keyBytes, Bytes storedKey) throws IOException {
        if (!receipts.isRegular()) {
            return id == null
                    ? PipeState.acquireUnnamed(clientDirectory, keyBytes, storedKey, getStartMode())
                    : PipeState.acquireNamed(clientDirectory, id, getStartMode());
        }
        if (id != null) {
            PipeState.checkId(id);
        }
        return null;
    }

    private void printSummary(long recordCount, int shard, LineReader lines) {
        getErrors()
                .println("saved " + recordCount + " entries in shard " + shard
                        + (lines.getEmptyLineCount() == 0
                                ? ""
                                : "; skipped " + lines.getEmptyLineCount() + " empty lines")
                        + (lines.getCarriageReturnLineCount() == 0
                                ? ""
                                : "; " + lines.getCarriageReturnLineCount()
                                        + " entries contain a carriage return, which does not end a line"));
        getErrors().flush();
    }

    private StartMode getStartMode() {
        return isResumed ? StartMode.RESUME : isNew ? StartMode.NEW : StartMode.UNSTATED;
    }

    private PrintWriter getErrors() {
        return command.commandLine().getErr();
    }
}

package org.balvane.auditlog.cli.client;

import java.io.BufferedInputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.Termination;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.FormatException;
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
            description =
                    "The JSON Lines file to write; - is standard output. If the same append was interrupted, it continues.")
    Path receiptsFile;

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

        if (receiptsFile.toString().equals("-")) {
            receiptsFile = InheritedOutput.STANDARD_OUTPUT;
        }
        Bytes keyBytes = KeyArgument.parseKey(key);
        boolean isStandardInput = inputFile.toString().equals("-");
        long totalBytes = isStandardInput ? 0 : checkInputFile();
        boolean isRegularInput = Files.isRegularFile(isStandardInput ? Path.of("/dev/stdin") : inputFile);
        try (InputStream input =
                        isStandardInput ? new FileInputStream(FileDescriptor.in) : Files.newInputStream(inputFile);
                AuditLogClient client = clientOptions.openClient(ClientOptions.DEFAULT
                        .withMaxBufferedBytes(AppendJob.MAX_PENDING_BYTES)
                        .withPlaintext(isPlaintext))) {
            appendLines(
                    client,
                    new BufferedInputStream(isRegularInput ? input : new PipeInput(input)),
                    isStandardInput ? "standard input" : inputFile.toString(),
                    keyBytes,
                    totalBytes);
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

    private void appendLines(
            AuditLogClient client, BufferedInputStream inputStream, String inputName, Bytes keyBytes, long totalBytes)
            throws IOException, InterruptedException, ExecutionException {
        PrintWriter errors = command.commandLine().getErr();
        int shard = client.computeShard(keyBytes);
        ClientId clientId = client.getClientId();
        LineReader lines = new LineReader(inputStream, inputName, format);
        EntrySource input = new EntrySource(
                lines,
                inputStream,
                totalBytes == 0 ? null : inputFile,
                keyBytes,
                isPlaintext ? null : client.getConfig().getSealingDirectory().createSealer(client.getShardCount()));
        if (inputFile.toString().endsWith(".csv")
                && !command.commandLine().getParseResult().hasMatchedOption("--format")) {
            errors.println("each line is one entry; '--format csv' keeps records that span lines together");
        }
        try (ReceiptFile receipts =
                new ReceiptFile(receiptsFile, client.getConfigurations().getOrigin(shard), client::getConfigurations)) {
            ReceiptFile.Continuation continuation =
                    receipts.recover(input, clientId, client.getConfig().getLockDirectory(), errors);
            if (input.peek() == null) {
                receipts.checkInputComplete();
            }
            // A continued append runs even with no input left, to release its stream.
            if (input.peek() != null || continuation != null) {
                ProducerStream stream = continuation == null
                        ? client.lockFreeStream()
                        : client.lockStream(continuation.producer().stream());
                AppendJob job = new AppendJob(
                        stream,
                        shard,
                        continuation,
                        input,
                        receipts,
                        clientOptions.getTimeout(ClientOptions.DEFAULT.timeout()));
                job.run(new AppendProgress(errors, input.getPosition(), totalBytes));
            }
            // A kill after the marker is deleted looks like an interruption, so nothing slow may follow that.
            client.close();
            receipts.sync();
            Termination.deferSignals();
            errors.println("saved " + receipts.getReceiptCount() + " entries in shard " + shard
                    + (lines.getEmptyLineCount() == 0 ? "" : "; skipped " + lines.getEmptyLineCount() + " empty lines")
                    + (lines.getCarriageReturnLineCount() == 0
                            ? ""
                            : "; " + lines.getCarriageReturnLineCount()
                                    + " entries contain a carriage return, which does not end a line"));
            // After any run that has not printed that line, the same command continues without duplicates.
            errors.flush();
            receipts.finish();
        }
    }
}

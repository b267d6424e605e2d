package org.balvane.auditlog.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Inputs of {@code append} that have the same bytes and files as others that need the opposite result (journal/client-limits-without-a-fix.md). */
final class AmbiguousInputTest {
    private static final ProducerId PRODUCER = new ProducerId(0, 0, 0);

    @TempDir
    Path directory;

    @Test
    @ExpectedFailure(message = "continuation after a kill")
    void appendThatWasKilledAfterItsSummaryContinues() throws IOException {
        try (ReceiptFile receipts = openReceipts()) {
            submitLine(receipts, "a\n");
            receipts.finish();
        }

        try (ReceiptFile receipts = openReceipts()) {
            assertThat(recover(receipts, openText("a\n")))
                    .as("continuation after a kill")
                    .isNotNull();
        }
    }

    @Test
    @ExpectedFailure(message = "repeats a submitted entry")
    void newInputMayRepeatALineOfAnInterruptedOne() throws IOException {
        try (ReceiptFile receipts = openReceipts()) {
            submitLine(receipts, "heartbeat\n");
        }

        try (ReceiptFile receipts = openReceipts()) {
            assertThat(recover(receipts, openText("new\nheartbeat\n"))).isNull();
        }
    }

    @Test
    @ExpectedFailure(message = "fragment of a producer that died")
    void fragmentOfADeadProducerIsNoEntry() throws IOException {
        LineReader lines = new LineReader(
                new PipeInput(new ByteArrayInputStream("whole\nfragm".getBytes(StandardCharsets.UTF_8))), "input");
        lines.readLine();

        assertThat(lines.readLine()).as("fragment of a producer that died").isNull();
    }

    private void submitLine(ReceiptFile receipts, String text) throws IOException {
        EntrySource input = openText(text);
        recover(receipts, input);
        receipts.markNumbering(PRODUCER, ProducerState.INITIAL, input);
        EntrySource.Item item = input.peek();
        receipts.recordSubmission(List.of(
                new EntryPrefetcher.Prefetched(input.createEntry(item), 0, input.computeDigest(item.data()), 1, 0)));
    }

    private ReceiptFile.Continuation recover(ReceiptFile receipts, EntrySource input) throws IOException {
        return receipts.recover(input, PRODUCER.getClientId(), directory, new PrintWriter(Writer.nullWriter()));
    }

    private ReceiptFile openReceipts() throws IOException {
        return new ReceiptFile(directory.resolve("receipts.jsonl"), new Origin(Hash.ZERO, 0), () -> null);
    }

    private static EntrySource openText(String text) throws IOException {
        BufferedInputStream input =
                new BufferedInputStream(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
        return new EntrySource(new LineReader(input, "input"), input, null, Bytes.fromUtf8("k"), null);
    }
}

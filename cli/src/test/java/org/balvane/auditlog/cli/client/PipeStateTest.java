package org.balvane.auditlog.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
final class PipeStateTest {
    private static final Bytes KEY = Bytes.fromUtf8("k");

    @TempDir
    Path directory;

    @Test
    void longestRepeatedAppendContinues() throws IOException {
        List<PipeState> states = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            states.add(acquireState(openText("row\n")));
        }
        for (int index = 0; index < 20; index++) {
            interruptAppend(states.get(index), "row\n".repeat(index == 10 ? 21 : index + 1));
        }
        Path longest = states.get(10).file();

        assertThat(findState(openText("row\n".repeat(21)))).isEqualTo(longest);
    }

    @Test
    void sealedRerunFindsTheStateOfAPlaintextAppend() throws IOException {
        Path interrupted = interruptAppend("a\n");
        SealingDirectory keys =
                new SealingDirectory(directory, new org.balvane.auditlog.client.seal.Author(Hash.ZERO, 0, KEY));
        keys.createTagSecret();
        keys.createKeys("member");

        try (PipeState state = PipeState.acquire(directory, openSealed(keys))) {
            assertThat(state.file()).isEqualTo(interrupted);
        }
    }

    @Test
    void producerThatWaitsForEachReceiptContinues() throws IOException {
        Path interrupted = interruptAppend("one\ntwo\n");
        try (PipedOutputStream producer = new PipedOutputStream()) {
            InputStream input = new PipedInputStream(producer);
            producer.write("one\n".getBytes(StandardCharsets.UTF_8));

            assertThat(findState(input)).isEqualTo(interrupted);
        }
    }

    @Test
    void inputThatDiffersInAnUnterminatedLineIsNew() throws IOException {
        Path interrupted = interruptAppend("header\na1\na2\n");

        assertThat(findState(openText("header\nb1")))
                .as("state of another input")
                .isNotEqualTo(interrupted);
    }

    @ParameterizedTest
    @ValueSource(strings = {"header\na", "header\na1", "header\r\na1\r", "header\r\n\r"})
    void inputThatEndsInsideASubmittedLineContinues(String text) throws IOException {
        Path interrupted = interruptAppend("header\na1\na2\n");

        assertThat(findState(openText(text))).isEqualTo(interrupted);
    }

    @Test
    void comparisonWithAnotherInputDoesNotHideAnInterruptedAppend() throws Exception {
        Path interrupted = interruptAppend("header\na1\n");
        List<Path> rerunStates = new ArrayList<>();
        try (PipedOutputStream producer = new PipedOutputStream()) {
            // A rerun starts at each poll of the other input, whose first row follows the tenth.
            InputStream other = new PipedInputStream(producer) {
                @Override
                public synchronized int available() throws IOException {
                    rerunStates.add(findState(openText("header\na1\n")));
                    if (rerunStates.size() == 10) {
                        producer.write("b1\n".getBytes(StandardCharsets.UTF_8));
                    }
                    return super.available();
                }
            };
            producer.write("header\n".getBytes(StandardCharsets.UTF_8));
            findState(other);
        }

        assertThat(rerunStates).containsOnly(interrupted);
    }

    @Test
    void resumeFilesThatRootCreatesBelongToTheOwnerOfTheDirectory() throws IOException {
        ExternalPrograms.requireRoot();
        Files.setAttribute(directory, "unix:uid", 4321);
        BufferedInputStream stream = new BufferedInputStream(openText("a\n"));
        EntrySource input = new EntrySource(new LineReader(stream, "input"), stream, null, KEY, null);
        ProducerId producer = new ProducerId(0, 0, 0);

        try (ReceiptFile receipts = new ReceiptFile(Path.of("/dev/null"), new Origin(Hash.ZERO, 0), () -> null)) {
            receipts.recover(
                    input, producer.getClientId(), directory.resolve("state"), new PrintWriter(Writer.nullWriter()));
            receipts.markNumbering(producer, ProducerState.INITIAL, input);
            receipts.recordSubmission(
                    List.of(new EntryPrefetcher.Prefetched(input.createEntry(input.peek()), 0, 1, 1, 0)));
        }

        try (Stream<Path> paths = Files.walk(directory)) {
            assertThat(paths)
                    .anyMatch(path -> path.toString().endsWith(".resume"))
                    .allSatisfy(path -> assertThat(Files.getAttribute(path, "unix:uid"))
                            .as("%s", path)
                            .isEqualTo(4321));
        }
    }

    @Test
    void secondRotationResealsAgain() throws IOException {
        SealingDirectory keys =
                new SealingDirectory(directory, new org.balvane.auditlog.client.seal.Author(Hash.ZERO, 0, KEY));
        keys.createTagSecret();
        keys.createKeys("first");
        String sessions = openSealed(keys).formatSessions();
        keys.createKeys("second");
        EntrySource resealed = openSealed(keys);
        resealed.restoreSessions(sessions);
        resealed.resealRecords(0);
        keys.createKeys("third");
        EntrySource resumed = openSealed(keys);
        resumed.restoreSessions(resealed.formatSessions());

        assertThat(resumed.canReseal(0)).as("resealing after a second rotation").isTrue();
    }

    @Test
    void everyEarlierSealingIsKeptUntilAReceiptExcludesIt() throws IOException {
        SealingDirectory keys =
                new SealingDirectory(directory, new org.balvane.auditlog.client.seal.Author(Hash.ZERO, 0, KEY));
        keys.createTagSecret();
        keys.createKeys("first");
        EntrySource input = openSealed(keys);
        List<String> plans = new ArrayList<>();
        for (long ordinal : new long[] {1, 1, 3}) {
            plans.add(input.formatSessions());
            keys.createKeys("rotation" + plans.size());
            input = openSealed(keys);
            input.restoreSessions(plans.getLast());
            input.resealRecords(ordinal);
        }

        assertThat(input.findReplacedSessions(0)).isNull();
        assertThat(input.findReplacedSessions(3)).isEqualTo(plans.get(2));
        assertThat(input.findReplacedSessions(1)).isEqualTo(plans.get(1));
        assertThat(input.settleResealing(1)).isFalse();
        assertThat(input.settleResealing(2)).isTrue();
        assertThat(input.findReplacedSessions(1)).isNull();
        assertThat(input.findReplacedSessions(3)).isNotNull();
        input.restoreSessions(plans.get(1));
        assertThat(input.findReplacedSessions(1)).isEqualTo(plans.get(0));
    }

    private static EntrySource openSealed(SealingDirectory keys) throws IOException {
        BufferedInputStream input = new BufferedInputStream(openText("a\n"));
        return new EntrySource(new LineReader(input, "input"), input, null, KEY, keys.createSealer(1));
    }

    private Path interruptAppend(String text) throws IOException {
        return interruptAppend(acquireState(openText(text)), text);
    }

    private static Path interruptAppend(PipeState state, String text) throws IOException {
        try (state;
                InputJournal journal = InputJournal.create(new ResumeFiles(state.file()).getJournal(), KEY)) {
            journal.appendDigests(text.lines()
                    .mapToLong(line -> InputJournal.computeDigest(KEY, Bytes.fromUtf8(line)))
                    .toArray());
            ResumeFiles files = new ResumeFiles(state.file());
            List<EntryPrefetcher.Prefetched> entries = new ArrayList<>();
            text.lines()
                    .forEach(line -> entries.add(new EntryPrefetcher.Prefetched(
                            new Entry(KEY, Bytes.fromUtf8(line)), entries.size(), 0, 0, 0)));
            files.getSample().appendEntries(entries);
            Files.writeString(
                    files.getMarker(),
                    Json.format(
                            new ReceiptFile.Marker(Domain.FORMAT_VERSION, "", new ProducerId(0, 0, 0), 0, 0, "", "")));
            return state.file();
        }
    }

    private Path findState(InputStream input) throws IOException {
        try (PipeState state = acquireState(input)) {
            return state.file();
        }
    }

    private PipeState acquireState(InputStream input) throws IOException {
        BufferedInputStream buffered = new BufferedInputStream(input);
        return PipeState.acquire(
                directory,
                new EntrySource(new LineReader(buffered, "input", RecordFormat.LINES), buffered, null, KEY, null));
    }

    private static InputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    }
}

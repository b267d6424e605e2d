package org.balvane.auditlog.testkit.faults.plan;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.balvane.auditlog.checker.proof.Hashes;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ClientRuntime;
import org.balvane.auditlog.client.Producer;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.history.HistoryFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One member's client process. It appends and reads through the client library until it is killed. */
public final class Workload {
    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);
    private static final long SPOOL_INTERVAL_MILLIS = 200;
    private static final int SPOOL_STREAM = 2000;
    private static final int MAX_ENTRY_BYTES = 256 * 1024;

    /** A loop that runs until the process is killed. */
    interface Task {
        void runForever() throws Exception;
    }

    private final AuditLogClient client;
    private final HistoryFile history;
    private final Readers readers;
    private final ClientRuntime runtime = new ClientRuntime(1);
    private final int member;
    /** Receipts complete on the client's event loop, which must not block. */
    private final ExecutorService recorder = Executors.newSingleThreadExecutor();

    private final ReceiptJson receiptJson = new ReceiptJson();

    private Workload(Path clientFile, Path historyDirectory) throws IOException {
        ClientConfig config = ClientConfig.read(clientFile);
        client = AuditLogClient.open(
                config, ClientOptions.DEFAULT.withTimeout(APPEND_TIMEOUT).withPlaintext(true), runtime);
        member = config.getHomeMember();
        history = HistoryFile.createUnbuffered(historyDirectory);
        readers = new Readers(member, clientFile, runtime, client.getShardCount(), history);
    }

    /** The arguments are the run directory, the history directory, the plan's start in milliseconds, and the member. */
    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        RunDirectory run = new RunDirectory(Path.of(arguments[0]));
        RunDirectory.Settings settings = run.readSettings();
        Path memberDirectory = run.getMemberDirectory(Integer.parseInt(arguments[3]));
        Path historyDirectory = Path.of(arguments[1]);
        Workload workload = new Workload(memberDirectory.resolve("client.toml"), historyDirectory);
        if (workload.member < settings.frontEndCount()) {
            FrontEnds frontEnds = new FrontEnds(
                    memberDirectory, historyDirectory.resolveSibling(""), workload.client, workload.history);
            startTask(frontEnds::superviseGateway);
            startTask(frontEnds::postEntries);
            startTask(frontEnds::writeLogFile);
            startTask(frontEnds::runAppendCommands);
        }
        ProducerStream spoolStream = workload.client.lockStream(SPOOL_STREAM);
        for (int index = 0; index < workload.client.getShardCount(); index++) {
            int shard = index;
            startTask(() -> workload.replaySpool(spoolStream, shard, Long.parseLong(arguments[2])));
            startTask(() -> workload.readers.followLog(shard));
        }
        startTask(() -> workload.requestHandovers(memberDirectory.resolve("operator.toml")));
        startTask(workload::logHedges);
        startTask(() -> workload.readers.probeNodes(true));
        startTask(() -> workload.readers.probeNodes(false));
        startTask(() -> workload.appendEntries((double) settings.rate() / settings.clientCount()));
    }

    private static void startTask(Task task) {
        Thread.ofPlatform().start(() -> {
            try {
                task.runForever();
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        });
    }

    /** Asks the member's node in shard 0 to hand over, once for each line of standard input. */
    private void requestHandovers(Path operatorFile) throws IOException, VerificationException, InterruptedException {
        while (IO.readln() != null) {
            try (AuditLogClient operator = AuditLogClient.open(
                    ClientConfig.read(operatorFile), ClientOptions.DEFAULT.withTimeout(HANDOVER_TIMEOUT), runtime)) {
                operator.requestHandover(0);
            } catch (IOException e) {
                System.err.println("no handover: " + e);
            }
        }
    }

    private void logHedges() throws InterruptedException {
        long loggedCount = 0;
        while (true) {
            Thread.sleep(Duration.ofSeconds(1));
            if (client.getHedgeCount() > loggedCount) {
                loggedCount = client.getHedgeCount();
                System.err.println(System.currentTimeMillis() + " hedge count: " + loggedCount);
            }
        }
    }

    /** Sends open-loop load with automatic sequence numbers. */
    private void appendEntries(double entriesPerSecond) throws IOException, InterruptedException {
        long startMillis = System.currentTimeMillis();
        history.writeEvent(new Event.Fault(member, FaultKind.CLIENT_DOWN, false, List.of(), startMillis, startMillis));
        SplittableRandom random = new SplittableRandom();
        double dueMillis = (double) startMillis;
        while (true) {
            dueMillis += random.nextExponential() * 1000 / entriesPerSecond;
            Thread.sleep(Math.max(0, (long) dueMillis - System.currentTimeMillis()));
            Entry entry = createEntry(random, Bytes.fromUtf8("patient-" + random.nextInt(10_000)));
            recordOutcome(recordSend(entry, "process-" + startMillis, false), client.append(entry, Duration.ZERO));
        }
    }

    /** Sends the same entries under the same sequence numbers in every process, starting from sequence number 0. */
    private void replaySpool(ProducerStream stream, int shard, long planStartMillis) throws InterruptedException {
        Bytes key = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> Bytes.fromUtf8("spool-" + number))
                .filter(candidate -> client.computeShard(candidate) == shard)
                .findFirst()
                .orElseThrow();
        Producer producer = stream.openProducer(shard, ProducerState.INITIAL);
        while (true) {
            long sequence = producer.getNextSequence();
            Thread.sleep(Math.max(0, planStartMillis + sequence * SPOOL_INTERVAL_MILLIS - System.currentTimeMillis()));
            Entry entry = createEntry(new SplittableRandom((long) member << 48 | (long) shard << 32 | sequence), key);
            Event.Sent sent = recordSend(entry, "spool", true);
            try {
                recordOutcome(sent, producer.append(sequence, entry));
            } catch (AppendException e) {
                history.writeEvent(new Event.Defect(System.currentTimeMillis(), "the spool failed: " + e));
                return;
            }
        }
    }

    /** Returns unique data of about 1 KB; one entry in 2,000 has the largest size. */
    private static Entry createEntry(SplittableRandom random, Bytes key) {
        byte[] data = new byte[random.nextInt(2000) == 0 ? MAX_ENTRY_BYTES : random.nextInt(16, 1800)];
        random.nextBytes(data);
        return new Entry(key, Bytes.wrap(data));
    }

    private Event.Sent recordSend(Entry entry, String stream, boolean isRetried) {
        String entryHash = Hashes.formatHex(Hashes.computeHash(entry.data().toByteArray()));
        Event.Sent sent = new Event.Sent(
                member,
                client.computeShard(entry.key()),
                HistoryFile.readWallClockMicros(),
                entryHash,
                entry.key().toUtf8(),
                stream,
                isRetried);
        history.writeEvent(sent);
        return sent;
    }

    private void recordOutcome(Event.Sent sent, CompletableFuture<SavedEntry> outcome) {
        var _ = outcome.whenComplete((saved, error) -> {
            long completedUs = HistoryFile.readWallClockMicros();
            long timeMillis = completedUs / 1000;
            recorder.execute(() -> {
                if (error == null) {
                    readers.offerReceipt(saved);
                    history.writeEvent(sent.toSaved(completedUs, formatReceipt(saved)));
                } else if ((error instanceof CompletionException ? error.getCause() : error)
                        instanceof AppendException failure) {
                    history.writeEvent(new Event.Unconfirmed(
                            member,
                            sent.shard(),
                            sent.sentUs(),
                            sent.entryHash(),
                            failure.mayBeSaved(),
                            failure.getReason().name()));
                    if (failure.getReason() == AppendException.Reason.REJECTED
                            || failure.getReason() == AppendException.Reason.CONFLICT) {
                        history.writeEvent(
                                new Event.Defect(timeMillis, "a valid append failed permanently: " + failure));
                    }
                } else {
                    history.writeEvent(new Event.Defect(timeMillis, "an append failed with " + error));
                }
            });
        });
    }

    private JsonNode formatReceipt(SavedEntry saved) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            receiptJson.write(saved.getReceipt(), client.getConfigurations(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return JsonMapper.shared().readTree(output.toByteArray());
    }
}

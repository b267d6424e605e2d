package org.balvane.auditlog.testkit.faults.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.balvane.auditlog.checker.proof.Hashes;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.HistoryFile;
import org.balvane.auditlog.testkit.faults.system.Programs;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Load through the gateway's HTTP and file sources and through {@code auditlog append}, whose processes it kills at
 * random. Entries are a function of their number, so a new workload process continues where the last one was killed.
 */
final class FrontEnds {
    private static final String FILE_SOURCE_NAME = "followed-file";
    private static final String LOG_DIRECTORY_NAME = "logs";
    private static final int INTERVAL_MILLIS = 100;
    private static final int LINES_PER_COMMAND = 100;
    private static final int MAX_GATEWAY_LIFETIME_MILLIS = 60_000;
    /** Of the first attempt; later ones live longer, so that a slow machine makes progress. */
    private static final int MAX_COMMAND_LIFETIME_MILLIS = 4_000;
    /** The programs end with the workload, as they do when their machine crashes. */
    private static final List<String> COMMAND =
            List.of("setpriv", "--pdeathsig", "KILL", Programs.getAuditlog().toString());

    private final Path memberDirectory;
    private final Path outputDirectory;
    private final AuditLogClient client;
    private final HistoryFile history;

    FrontEnds(Path memberDirectory, Path outputDirectory, AuditLogClient client, HistoryFile history) {
        this.memberDirectory = memberDirectory;
        this.outputDirectory = outputDirectory;
        this.client = client;
        this.history = history;
    }

    /** Turns sealing off, so that the log holds the bytes that were sent, and adds the followed directory. */
    static void configureGateway(Path memberDirectory) throws IOException {
        Path file = memberDirectory.resolve("gateway/gateway.toml");
        Files.createDirectory(file.resolveSibling(LOG_DIRECTORY_NAME));
        Files.writeString(file, """
                plaintext = true
                %s
                [[files]]
                name = '%s'
                directory = '%s'
                pattern = '*.txt'
                format = 'lines'
                """.formatted(Files.readString(file), FILE_SOURCE_NAME, LOG_DIRECTORY_NAME));
    }

    void superviseGateway() throws IOException, InterruptedException {
        while (true) {
            Process gateway = Programs.startProgram(
                    outputDirectory.resolve("gateway.log"),
                    COMMAND,
                    "gateway",
                    "--config",
                    memberDirectory.resolve("gateway/gateway.toml"));
            if (gateway.waitFor(Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_GATEWAY_LIFETIME_MILLIS)))) {
                history.writeEvent(
                        new Event.Defect(System.currentTimeMillis(), "the gateway exited with " + gateway.exitValue()));
            }
            gateway.destroyForcibly().waitFor();
        }
    }

    /** Posts each entry until it has a receipt. Every workload process starts again from the first. */
    void postEntries() throws IOException, InterruptedException {
        int port = new TomlMapper()
                .readTree(memberDirectory.resolve("gateway/gateway.toml"))
                .at("/http/port")
                .asInt();
        String token = Files.readString(memberDirectory.resolve("gateway/shipper.token"))
                .strip();
        HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        for (int number = 0; ; number++) {
            String line = createLine("http", number);
            Event.Sent sent = recordSend("http", line);
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/entries"))
                    .header("Authorization", "Bearer " + token)
                    .header("Routing-Key", "http")
                    .header("Idempotency-Key", "entry-" + number)
                    .POST(HttpRequest.BodyPublishers.ofString(line))
                    .build();
            while (!tryPost(http, request, sent)) {
                Thread.sleep(INTERVAL_MILLIS);
            }
        }
    }

    void writeLogFile() throws IOException, InterruptedException {
        Path file = memberDirectory.resolve("gateway/" + LOG_DIRECTORY_NAME + "/events.txt");
        for (int number = Files.exists(file) ? Files.readAllLines(file).size() : 0; ; number++) {
            String line = createLine(FILE_SOURCE_NAME, number);
            recordSend(FILE_SOURCE_NAME, line);
            Files.writeString(
                    file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
            Thread.sleep(INTERVAL_MILLIS);
        }
    }

    /** Appends one file after another, and resumes an interrupted command with the same input and receipts file. */
    void runAppendCommands() throws IOException, InterruptedException {
        Path directory = Files.createDirectories(outputDirectory.resolve("append"));
        for (int batch = 0; ; batch++) {
            Path receiptsFile = directory.resolve(batch + ".jsonl");
            int firstNumber = batch * LINES_PER_COMMAND;
            List<String> lines = IntStream.range(firstNumber, firstNumber + LINES_PER_COMMAND)
                    .mapToObj(number -> createLine("command", number))
                    .toList();
            List<Event.Sent> sends =
                    lines.stream().map(line -> recordSend("command", line)).toList();
            Path inputFile = Files.write(directory.resolve(batch + ".txt"), lines);
            boolean isFinished = false;
            for (long attempt = 1; !isFinished; attempt++) {
                Process command = Programs.startProgram(
                        outputDirectory.resolve("append.log"),
                        COMMAND,
                        "append",
                        "--plaintext",
                        "--resume",
                        "--client",
                        memberDirectory.resolve("client.toml"),
                        "--key",
                        "command",
                        "--receipts",
                        receiptsFile,
                        inputFile);
                command.waitFor(Duration.ofMillis(
                        ThreadLocalRandom.current().nextLong(attempt * attempt * MAX_COMMAND_LIFETIME_MILLIS)));
                isFinished = command.destroyForcibly().waitFor() == 0;
                Thread.sleep(Duration.ofSeconds(1));
            }
            List<String> receipts = Files.readAllLines(receiptsFile);
            for (int index = 0; index < LINES_PER_COMMAND; index++) {
                recordReceipt(sends.get(index), receipts.get(index));
            }
        }
    }

    private boolean tryPost(HttpClient http, HttpRequest request, Event.Sent sent) throws InterruptedException {
        HttpResponse<String> response;
        try {
            response = http.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            return false;
        }
        if (response.statusCode() == 201) {
            recordReceipt(sent, response.body());
        } else if (response.statusCode() != 429 && response.statusCode() != 503) {
            history.writeEvent(new Event.Defect(System.currentTimeMillis(), "the gateway answered " + response.body()));
        }
        return response.statusCode() == 201;
    }

    private String createLine(String stream, int number) {
        return "member " + client.getClientId().member() + " " + stream + " " + number;
    }

    /** The name of {@code stream} is also the routing key. */
    private Event.Sent recordSend(String stream, String line) {
        String entryHash = Hashes.formatHex(Hashes.computeHash(line.getBytes(UTF_8)));
        Event.Sent sent = new Event.Sent(
                client.getClientId().member(),
                client.computeShard(Bytes.fromUtf8(stream)),
                HistoryFile.readWallClockMicros(),
                entryHash,
                stream,
                stream,
                true);
        history.writeEvent(sent);
        return sent;
    }

    private void recordReceipt(Event.Sent sent, String receipt) {
        history.writeEvent(sent.toSaved(
                HistoryFile.readWallClockMicros(), JsonMapper.shared().readTree(receipt)));
    }
}

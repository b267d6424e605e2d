package org.balvane.auditlog.testkit;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;

/**
 * The Java client of benchmarks/interfaces. For each line 'BYTES SECONDS' of its input, it appends sealed entries as fast as they are
 * saved, and then prints their count. Its argument is a client.toml.
 */
final class ClientLoad {
    private static final int PATIENT_COUNT = 100_000;
    private static final int TEXT_COUNT = 512;
    private static final Random RANDOM = new Random();

    private ClientLoad() {}

    public static void main(String[] arguments) throws Exception {
        try (AuditLogClient client = AuditLogClient.open(Path.of(arguments[0]))) {
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                String[] fields = line.split(" ", -1);
                IO.println(appendEntries(client, Integer.parseInt(fields[0]), Double.parseDouble(fields[1])));
            }
        }
    }

    private static long appendEntries(AuditLogClient client, int entryBytes, double seconds) throws Exception {
        byte[][] texts = new byte[TEXT_COUNT][];
        Arrays.setAll(texts, _ -> generateText(entryBytes));
        // A client of 71dec37a does not seal by itself.
        Sealer sealer = client.getConfig().getSealingDirectory().createSealer(client.getShardCount());
        long deadlineNanos = System.nanoTime() + (long) (seconds * 1e9);
        long entryCount = 0;
        CompletableFuture<SavedEntry> last;
        do {
            byte[] data = texts[(int) (entryCount++ % TEXT_COUNT)].clone();
            ByteBuffer.wrap(data).putLong(RANDOM.nextLong());
            Bytes key = Bytes.fromUtf8("patient-" + (int) Math.pow(PATIENT_COUNT, RANDOM.nextDouble()));
            last = client.append(sealer.seal(new Entry(key, Bytes.wrap(data))));
            var _ = last.exceptionally(ClientLoad::exitWithError);
        } while (System.nanoTime() < deadlineNanos);
        last.get();
        return entryCount;
    }

    /** Half of the result is random text. */
    private static byte[] generateText(int length) {
        byte[] text = new byte[length];
        RANDOM.nextBytes(text);
        System.arraycopy(Base64.getEncoder().encode(text), 0, text, 0, length / 2);
        Arrays.fill(text, length / 2, length, (byte) 'x');
        return text;
    }

    private static SavedEntry exitWithError(Throwable error) {
        error.printStackTrace();
        Runtime.getRuntime().halt(1);
        throw new IllegalStateException(error);
    }
}

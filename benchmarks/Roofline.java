import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.lang.management.ManagementFactory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.coding.ReedSolomon;

// Run by benchmarks/roofline. The model is a full block of a saturated shard; its buffers are reused, and so cached.
static final int PEER_COUNT = 44;
static final int DATA_CHUNK_COUNT = 37;
static final int DATAGRAM_BYTES = 32_000;
static final int DATAGRAMS_PER_CHUNK = 5;
static final int BLOCK_BYTES = DATA_CHUNK_COUNT * DATAGRAMS_PER_CHUNK * DATAGRAM_BYTES;
static final int VOTE_BYTES = 250;

/** The header, two quorums without the node's own votes, and one bundle of each member. */
static final int SIGNATURE_COUNT = 1 + 2 * 30 + 45;

interface Operation {
    void run() throws Exception;
}

void main() throws Exception {
    // The first use of the erasure code starts the compilation of its vector kernel.
    createDecoding();
    Map<String, Double> blockMicros = new LinkedHashMap<>();
    blockMicros.put("Signature checks", SIGNATURE_COUNT * measureMicros(this::createSignatureCheck));
    int datagramCount = PEER_COUNT * DATAGRAMS_PER_CHUNK;
    blockMicros.put("Chunks: AES-GCM", datagramCount * measureMicros(() -> createEncryption(DATAGRAM_BYTES)));
    blockMicros.put("Chunks: UDP", datagramCount * measureMicros(() -> createTransfer(DATAGRAM_BYTES)));
    blockMicros.put("Votes: AES-GCM", 2 * PEER_COUNT * measureMicros(() -> createEncryption(VOTE_BYTES)));
    blockMicros.put("Votes: UDP", 2 * PEER_COUNT * measureMicros(() -> createTransfer(VOTE_BYTES)));
    blockMicros.put("Erasure decoding", measureMicros(this::createDecoding));
    blockMicros.put("Checksum and write", measureMicros(this::createWrite));
    blockMicros.forEach((name, micros) -> System.out.printf("%-20s %6.2f ms per block%n", name, micros / 1000));
    double sharedMicros = blockMicros.values().stream().reduce(0.0, Double::sum);

    for (int entryBytes : new int[] {100, 1024, 65_536}) {
        double hashMicros = measureMicros(() -> createHashing(entryBytes));
        int entryCount = BLOCK_BYTES / (entryBytes + 20);
        System.out.printf(
                "Entries of %d bytes: %.2f us of hashing and %.2f us of the above each; %.3f CPU-seconds per 1,000%n",
                entryBytes,
                hashMicros,
                sharedMicros / entryCount,
                (PEER_COUNT + 1) * (hashMicros + sharedMicros / entryCount) / 1000);
    }
}

/** Returns the mean processor time of one operation, after a warm-up. Each thread gets its own from {@code factory}. */
double measureMicros(Callable<Operation> factory) throws Exception {
    int threadCount = Runtime.getRuntime().availableProcessors();
    Callable<Double> task = () -> {
        Operation operation = factory.call();
        repeatOperation(operation);
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long runCount = repeatOperation(operation);
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1000.0 / runCount;
    };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
        double totalMicros = 0;
        for (Future<Double> result : executor.invokeAll(Collections.nCopies(threadCount, task))) {
            totalMicros += result.get();
        }
        return totalMicros / threadCount;
    }
}

/** Runs {@code operation} for a second, and returns how often. */
long repeatOperation(Operation operation) throws Exception {
    long startNanos = System.nanoTime();
    long runCount = 0;
    do {
        operation.run();
    } while (++runCount % 16 != 0 || System.nanoTime() - startNanos < 1_000_000_000);
    return runCount;
}

Operation createSignatureCheck() {
    Ed25519 key = Ed25519.generate();
    Bytes message = Bytes.wrap(new byte[128]);
    Signature signature = key.sign(message);
    return () -> Ed25519.VERIFIER.verify(key.getPublicKey(), message, signature);
}

/** Encrypts and decrypts {@code length} bytes. */
Operation createEncryption(int length) throws GeneralSecurityException {
    Cipher sender = Cipher.getInstance("AES/GCM/NoPadding", AmazonCorrettoCryptoProvider.INSTANCE);
    Cipher receiver = Cipher.getInstance("AES/GCM/NoPadding", AmazonCorrettoCryptoProvider.INSTANCE);
    SecretKeySpec key = new SecretKeySpec(new byte[16], "AES");
    ByteBuffer nonce = ByteBuffer.allocate(12);
    byte[] buffer = new byte[length + 16];
    return () -> {
        GCMParameterSpec parameters =
                new GCMParameterSpec(128, nonce.putLong(0, nonce.getLong(0) + 1).array());
        sender.init(Cipher.ENCRYPT_MODE, key, parameters);
        receiver.init(Cipher.DECRYPT_MODE, key, parameters);
        receiver.doFinal(buffer, 0, sender.doFinal(buffer, 0, length, buffer), buffer);
    };
}

/** Sends and receives a datagram of {@code length} bytes on one thread, and so without a wake-up. */
Operation createTransfer(int length) throws IOException {
    DatagramChannel channel = DatagramChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    channel.connect(channel.getLocalAddress());
    ByteBuffer buffer = ByteBuffer.allocateDirect(length);
    return () -> {
        channel.write(buffer.clear());
        channel.read(buffer.clear());
    };
}

/** Rebuilds six data chunks, the mean number that is absent from the first 37 of 44. */
Operation createDecoding() {
    byte[] payload = new byte[BLOCK_BYTES];
    Bytes[] chunks = ReedSolomon.encode(Bytes.wrap(payload), DATA_CHUNK_COUNT, PEER_COUNT)
            .toArray(Bytes[]::new);
    Arrays.fill(chunks, 0, 6, null);
    return () -> ReedSolomon.decodeInto(chunks, DATA_CHUNK_COUNT, BLOCK_BYTES, payload);
}

Operation createWrite() throws IOException {
    FileChannel file = FileChannel.open(Files.createTempFile("roofline", null), WRITE, DELETE_ON_CLOSE);
    ByteBuffer buffer = ByteBuffer.allocateDirect(BLOCK_BYTES);
    return () -> {
        new CRC32C().update(buffer.clear());
        file.write(buffer.clear(), 0);
        file.force(false);
    };
}

/** Hashes an entry's data, its key, its leaf and one inner node of the tree. */
Operation createHashing(int entryBytes) {
    byte[] buffer = new byte[Limits.MAX_ENTRY_BYTES];
    int[] lengths = {entryBytes, 14, 98, 65};
    return () -> {
        for (int length : lengths) {
            Hash.computeInto(buffer, 0, length, buffer, 0);
        }
    };
}

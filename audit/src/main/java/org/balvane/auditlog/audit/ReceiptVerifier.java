package org.balvane.auditlog.audit;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.UnknownEpochException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.format.receipt.SignedNote;
import org.balvane.auditlog.format.receipt.TlogProof;
import org.jspecify.annotations.Nullable;

/** Verifies receipt files in parallel, and compares all their receipts. Recently verified checkpoints are not verified again. */
public final class ReceiptVerifier implements AutoCloseable {
    private static final int MAX_CACHED_CHECKPOINT_COUNT = 4096;
    private static final int MAX_TLOG_PROOF_BYTES = 128 << 20;
    private static final int TLOG_PROOF_PREFIX_BYTES = 64;
    /** One thread reads the file and feeds no more tasks than this; further chunks would only fill the young generation. */
    private static final int MAX_TASK_COUNT = 12;

    private ConfigurationChain chain;
    /** The error of each checkpoint, or empty if it is valid. */
    private final Map<CertifiedCheckpoint, Optional<Exception>> verdicts = new ConcurrentHashMap<>();

    private final EpochRanges epochRanges = new EpochRanges();
    private final ReceiptComparison comparison = new ReceiptComparison();
    private final NavigableMap<Integer, Long> receiptCountsByEpoch = new TreeMap<>();

    private long lostRangeCount;

    /** Receives each verified checkpoint at least once, in file order. */
    public interface CheckpointListener {
        void onCheckpoint(CertifiedCheckpoint certified, long lineNumber) throws IOException;
    }

    /** What the receipt on line {@code lineNumber} of its chunk states. */
    private record Claim(int lineNumber, Checkpoint checkpoint, long index, Hash leafHash) {
        Claim(int lineNumber, Receipt receipt) {
            this(
                    lineNumber,
                    receipt.certified().checkpoint(),
                    receipt.index(),
                    receipt.leaf().computeHash());
        }
    }

    /** Lines are counted from the start of the chunk; {@code error} describes line {@code lineCount}. */
    private record ChunkResult(
            int lineCount,
            List<Claim> claims,
            Map<CertifiedCheckpoint, Integer> firstLines,
            @Nullable Exception error) {}

    public ReceiptVerifier(ConfigurationChain chain) {
        this.chain = chain;
    }

    /**
     * Verifies a JSON Lines file or a {@code .tlog-proof} file, and returns its number of receipts.
     *
     * @throws VerificationException naming the first line that is malformed or invalid, or contradicts an earlier receipt of any file
     */
    public long verifyFile(Path file, CheckpointListener listener) throws IOException, VerificationException {
        if (Files.isDirectory(file)) {
            throw new FileSystemException(file.toString(), null, "is a directory; expected a file of receipts");
        }

        long lineCount = 0;
        long receiptCount = 0;
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file));
                Stream<ChunkResult> results = verifyChunks(input, file)) {
            for (Iterator<ChunkResult> iterator = results.iterator(); iterator.hasNext(); ) {
                ChunkResult result = iterator.next();
                if (result.error() != null) {
                    String message = file + ":" + (lineCount + result.lineCount()) + ": "
                            + result.error().getMessage();
                    throw result.error() instanceof UnknownEpochException
                            ? new UnknownEpochException(message)
                            : new VerificationException(message);
                }
                for (Map.Entry<CertifiedCheckpoint, Integer> entry :
                        result.firstLines().entrySet()) {
                    epochRanges.add(entry.getKey().checkpoint(), file + ":" + (lineCount + entry.getValue()));
                    listener.onCheckpoint(entry.getKey(), lineCount + entry.getValue());
                }
                compareClaims(result.claims(), file, lineCount);
                lineCount += result.lineCount();
                receiptCount += result.claims().size();
            }
        }
        return receiptCount;
    }

    /** Compares the verified {@code receipt}, which is on line {@code lineNumber} of {@code file}, with all earlier ones. */
    public void compareReceipt(Receipt receipt, Path file, long lineNumber) throws VerificationException {
        epochRanges.add(receipt.certified().checkpoint(), file + ":" + lineNumber);
        compareClaims(List.of(new Claim(0, receipt)), file, lineNumber);
    }

    /** Returns the tlog-proof in {@code input} with LF line ends and no byte order mark. Otherwise it resets {@code input} and returns null. */
    public static @Nullable String readTlogProof(InputStream input) throws IOException {
        input.mark(TLOG_PROOF_PREFIX_BYTES);
        String prefix = normalizeText(input.readNBytes(TLOG_PROOF_PREFIX_BYTES));
        input.reset();
        return TlogProof.detectFormat(new ByteArrayInputStream(prefix.getBytes(StandardCharsets.UTF_8)))
                ? normalizeText(input.readNBytes(MAX_TLOG_PROOF_BYTES))
                : null;
    }

    private static String normalizeText(byte[] content) {
        return Bytes.wrap(content).toUtf8().replaceFirst("^\ufeff", "").replaceAll("\r\n?", "\n");
    }

    /** Returns how many of the verified receipts are signed by the keys of an epoch that is known to have ended. */
    public long countReceiptsOfEndedEpochs() {
        return receiptCountsByEpoch.headMap(chain.getEpoch()).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Returns how many of the verified receipts are of entries in a coded range that a disaster recovery could not rebuild. */
    public long countReceiptsInLostRanges() {
        return lostRangeCount;
    }

    @Override
    public void close() {
        comparison.close();
    }

    /** Returns the configurations, with those that the verified files carried. */
    ConfigurationChain getChain() {
        return chain;
    }

    private void compareClaims(List<Claim> claims, Path file, long previousLineCount) throws VerificationException {
        for (Claim claim : claims) {
            String conflict = comparison.findConflict(claim.checkpoint(), claim.index(), claim.leafHash());
            if (conflict != null) {
                throw new VerificationException(file + ":" + (previousLineCount + claim.lineNumber())
                        + ": the log of shard " + claim.checkpoint().origin().shard()
                        + " has forked: an earlier receipt, which is also valid, has " + conflict);
            }
            receiptCountsByEpoch.merge(claim.checkpoint().epoch(), 1L, Long::sum);
            for (LogSpan span : chain.listLostSpans(claim.checkpoint().origin().shard())) {
                lostRangeCount += claim.index() >= span.firstIndex() && claim.index() < span.endIndex() ? 1 : 0;
            }
        }
    }

    private Stream<ChunkResult> verifyChunks(InputStream input, Path file) throws IOException {
        String tlogProof = readTlogProof(input);
        return tlogProof != null
                ? Stream.of(verifyTlogProof(tlogProof))
                : Parallel.mapInOrder(
                        LineChunks.stream(input, file, LineChunks.CHUNK_BYTES), MAX_TASK_COUNT, this::verifyLines);
    }

    private ChunkResult verifyTlogProof(String text) {
        try {
            chain = SignedNote.extendChain(text, chain);
            Receipt receipt = TlogProof.parse(text, chain);
            receipt.verify(chain);
            return new ChunkResult(1, List.of(new Claim(1, receipt)), Map.of(receipt.certified(), 1), null);
        } catch (VerificationException | FormatException e) {
            return new ChunkResult(1, List.of(), Map.of(), e);
        }
    }

    private ChunkResult verifyLines(Bytes chunk) {
        ReceiptJson json = new ReceiptJson();
        Map<CertifiedCheckpoint, Integer> firstLines = new LinkedHashMap<>();
        int lineCount = 0;
        List<Claim> claims = new ArrayList<>();
        try {
            for (Bytes line : LineChunks.splitLines(chunk)) {
                lineCount++;
                if (line.length() > 0) {
                    Receipt receipt = json.parse(line, chain);
                    receipt.verifyInclusion();
                    firstLines.putIfAbsent(receipt.certified(), lineCount);
                    chain.verifyRetained(receipt.certified().checkpoint(), receipt.index());
                    claims.add(new Claim(lineCount, receipt));
                }
            }
        } catch (VerificationException | FormatException e) {
            return verifyCheckpoints(new ChunkResult(lineCount, claims, firstLines, e));
        }
        return verifyCheckpoints(new ChunkResult(lineCount, claims, firstLines, null));
    }

    /** Returns {@code result}, or the error at the first line whose checkpoint is invalid. */
    private ChunkResult verifyCheckpoints(ChunkResult result) {
        if (verdicts.size() > MAX_CACHED_CHECKPOINT_COUNT) {
            verdicts.clear();
        }
        for (Map.Entry<CertifiedCheckpoint, Integer> entry : result.firstLines().entrySet()) {
            Optional<Exception> error = verdicts.computeIfAbsent(entry.getKey(), this::findError);
            if (error.isPresent()) {
                return new ChunkResult(entry.getValue(), List.of(), Map.of(), error.get());
            }
        }
        return result;
    }

    private Optional<Exception> findError(CertifiedCheckpoint certified) {
        try {
            certified.verifySignatures(chain, certified.checkpoint().origin().shard());
            return Optional.empty();
        } catch (VerificationException e) {
            return Optional.of(e);
        }
    }
}

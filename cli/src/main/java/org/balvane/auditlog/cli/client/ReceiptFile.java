package org.balvane.auditlog.cli.client;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one {@code append}, in input order. Until the append is complete, a marker file beside them records
 * how the entries are numbered and sealed, so that running the command again continues it without duplicates.
 */
final class ReceiptFile implements Closeable {
    private static final int BUFFER_BYTES = 256 * 1024;

    /** These name an open stream, even if it is redirected to a regular file. */
    private static final Pattern DESCRIPTOR_PATH = Pattern.compile("/dev/(stdout|stderr|fd/.*)|/proc/.*");

    /** The entry after the first {@code receiptCount} was submitted as sequence {@code nextSequence} of {@code producer}. */
    record Marker(
            int version,
            String origin,
            ProducerId producer,
            long receiptCount,
            long nextSequence,
            String lastLeafHash,
            String sealingSession) {
        Marker {
            Json.checkVersion(version);
        }
    }

    /** Where an interrupted append continues: {@code state} precedes its first entry without a receipt. */
    record Continuation(ProducerId producer, ProducerState state) {}

    private final Path file;
    private final Path markerFile;
    private final Origin origin;
    private final Supplier<ConfigurationChain> configurations;
    private final ReceiptJson json = new ReceiptJson();

    /** False for a pipe or device, which can be neither read again nor synced. */
    private final boolean regular;

    private FileChannel channel;
    private long receiptCount;
    private Bytes sealingSession = Bytes.EMPTY;

    ReceiptFile(Path file, Origin origin, Supplier<ConfigurationChain> configurations) throws IOException {
        this.file = file;
        this.markerFile = file.resolveSibling(file.getFileName() + ".resume");
        this.origin = origin;
        this.configurations = configurations;
        this.regular = !Files.exists(file)
                || (Files.isRegularFile(file)
                        && !DESCRIPTOR_PATH.matcher(file.toString()).matches());
        this.channel = openChannel();
    }

    long getReceiptCount() {
        return receiptCount;
    }

    boolean isResumable() {
        return regular && Files.exists(markerFile);
    }

    /**
     * Consumes the entries of {@code input} that an interrupted append has receipts for, and returns where it continues.
     * Returns null if this is a new append; earlier receipts then move to a numbered backup file.
     */
    @Nullable
    Continuation recover(EntrySource input, ClientId client, PrintWriter errors) throws IOException {
        if (!regular) {
            return null;
        }
        sealingSession = input.getSealingSession();
        if (Files.exists(markerFile)) {
            Marker marker = Json.read(markerFile, Marker.class);
            if (marker.origin().equals(origin.toString())
                    && marker.producer().getClientId().equals(client)) {
                Bytes earlierSession = Bytes.fromBase64(marker.sealingSession());
                if (earlierSession.equals(Bytes.EMPTY) != sealingSession.equals(Bytes.EMPTY)) {
                    throw createMismatch("only one of the two has --plaintext");
                }
                input.setSealingSession(earlierSession);
                Continuation continuation = skipReceiptedEntries(marker, input);
                if (continuation != null) {
                    sealingSession = earlierSession;
                    errors.println("continuing the interrupted append after " + receiptCount + " receipts in " + file);
                    return continuation;
                }
                input.setSealingSession(sealingSession);
            }
            Files.delete(markerFile);
        }
        if (channel.size() > 0) {
            Path backup = moveToBackup();
            errors.println("moved the earlier receipts in " + file + " to " + backup);
        }
        return null;
    }

    /** Records, before any is submitted, that the entries without a receipt follow {@code state}. */
    void markNumbering(ProducerId producer, ProducerState state) throws IOException {
        if (regular) {
            sync();
            // The sealing session opens the entries of this append.
            AtomicFiles.writePrivate(
                    markerFile,
                    Json.format(new Marker(
                            Domain.FORMAT_VERSION,
                            origin.toString(),
                            producer,
                            receiptCount,
                            state.nextSequence(),
                            state.lastLeafHash().toBytes().toBase64(),
                            sealingSession.toBase64())));
        }
    }

    void write(List<SavedEntry> entries) throws IOException {
        OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
        for (SavedEntry entry : entries) {
            json.write(entry.getReceipt(), configurations.get(), output);
        }
        output.flush();
        receiptCount += entries.size();
    }

    /** Makes the receipts durable and ends the append. */
    void finish() throws IOException {
        sync();
        if (regular) {
            Files.deleteIfExists(markerFile);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void sync() throws IOException {
        if (regular) {
            channel.force(true);
        }
    }

    private FileChannel openChannel() throws IOException {
        if (!regular) {
            return FileChannel.open(file, StandardOpenOption.APPEND);
        }
        FileChannel opened =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        if (opened.tryLock() == null) {
            opened.close();
            throw new FormatException(file + ": another append is writing these receipts");
        }
        return opened;
    }

    private Path moveToBackup() throws IOException {
        Path target = file.toRealPath();
        Path backup = Stream.iterate(1, number -> number + 1)
                .map(number -> target.resolveSibling(target.getFileName() + ".~" + number + "~"))
                .filter(Files::notExists)
                .findFirst()
                .orElseThrow();
        Files.move(target, backup);
        channel.close();
        channel = openChannel();
        return backup;
    }

    /** Returns null if the first entry differs from the first receipt, which makes this another append. */
    private @Nullable Continuation skipReceiptedEntries(Marker marker, EntrySource input) throws IOException {
        ProducerState state =
                new ProducerState(marker.nextSequence(), Hash.fromBytes(Bytes.fromBase64(marker.lastLeafHash())));
        LineReader lines = new LineReader(Channels.newInputStream(channel), file.toString());
        long validLength = 0;
        for (Leaf leaf = readLeaf(lines); leaf != null; leaf = readLeaf(lines)) {
            EntrySource.Item item = input.peek();
            Entry entry = item == null ? null : input.createEntry(item);
            if (entry == null
                    || !entry.key().equals(leaf.key())
                    || !Hash.compute(entry.data()).equals(leaf.entryHash())) {
                if (receiptCount == 0) {
                    return null;
                }
                throw createMismatch("its input differs from line " + input.getLineNumber() + " on");
            }
            input.advance();
            validLength = lines.getPosition();
            if (++receiptCount > marker.receiptCount()) {
                state = new ProducerState(leaf.sequence() + 1, leaf.computeHash());
            }
        }
        if (receiptCount < marker.receiptCount()) {
            throw createMismatch("only " + receiptCount + " of its " + marker.receiptCount() + " receipts remain");
        }
        channel.truncate(validLength).position(validLength);
        return new Continuation(marker.producer(), state);
    }

    /** Returns null at the end or at a torn line. Resubmitting the entries after it obtains their receipts again. */
    private @Nullable Leaf readLeaf(LineReader lines) throws IOException {
        try {
            Bytes line = lines.readLine();
            return line == null || !lines.isTerminated()
                    ? null
                    : json.parse(line, configurations.get()).leaf();
        } catch (FormatException | VerificationException _) {
            return null;
        }
    }

    private FormatException createMismatch(String difference) {
        return new FormatException(file + " belongs to an interrupted append, but " + difference
                + "; choose another --receipts file, or delete " + markerFile + " to start a new append");
    }
}

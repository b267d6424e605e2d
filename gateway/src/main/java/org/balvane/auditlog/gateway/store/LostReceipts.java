package org.balvane.auditlog.gateway.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the receipts beyond a recovery point from the store, with the idempotency keys that lead to them. The restarted shard gives their
 * indexes and heights to other entries, and a retry must append its records again. So must that of a record in a lost coded range.
 */
public final class LostReceipts {
    private static final Logger LOG = LoggerFactory.getLogger(LostReceipts.class);
    private static final String FILE_NAME = "lost-receipts.jsonl";
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private final Database database;
    private final ReceiptStore receipts;
    private final StoredConfigurations configurations;

    public LostReceipts(Database database, ReceiptStore receipts, StoredConfigurations configurations) {
        this.database = database;
        this.receipts = receipts;
        this.configurations = configurations;
    }

    /** Must precede every other use of the store. After a crash, the next call continues. */
    public void moveToFile(Path dataDirectory) throws IOException {
        configurations.pollNewEpochs(CHECK_INTERVAL);
        configurations.saveNewEpochs();
        List<Integer> shards = receipts.findShardsWithLostReceipts();
        if (shards.isEmpty()) {
            return;
        }
        Path file = dataDirectory.resolve(FILE_NAME);
        LOG.warn("Shards {} have lost entries in a disaster; moving their receipts to {}", shards, file);
        writeReceipts(shards, file);
        AtomicFiles.syncDirectory(dataDirectory);
        deleteKeys(shards);
        StoreExpiry.discardMarks(database);
        shards.forEach(receipts::deleteLostReceipts);
        database.sync();
    }

    /** Fails, which ends the process, once a new epoch shows a loss. It polls, because an idle gateway has no connection. */
    public void checkForever() throws InterruptedException {
        while (true) {
            Thread.sleep(CHECK_INTERVAL);
            configurations.pollNewEpochs(CHECK_INTERVAL);
            receipts.requireNoLostReceipts();
        }
    }

    private void writeReceipts(List<Integer> shards, Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel));
            ReceiptJson json = new ReceiptJson();
            for (int shard : shards) {
                receipts.scanLostRows(shard, row -> {
                    try {
                        for (Receipt receipt : row) {
                            if (receipts.isLost(row.getLast().certified()) || receipts.isLost(receipt)) {
                                json.write(receipt, configurations.getChain(), output);
                            }
                        }
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
            }
            output.flush();
            channel.force(true);
        }
    }

    private void deleteKeys(List<Integer> shards) {
        database.scan(Table.REQUESTS, Bytes.EMPTY, (key, value) -> {
            if (ForeignEntries.isImportedRow(key) ? isLostImport(value) : isLostRequest(value, shards)) {
                database.write(batch -> batch.delete(Table.REQUESTS, key));
            }
            return true;
        });
    }

    private boolean isLostImport(Bytes value) {
        Decoder decoder = new Decoder(value);
        Receipt receipt = receipts.find(decoder.readU16(), decoder.readU64());
        return receipt != null && receipts.isLost(receipt);
    }

    private boolean isLostRequest(Bytes value, List<Integer> shards) {
        PositionReader reader = new PositionReader(database, receipts);
        return Decoder.decode(value, RequestTable.Row::readFrom).positions().stream()
                .filter(position -> shards.contains(position.shard()))
                .map(reader::findReceipt)
                .anyMatch(receipt -> receipt != null && receipts.isLost(receipt));
    }
}

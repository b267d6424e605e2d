package org.balvane.auditlog.gateway.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;

/** Reads the stored receipts of one spool's positions. It keeps the last rows of each shard, since a request's entries are adjacent. Not thread-safe. */
final class PositionReader {
    private final Database database;
    private final ReceiptStore receipts;
    private final Map<Integer, Database.Row> indexRows = new HashMap<>();
    private final Map<Integer, List<Receipt>> receiptRows = new HashMap<>();

    PositionReader(Database database, ReceiptStore receipts) {
        this.database = database;
        this.receipts = receipts;
    }

    /**
     * Returns the receipt of a {@code position} that has left the spool.
     *
     * @throws ReceiptUnavailable if it has expired
     */
    Receipt readReceipt(Position position) {
        Receipt receipt = findReceipt(position);
        if (receipt == null) {
            throw ReceiptUnavailable.createExpired();
        }
        return receipt;
    }

    @Nullable
    Receipt findReceipt(Position position) {
        int shard = position.shard();
        Long index = findIndex(indexRows.get(shard), position);
        if (index == null) {
            index = findIndex(
                    indexRows.compute(shard, (_, _) -> database.findCeiling(Table.INDEXES, position.encode())),
                    position);
        }
        if (index == null) {
            return null;
        }
        Receipt receipt = ReceiptStore.selectReceipt(receiptRows.getOrDefault(shard, List.of()), index);
        if (receipt == null) {
            List<Receipt> row = receipts.findRow(shard, index);
            receiptRows.put(shard, row);
            receipt = ReceiptStore.selectReceipt(row, index);
        }
        return receipt;
    }

    private static @Nullable Long findIndex(Database.@Nullable Row row, Position position) {
        if (row == null) {
            return null;
        }
        Position last = Decoder.decode(row.key(), Position::readFrom);
        long offset = row.value().length() - Long.BYTES * (last.number() - position.number() + 1);
        return last.withNumber(position.number()).equals(position)
                        && offset >= 0
                        && offset < row.value().length()
                ? new Decoder(row.value().slice((int) offset, Long.BYTES)).readU64()
                : null;
    }
}

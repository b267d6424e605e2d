package org.balvane.auditlog.gateway.store;

import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.store.Database.Table;

/** The gap entries about the data directory itself that are not in the spool yet. A restart drops none. Thread-safe. */
public final class StoreGaps {
    /** The caller that spools the gap entry deletes the cursor {@code cursorName} atomically with it. */
    public record PendingGap(Cause cause, String detail, Bytes cursorName) {}

    /** Starts the name of each cursor. Its value is the name of the cause, or empty for {@code STORE_LOST}. */
    static final Bytes CURSOR_PREFIX = Bytes.fromUtf8("discontinuity");

    private final Database database;
    private final BlockingQueue<PendingGap> pending = new LinkedBlockingQueue<>();

    public StoreGaps(Database database) {
        this.database = database;
        database.scan(
                Table.CURSORS,
                CURSOR_PREFIX,
                (name, value) -> name.startsWith(CURSOR_PREFIX)
                        && pending.add(new PendingGap(
                                value.length() == 0 ? Cause.STORE_LOST : Cause.valueOf(value.toUtf8()),
                                "found before the gateway started its spools",
                                name)));
    }

    /** Blocks until a gap entry is needed. */
    public PendingGap takeGap() throws InterruptedException {
        return pending.take();
    }

    /** Returns once the request is durable. */
    void requestGap(Cause cause, String detail) {
        Bytes name = Bytes.fromUtf8(CURSOR_PREFIX.toUtf8() + " " + UUID.randomUUID());
        database.write(batch -> batch.put(Table.CURSORS, name, Bytes.fromUtf8(cause.name())));
        database.sync();
        pending.add(new PendingGap(cause, detail, name));
    }
}

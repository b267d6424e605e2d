package org.balvane.auditlog.gateway.store;

import org.balvane.auditlog.client.AuditLogClient;

/** What the spools of one data directory share. */
public record StoreContext(
        Database database,
        ReceiptStore receipts,
        AuditLogClient client,
        EarlierProducers producers,
        ContinuityCheck continuity,
        StoreGaps gaps) {}

package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;

/** Restores a stopped node's catalog from the certificates in its log, since after a disaster no peer may have one. */
public final class CatalogRebuilder {
    private CatalogRebuilder() {}

    public static Path getCatalogFile(Path dataDirectory) {
        return CodedLayout.of(dataDirectory).getCatalog();
    }

    /** Appends the statements of {@code coded} that the catalog lacks. Returns false if the node lacks a block with one of them. */
    public static boolean completeCatalog(Path dataDirectory, LogHistory history, RangeSeries coded)
            throws IOException {
        CustodyCatalog catalog =
                new CustodyCatalog(new Disk(), CodedLayout.of(dataDirectory).getCatalog());
        long missingCount = coded.getCount() - catalog.getSeries().getCount();
        Deque<Custody> statements = new ArrayDeque<>();
        try {
            for (long height = history.getHeight(); height > 0 && statements.size() < missingCount; height--) {
                for (ControlRecord record :
                        history.readBlock(height).payload().records().reversed()) {
                    if (record instanceof CustodyCertificate certificate
                            && certificate.custody().range().number() == coded.getCount() - statements.size() - 1
                            && statements.size() < missingCount) {
                        statements.addFirst(certificate.custody());
                    }
                }
            }
        } catch (HistoryUnavailableException _) {
            return false;
        }
        if (statements.size() == missingCount && missingCount > 0) {
            catalog.append(List.copyOf(statements));
        }
        return statements.size() >= missingCount;
    }
}

package org.balvane.auditlog.cli.append;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.jspecify.annotations.Nullable;

/** Ends an append whose entries a disaster recovery has lost, so that it never counts them as saved. Thread-safe. */
final class LossCheck {
    /** A receipt shows the shard's epoch for this long, since a recovery takes a ceremony of several members. */
    private static final Duration RECEIPT_FRESHNESS = Duration.ofSeconds(5);

    private final AuditLogClient client;
    private final int shard;

    /** A recovery cuts off the end of the log, so it keeps all receipts of an epoch if it keeps the last. */
    private final Map<Integer, Receipt> lastReceiptsByEpoch = new ConcurrentHashMap<>();

    /** The lost spans of later recoveries were not compared with each earlier receipt. */
    private final int initialRecoveryEpoch;

    private volatile long firstIndex = Long.MAX_VALUE;
    private volatile @Nullable Long lastReceiptNanos;
    private long lostCount;
    private long firstLostLine;
    private long lastLostLine;

    LossCheck(AuditLogClient client, int shard) {
        this.client = client;
        this.shard = shard;
        initialRecoveryEpoch = client.getConfigurations().findRecoveryEpoch(shard);
    }

    /** Takes the receipts of earlier runs in input order, before any new one. */
    void addEarlierReceipt(Receipt receipt, long lineNumber) {
        rememberReceipt(receipt);
        ConfigurationChain chain = client.getConfigurations();
        if (findLoss(receipt, chain) != null
                || chain.listLostSpans(shard).stream()
                        .anyMatch(span -> receipt.index() >= span.firstIndex() && receipt.index() < span.endIndex())) {
            firstLostLine = lostCount++ == 0 ? lineNumber : firstLostLine;
            lastLostLine = lineNumber;
        }
    }

    void addNewReceipt(Receipt receipt) {
        rememberReceipt(receipt);
        lastReceiptNanos = System.nanoTime();
    }

    /** Fails if an epoch that the client knows proves a loss. */
    void requireNoLoss() {
        if (lostCount > 0) {
            throw new CommandException(
                    ExitCode.VERIFICATION_FAILED,
                    "a disaster recovery has lost " + lostCount + " saved entries of this append, from line "
                            + firstLostLine + " to line " + lastLostLine
                            + ". Append those lines, and any without a receipt, again with --new");
        }
        ConfigurationChain chain = client.getConfigurations();
        for (Receipt receipt : lastReceiptsByEpoch.values()) {
            for (LogSpan span : chain.listLostSpans(shard)) {
                if (chain.findRecoveryEpoch(shard) > initialRecoveryEpoch
                        && span.firstIndex() <= receipt.index()
                        && span.endIndex() > firstIndex) {
                    throw new CommandException(
                            ExitCode.VERIFICATION_FAILED,
                            "a disaster recovery could not rebuild " + span
                                    + ", where this append has saved entries. Append those whose receipts have such an index again with --new");
                }
            }
            String loss = findLoss(receipt, chain);
            if (loss != null) {
                throw new CommandException(
                        ExitCode.VERIFICATION_FAILED,
                        "a disaster recovery has lost saved entries of this append: " + loss
                                + ". 'verify receipts' names the first; append the input from that entry on again with --new");
            }
        }
    }

    /** Like {@link #requireNoLoss}, but first asks the shard for new epochs unless a receipt has just shown them. */
    void confirmNoLoss() throws IOException, InterruptedException {
        Long receiptNanos = lastReceiptNanos;
        if (!lastReceiptsByEpoch.isEmpty()
                && (receiptNanos == null || System.nanoTime() - receiptNanos > RECEIPT_FRESHNESS.toNanos())) {
            try {
                client.fetchConfigurations(shard);
            } catch (UnavailableException _) {
                // The receipts are the proof, and a stopped shard has not restarted without their entries.
            } catch (VerificationException e) {
                throw new CommandException(ExitCode.VERIFICATION_FAILED, String.valueOf(e.getMessage()));
            }
        }
        requireNoLoss();
    }

    private void rememberReceipt(Receipt receipt) {
        if (lastReceiptsByEpoch.isEmpty()) {
            firstIndex = receipt.index();
        }
        lastReceiptsByEpoch.put(receipt.certified().checkpoint().epoch(), receipt);
    }

    private static @Nullable String findLoss(Receipt receipt, ConfigurationChain chain) {
        try {
            chain.verifyRetained(receipt.certified().checkpoint(), receipt.index());
            return null;
        } catch (VerificationException e) {
            return e.getMessage();
        }
    }
}

package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.Payload;

/** A block's payload and the header fields that follow from it. */
public record Draft(Payload payload, LedgerSummary summary, Handover handover) {}

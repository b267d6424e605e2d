package org.balvane.auditlog.checker.verdict;

/** What a run is checked against. P1 to P8 are the guarantees in the README. */
public enum Promise {
    P1("receipts with a quorum's signatures and a valid proof"),
    P2("receipts found at their index in the final log"),
    P3("reads and final logs compared"),
    P4("blocks verified from genesis"),
    P5("reads that had to cover earlier receipts"),
    P6("convictions, counted per node"),
    P7("operations begun without a reachable quorum"),
    P8("periods that a member spent in a healthy quorum"),
    EXACTLY_ONCE("entries that were sent, stored once, and not called unsaved"),
    ORDER("entries in call order, and after every earlier receipt"),
    RECOVERY("nodes that ran until told to stop, and caught up at the end");

    final String subject;

    Promise(String subject) {
        this.subject = subject;
    }
}

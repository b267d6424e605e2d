package org.balvane.auditlog.testkit.history;

import java.util.function.BiConsumer;

/** The promises of the system, each with its checker. */
enum Promise {
    P1("quorum receipts", QuorumReceiptChecker::check),
    P2("durability", DurabilityChecker::check),
    P3("agreement", AgreementChecker::check),
    P4("unbroken chain", ChainChecker::check),
    P5("fresh reads", FreshReadChecker::check),
    P6("accountability", AccountabilityChecker::check),
    P7("minority refuses", MinorityChecker::check),
    P8("majority resumes", ProgressChecker::check);

    private final String title;

    @SuppressWarnings("ImmutableEnumChecker") // Each checker is a static method.
    private final BiConsumer<ShardRecord, Verdict> checker;

    Promise(String title, BiConsumer<ShardRecord, Verdict> checker) {
        this.title = title;
        this.checker = checker;
    }

    Verdict check(ShardRecord record) {
        Verdict verdict = new Verdict();
        checker.accept(record, verdict);
        return verdict;
    }

    String getTitle() {
        return title;
    }
}

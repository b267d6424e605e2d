package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each checker, running alone, finds a planted bug among the random campaign's first seeds. */
class PlantedBugTest {
    private static final int MAX_SEED = 3000;
    private static final int LEAK_MILLIS = 300_000;

    @ParameterizedTest
    @CsvSource({
        "P1_QUORUM_RECEIPT, TEXTBOOK_QUORUM, 6",
        "P2_DURABILITY, BLOCK_COUNTS_AS_DURABLE_BEFORE_ITS_SYNC, 4",
        "P2_DURABILITY, TEXTBOOK_QUORUM, 6",
        "P3_AGREEMENT, TEXTBOOK_QUORUM, 6",
        "P4_HASH_CHAIN, BUNDLE_SIGNATURES_UNCHECKED, 4",
        "P5_FRESH_READ, READ_WITHOUT_CONFIRMATION, 4",
        "P6_ACCOUNTABILITY, EVIDENCE_IGNORED, 4",
        "P7_MINORITY_REFUSES, READ_WITHOUT_CONFIRMATION, 4",
        "P7_MINORITY_REFUSES, APPENDS_ACCEPTED_WITHOUT_A_QUORUM, 4",
        "P8_QUORUM_RESUMES, TIMEOUTS_NEVER_EXPIRE, 4",
        "PRIVATE_RECEIPTS, TEXTBOOK_QUORUM, 6",
        "PRIVATE_RECEIPTS, READ_WITHOUT_CONFIRMATION, 4",
        "ESCROW_SECRECY, TEXTBOOK_QUORUM, 6",
        "PROGRESS_AFTER_HEALING, SNAPSHOTS_IGNORED, 4",
        "VOTE_RULES, LOCK_FALLS_IN_A_NEW_TERM, 4",
        "VOTE_RULES, COMMIT_VOTE_BEFORE_THE_LOCK_IS_SYNCED, 4",
        "NO_HONEST_BAN, BOOT_ID_REUSED, 4",
        "STABLE_LEADER, INCLUSION_TIMER_NEVER_CANCELLED, 4",
        "BOUNDED_MEMORY, VOTES_NEVER_RELEASED, 4",
        "STORE_CONTRACT, BLOCK_COUNTS_AS_DURABLE_BEFORE_ITS_SYNC, 4",
    })
    void checkerFindsPlantedBug(Property property, PlantedBug bug, int memberCount)
            throws ReflectiveOperationException {
        Object violation = new PlantedBugLoader(bug)
                .loadClass(Search.class.getName())
                .getMethod("findViolation", String.class, int.class)
                .invoke(null, property.name(), memberCount);

        Scenario.printMeasurement(bug.name(), violation);
        assertThat(violation).asString().contains(property.name());
    }

    /** Runs inside a {@link PlantedBugLoader}, so only JDK types cross its interface. */
    public static final class Search {
        private Search() {}

        public static String findViolation(String property, int memberCount) {
            for (long seed = 1; seed <= MAX_SEED; seed++) {
                Settings settings = RandomRun.drawSettings(seed, memberCount, 1);
                settings.properties = Set.of(Property.valueOf(property));
                try {
                    RandomRun.run(settings).runFor(property.equals(Property.BOUNDED_MEMORY.name()) ? LEAK_MILLIS : 0);
                } catch (Violation violation) {
                    return "seed " + seed + ": " + violation.getMessage();
                }
            }
            return "no violation in " + MAX_SEED + " seeds";
        }
    }
}

package org.balvane.auditlog.format.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MarkerSearchTest {
    private static final List<String> FRAGMENTS =
            List.of("AuditEvent", "AuditMessage", "\\u004", "\\u007", "\\u003", "\\u008", "AuditEven", "AudAuditEvent");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agreesWithTheTextSearchAtEveryOffsetAndEnd(boolean usesKernel) {
        for (String fragment : FRAGMENTS) {
            for (int offset = 0; offset < 140; offset++) {
                // The slices start after one marker, and some end inside the fragment.
                Bytes array = Bytes.fromUtf8("AuditEvent" + "u".repeat(offset) + fragment + "A".repeat(70));
                for (int extraLength : new int[] {-1, 0, 1, 70}) {
                    Bytes data = array.slice(1, 9 + offset + fragment.length() + extraLength);

                    assertThat(MarkerSearch.hasMarker(data, usesKernel))
                            .as(data.toUtf8())
                            .isEqualTo(EntryClass.mayHoldEvent(data.toUtf8()));
                }
            }
        }
    }
}

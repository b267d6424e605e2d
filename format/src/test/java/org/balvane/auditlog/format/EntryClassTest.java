package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.format.index.EntryClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntryClassTest {
    @ParameterizedTest
    @CsvSource({
        "Patient/17, PATIENT_RECORD", "urn:uuid:1, PATIENT_RECORD", "http://mrn|17, PATIENT_RECORD",
                "auditlog:access, PATIENT_RECORD",
        "mrn-17, KEYED_RECORD", "Practitioner/4, KEYED_RECORD", "'', KEYED_RECORD", "auditlog:gap, UNDECLARED",
        "https://mercy/Patient/17, UNDECLARED", "Patient/17/_history/2, UNDECLARED", "17^^^MRN, UNDECLARED"
    })
    void onlyAKeyInItsNormalFormIsDeclared(String key, EntryClass expected) {
        assertThat(classifyRecord(key, "text")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"AuditEvent", "AuditMessage", "\\u0041"})
    void aMarkerOfAnEventIsFoundAtEveryOffset(String marker) {
        for (int before = 0; before < 70; before++) {
            for (int after = 0; after < 40; after++) {
                assertThat(classifyRecord("key", "u".repeat(before) + marker + "A".repeat(after)))
                        .isEqualTo(EntryClass.UNDECLARED);
                assertThat(classifyRecord("key", "u".repeat(before) + "Audit" + "A".repeat(after)))
                        .isEqualTo(EntryClass.KEYED_RECORD);
            }
        }
    }

    private static EntryClass classifyRecord(String key, String text) {
        return EntryClass.classifyRecord(new Entry(Bytes.fromUtf8(key), Bytes.fromUtf8(text)));
    }
}

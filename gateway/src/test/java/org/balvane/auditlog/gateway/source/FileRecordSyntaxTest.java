package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FileRecordSyntaxTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-08 10:00:00.123 UTC,nurse        | true
            {"at":"2027-01-08T10:00:00Z"}            | true
            Fri Jan  8 10:00:00 2027 +00:00          | true
            10.0.0.5 - - [08/Jan/2027:10:00:00 +0000] | true
            08.01.2027 10:00:00 read                 | true
            msg=audit(1799400000.243:24287):         | true
            {"time":1799400000000}                   | true
            02:00:00 nightly export                  | false
            born 1970-01-08                          | false
            {"born":"1970-01-08T00:00:00"}           | false
            npi=1234567890                           | false
            10.0.0.5 02:00:00 nightly export         | false
            """)
    void recognizesOnlyATimeThatCannotRecur(String line, boolean isExpected) {
        assertThat(RecordIndex.hasTimestamp(createRecord(line))).isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"a":1},   | {"a":1}
            [{"a":1},  | {"a":1}
            ,{"a":1}   | {"a":1}
            {"a":1}]   | {"a":1}
            [{"a":1}]  | [{"a":1}]
            {"a":{},   | {"a":{},
            },         | },
            ,          | ,
            """)
    void removesOnlyTheSeparatorsAroundAWholeObject(String line, String expected) {
        assertThat(JsonArrayLines.extractElement(createRecord(line)).data()).isEqualTo(Bytes.fromUtf8(expected));
    }

    private static InputRecord createRecord(String line) {
        return new InputRecord(1, 0, line.length(), Bytes.fromUtf8(line), null);
    }
}

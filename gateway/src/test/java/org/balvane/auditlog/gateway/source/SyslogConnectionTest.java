package org.balvane.auditlog.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.api.Test;

final class SyslogConnectionTest {
    @Test
    void givesEachLongSubjectItsOwnUtf8Key() {
        String longestSubject = "CN=x" + "é".repeat(126);

        assertThat(SyslogConnection.computeKey(longestSubject)).isEqualTo(Bytes.fromUtf8(longestSubject));
        // The expected value is the output of sha256sum.
        assertThat(SyslogConnection.computeKey(longestSubject + "a"))
                .isEqualTo(Bytes.fromUtf8("sha256:77f32c95864aef42216f99d59ee0b57cfc1607c0c0b94a1ccd588531d9414a90"))
                .isNotEqualTo(SyslogConnection.computeKey(longestSubject + "b"));
    }
}

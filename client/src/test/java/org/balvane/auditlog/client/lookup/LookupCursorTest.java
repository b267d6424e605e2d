package org.balvane.auditlog.client.lookup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

final class LookupCursorTest {
    @Test
    void cursorOfAnEarlierReleaseIsRefused() {
        Bytes encoded = new Encoder()
                .writeI64(1)
                .writeI64(1)
                .writeI64(0)
                .write(MemberSet.of(0))
                .writeI64(0)
                .write(MemberSet.EMPTY)
                .toBytes();

        assertThatThrownBy(() -> Decoder.decode(encoded, LookupCursor::readFrom))
                .isInstanceOf(FormatException.class);
    }
}

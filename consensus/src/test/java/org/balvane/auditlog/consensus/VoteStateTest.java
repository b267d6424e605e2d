package org.balvane.auditlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.junit.jupiter.api.Test;

class VoteStateTest {
    @Test
    void version3OpensWithoutEarlyHeaders() {
        BlockId earlyTip = new BlockId(2, 9, 100, Hash.ZERO);
        Encoder encoder = new Encoder(128)
                .writeU8(3)
                .writeU32(2)
                .writeI64(9)
                .writeNullable(null)
                .writeNullable(null)
                .writeNullable(earlyTip)
                .writeList(List.of())
                .writeList(List.of());

        assertThat(VoteState.decode(encoder.toBytes()))
                .isEqualTo(new VoteState(2, 9, null, null, earlyTip, List.of(), List.of(), List.of(), null));
    }
}

package org.balvane.auditlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.junit.jupiter.api.Test;

class VoteStateTest {
    private static final BlockId EARLY_TIP = new BlockId(2, 9, 100, Hash.ZERO);
    private static final VoteState EXPECTED =
            new VoteState(2, 9, null, null, EARLY_TIP, List.of(), List.of(), List.of());

    @Test
    void version3OpensWithoutEarlyHeaders() {
        assertThat(VoteState.decode(encodeCommonFields(3).toBytes())).isEqualTo(EXPECTED);
    }

    @Test
    void version5OpensWithATrailer() {
        Encoder encoder = encodeCommonFields(5)
                .writeList(List.of())
                .writeBoolean(true)
                .writeU32(3)
                .writeI64(43_200);

        assertThat(VoteState.decode(encoder.toBytes())).isEqualTo(EXPECTED);
    }

    private static Encoder encodeCommonFields(int version) {
        return new Encoder(128)
                .writeU8(version)
                .writeU32(2)
                .writeI64(9)
                .writeNullable(null)
                .writeNullable(null)
                .writeNullable(EARLY_TIP)
                .writeList(List.of())
                .writeList(List.of());
    }
}

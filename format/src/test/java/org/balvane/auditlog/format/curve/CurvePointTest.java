package org.balvane.auditlog.format.curve;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CurvePointTest {
    /** The prime, the prime plus 1 and plus 3, and both points with x = 0 under the sign bit. */
    @ParameterizedTest
    @CsvSource({
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f,0000000000000000000000000000000000000000000000000000000000000000",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f,0100000000000000000000000000000000000000000000000000000000000000",
        "f0ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff,0300000000000000000000000000000000000000000000000000000000000080",
        "0100000000000000000000000000000000000000000000000000000000000080,0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff,ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
    })
    void onlyTheCanonicalEncodingOfAPointDecodes(String nonCanonical, String canonical) {
        assertThat(CurvePoint.decode(parseHex(nonCanonical))).isNull();
        assertThat(CurvePoint.decode(parseHex(canonical)))
                .extracting(point -> Objects.requireNonNull(point).encode())
                .isEqualTo(parseHex(canonical));
    }

    private static Bytes parseHex(String text) {
        return Bytes.wrap(HexFormat.of().parseHex(text));
    }
}

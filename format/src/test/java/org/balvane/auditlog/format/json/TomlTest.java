package org.balvane.auditlog.format.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.balvane.auditlog.format.FormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TomlTest {
    record Range(int low, int high) {
        Range {
            FormatException.checkRange("low", low, 0, high);
        }
    }

    record Settings(String hostName, Range range) {}

    private static Settings parse(String text) {
        return Toml.parse("test.toml", text.getBytes(UTF_8), Settings.class, Map.of("range", new Range(1, 9)));
    }

    @Test
    void defaultsApplyInsideTables() {
        assertThat(parse("host_name = 'a'\n[range]\nhigh = 5")).isEqualTo(new Settings("a", new Range(1, 5)));
    }

    @Test
    void overrideKeepsOtherSettings() {
        String document = Toml.format(new Settings("a", new Range(2, 3)));
        assertThat(parse(Toml.override(document, "range.high=7"))).isEqualTo(new Settings("a", new Range(2, 7)));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "range.low = 2 | setting 'host_name' is missing",
                "host_name = \"a\";range.lo = 2 | unknown setting 'range.lo'",
                "host_name = \"a\";range.low = \"x\" | setting 'range.low'",
                "host_name = \"a\";range.low = 10 | low is 10; expected 0 to 9",
                "host_name = \"a\";= | line 2",
            })
    void errorNamesTheSetting(String lines, String expectedMessage) {
        assertThatThrownBy(() -> parse(lines.replace(';', '\n')))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("test.toml: " + expectedMessage);
    }
}

package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.balvane.auditlog.format.json.ConfigurationJson;
import org.balvane.auditlog.format.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConfigurationExtensionTest {
    private final TestCluster cluster = new TestCluster(4, 2);
    private final Configuration plain = cluster.chain.getNewest();
    private final Configuration extended =
            plain.withExtension(ConfigurationExtension.ofSettings(Map.of("b", 7L, "a", 1L << 61)));

    @Test
    void settingsSurviveEveryEncodingAndChangeTheHash() {
        assertThat(extended.computeHash()).isNotEqualTo(plain.computeHash());
        assertThat(Decoder.decode(extended.encode(), Configuration::readFrom)).isEqualTo(extended);
        assertThat(Json.parse(Bytes.fromUtf8(formatJson(extended)), ConfigurationJson.class)
                        .toConfiguration())
                .isEqualTo(extended);
        Bytes delta = ConfigurationDelta.encode(plain, new SignedConfiguration(extended, MemberSignatures.EMPTY));
        assertThat(Decoder.decode(delta, decoder -> ConfigurationDelta.decode(decoder, plain, Hash.ZERO))
                        .configuration()
                        .extension())
                .isEqualTo(extended.extension());
    }

    @Test
    void jsonOmitsAnEmptyExtension() {
        assertThat(formatJson(plain)).doesNotContain("extension");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ba", "aa", "A"})
    void rejectsSettingNamesThatAreAbsentUnorderedRepeatedOrMalformed(String names) {
        Encoder encoder =
                new Encoder().write(MemberSet.EMPTY).write(MemberSet.EMPTY).writeU32(names.length());
        names.chars()
                .forEach(name -> encoder.writeString(Character.toString(name)).writeI64(1));

        assertThatThrownBy(() -> Decoder.decode(encoder.toBytes(), ConfigurationExtension::readFrom))
                .isInstanceOf(FormatException.class);
    }

    private static String formatJson(Configuration configuration) {
        return Json.format(ConfigurationJson.from(configuration));
    }
}

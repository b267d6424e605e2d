package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The JSON Lines of a lookup that reached its verdict. */
public record LookupOutput(List<JsonNode> matches, JsonNode verdict) {
    public static LookupOutput parse(String jsonLines) {
        List<JsonNode> rows =
                jsonLines.lines().map(JsonMapper.shared()::readTree).toList();
        assertThat(rows.getLast().has("verdict"))
                .as("a verdict ends %s", rows.getLast())
                .isTrue();
        return new LookupOutput(rows.subList(0, rows.size() - 1), rows.getLast());
    }

    /** Also asserts that the exit code agrees with the verdict. */
    public static LookupOutput parse(Auditlog.Result result) {
        assertThat(result.output()).as(result.errors()).isNotEmpty();
        LookupOutput output = parse(result.output());
        result.expectExitCode(output.verdict.get("complete").asBoolean() ? 0 : 2);
        return output;
    }

    /** Asserts the kinds of the verdict's omissions; with none, that it is complete. */
    public LookupOutput expectOmissions(String... kinds) {
        assertThat(verdict.get("omissions")
                        .valueStream()
                        .map(omission -> omission.get("kind").asString())
                        .distinct())
                .as(verdict.toString())
                .containsExactlyInAnyOrder(kinds);
        assertThat(verdict.get("complete").asBoolean()).isEqualTo(kinds.length == 0);
        return this;
    }

    public List<Long> listIndexes() {
        return matches.stream().map(match -> match.get("index").asLong()).toList();
    }

    public List<String> listEntries() {
        return matches.stream()
                .map(match -> Bytes.fromBase64(match.get("entry").asString()).toUtf8())
                .toList();
    }
}

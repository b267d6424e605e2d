package org.balvane.auditlog.loadgen.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class ReportTest {
    private static final long MILLISECOND = 1_000_000;
    private static final Duration DURATION = Duration.ofSeconds(10);

    private final Tallies tallies = new Tallies(2, 4, DURATION);

    @Test
    void missingReceiptsRankAboveAllLatencies() {
        for (int millis = 1; millis <= 99; millis++) {
            tallies.recordReceipt(0, 0, false, 10, 0, millis * MILLISECOND);
        }
        tallies.recordError(0, 1, false, 0, MILLISECOND);

        JsonNode report = toJson(createResult(tallies, 0));

        assertThat(report.get("offered_count").asInt()).isEqualTo(100);
        assertThat(report.get("error_count").asInt()).isEqualTo(1);
        assertThat(report.get("p50_ms").asDouble()).isEqualTo(50.0);
        assertThat(report.get("p99_ms").asDouble()).isEqualTo(99.0);
        assertThat(report.get("p999_ms").toString()).containsAnyOf("Infinity", "1E+999");
        assertThat(report.at("/members/0/max_ms").asDouble()).isEqualTo(99.0);
    }

    @Test
    void gapCountsOnlyTimeWithAnEntryOutstanding() {
        tallies.recordReceipt(0, 0, false, 10, 0, 100 * MILLISECOND);
        tallies.recordReceipt(0, 1, false, 10, 50 * MILLISECOND, 900 * MILLISECOND);
        tallies.recordReceipt(0, 0, false, 10, 5000 * MILLISECOND, 5200 * MILLISECOND);
        tallies.recordReceipt(1, 0, false, 10, 400 * MILLISECOND, 500 * MILLISECOND);

        JsonNode report = toJson(createResult(tallies, 0));

        assertThat(report.get("longest_gap_ms").asDouble()).isEqualTo(800.0);
        assertThat(report.at("/shards/1/longest_gap_ms").asDouble()).isEqualTo(100.0);
    }

    @Test
    void warmupFloodAndLateArrivalsAreKeptApart() {
        tallies.recordReceipt(0, 0, false, 10, -MILLISECOND, MILLISECOND);
        tallies.recordReceipt(0, 0, false, 10, 9999 * MILLISECOND, 10_001 * MILLISECOND);
        tallies.recordError(0, 0, true, 0, 0);

        JsonNode report = toJson(createResult(tallies, 0));

        assertThat(report.get("offered_count").asInt()).isEqualTo(1);
        assertThat(report.get("entries_per_second").asDouble()).isEqualTo(0.1);
        assertThat(report.at("/flood/error_count").asInt()).isEqualTo(1);
        assertThat(report.at("/seconds/0/entries_per_second").asInt()).isEqualTo(1);
        assertThat(report.at("/seconds/9/offered_count").asInt()).isEqualTo(1);
    }

    @Test
    void mergedQuantilesComeFromAllEntries() {
        Tallies other = new Tallies(2, 4, DURATION);
        for (int count = 0; count < 500; count++) {
            tallies.recordReceipt(0, 0, false, 10, 0, 10 * MILLISECOND);
            other.recordReceipt(0, 1, false, 10, 0, (count < 20 ? 100 : 10) * MILLISECOND);
        }

        JsonNode report = toJson(createResult(tallies, 0), createResult(other, 1));

        assertThat(report.get("receipt_count").asInt()).isEqualTo(1000);
        assertThat(report.get("p50_ms").asDouble()).isEqualTo(10.0);
        assertThat(report.get("p99_ms").asDouble()).isEqualTo(100.0);
        assertThat(report.get("leader_change_count").asInt()).isEqualTo(1);
        assertThat(report.at("/resources/node_cpu_seconds_per_thousand_entries").asDouble())
                .isEqualTo(3.0);
        assertThat(report.at("/resources/max_sent_bytes_per_entry_byte").asDouble())
                .isEqualTo(2.0);
        assertThatThrownBy(() -> toJson(createResult(tallies, 0), createResult(other, 0)))
                .hasMessageContaining("two results");
    }

    @Test
    void mergesOneMembersResultsForDifferentShards() {
        Tallies other = new Tallies(2, 4, DURATION);
        tallies.recordReceipt(0, 0, false, 10, 0, MILLISECOND);
        other.recordReceipt(1, 0, false, 10, 0, MILLISECOND);

        JsonNode report = toJson(createResult(tallies, 0, List.of(0)), createResult(other, 0, List.of(1)));

        assertThat(report.at("/members/0/receipt_count").asInt()).isEqualTo(2);
    }

    private static RunResult createResult(Tallies source, int member) {
        return createResult(source, member, List.of(0, 1));
    }

    private static RunResult createResult(Tallies source, int member, List<Integer> shards) {
        RunResult result = new RunResult(
                1,
                "00",
                0,
                DURATION.toNanos() / 1000,
                List.of(member),
                shards,
                source.encode(),
                List.of(1L, 0L),
                List.of(new NodeUsage(member, 0, 1.5, 1 << 20, 20_000)),
                1,
                1,
                Map.of(),
                List.of());
        return Json.parse(Bytes.fromUtf8(Json.format(result)), RunResult.class);
    }

    private static JsonNode toJson(RunResult... results) {
        return JsonMapper.shared().readTree(Json.format(Report.merge(Arrays.asList(results), Report.LogCheck.SKIPPED)));
    }
}

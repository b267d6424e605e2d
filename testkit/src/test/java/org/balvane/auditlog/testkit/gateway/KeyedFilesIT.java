package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyedFilesIT {
    private static final int SHARD_COUNT = 2;
    private static final int KILL_COUNT = 3;
    private static final int RECORDS_PER_KILL = 1500;

    @Test
    void savesARecordOnceUnderEachKeyThroughKills(@TempDir Path root) throws Exception {
        List<String> keys = List.of("a", "b", "c", "d");
        assertThat(keys.stream().map(key -> Entry.computeShard(Bytes.fromUtf8(key), SHARD_COUNT)))
                .contains(0, 1);
        List<String> records = IntStream.range(0, KILL_COUNT * RECORDS_PER_KILL)
                .mapToObj("{\"patients\":[\"a\",\"b\",\"c\",\"d\"],\"number\":%d}"::formatted)
                .toList();
        FollowedSource source = SourcePool.createSource(root, "keyed", "jsonlog");
        String settings = FollowedSource.formatSettings(List.of(source)).replace("}", ", key_pointer = '/patients'}");
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, SHARD_COUNT, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0, settings)) {
            for (int first = 0; first < records.size(); first += RECORDS_PER_KILL) {
                gateway.start();
                source.appendLines("a.log", records.subList(first, first + RECORDS_PER_KILL));
                GatewayProcess.waitUntil(
                        "a spooled record", () -> gateway.readMetric("source_records_total{source=\"keyed\"}") > 0);
                gateway.kill();
            }

            gateway.start();

            for (String key : keys) {
                gateway.expectEntries(key, records);
            }
        }
    }
}

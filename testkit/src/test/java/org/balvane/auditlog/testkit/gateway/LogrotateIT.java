package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.FollowedSource.createRecords;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** logrotate repeats and drops nothing, although no record has a timestamp and all files start alike. */
class LogrotateIT {
    private static final List<String> ROTATION_OPTIONS = List.of(
            "create",
            "create,compress,delaycompress",
            "create,dateext",
            "copytruncate",
            "copytruncate,compress,delaycompress",
            "copytruncate,dateext",
            "copytruncate,dateext,extension .log");

    /** These rotate only while the gateway runs: {@code compress} loses unread records, and only an open file shows a {@code renamecopy}. */
    private static final List<String> DELETING_OPTIONS = List.of(
            "create,compress",
            "copytruncate,compress",
            "renamecopy",
            "renamecopy,create,dateext",
            "renamecopy,compress,delaycompress",
            "renamecopy,postrotate,sleep 1,endscript");

    @TempDir
    Path root;

    private final Map<FollowedSource, String> optionsBySource = new LinkedHashMap<>();
    private final List<String> written = new ArrayList<>();

    @Test
    void savesEachRecordOnceThroughRotationsAndADowntime() throws Exception {
        ExternalPrograms.requireProgram("logrotate", "logrotate");
        for (String options : FollowedSource.concatenateLists(ROTATION_OPTIONS, DELETING_OPTIONS)) {
            optionsBySource.put(SourcePool.createSource(root, options.replaceAll("\\W+", "-"), "lines"), options);
        }
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway =
                        new GatewayProcess(cluster, 0, FollowedSource.formatSettings(optionsBySource.keySet()))) {
            gateway.start();
            for (int day = 1; day <= 3; day++) {
                appendRecords(createRecords("daily", 3 + day));
                expectRecords(gateway);
                rotateFiles(day);
                waitForTruncations(gateway, day);
            }
            appendRecords(createRecords("daily", 10));
            expectRecords(gateway);

            gateway.kill();
            optionsBySource.values().removeAll(DELETING_OPTIONS);
            appendRecords(createRecords("unread", 2));
            rotateFiles(4);
            appendRecords(createRecords("daily", 3));

            expectRecords(gateway.start());
        }
    }

    private void appendRecords(List<String> records) throws Exception {
        written.addAll(records);
        for (FollowedSource source : optionsBySource.keySet()) {
            source.appendLines("a.log", records);
        }
    }

    private void rotateFiles(int day) throws Exception {
        StringBuilder settings = new StringBuilder("rotate 9\ndateformat -%Y%m%d-" + day + "\n");
        optionsBySource.forEach((source, options) ->
                settings.append("%s {\n%s\n}\n".formatted(source.getFile("a.log"), options.replace(',', '\n'))));
        Path settingsFile = Files.writeString(root.resolve("logrotate.conf"), settings);
        Process logrotate = new ProcessBuilder(
                        "logrotate", "--force", "--state", root.resolve("state").toString(), settingsFile.toString())
                .redirectErrorStream(true)
                .start();
        List<String> output = logrotate.inputReader().readAllLines();
        assertThat(logrotate.waitFor()).as("%s", output).isZero();
    }

    /** A file that is refilled with the same bytes before a size sample equals one that has only grown. */
    private void waitForTruncations(GatewayProcess gateway, int expectedCount) throws Exception {
        for (FollowedSource source : optionsBySource.keySet()) {
            if (source.name().startsWith("copytruncate")) {
                GatewayProcess.waitUntil(
                        "the truncation of " + source.name(),
                        () -> Collections.frequency(gateway.readGapCauses(source.name()), "file_rewritten")
                                == expectedCount);
            }
        }
    }

    private void expectRecords(GatewayProcess gateway) throws Exception {
        for (FollowedSource source : optionsBySource.keySet()) {
            gateway.expectEntries(source.name(), written);
        }
    }
}

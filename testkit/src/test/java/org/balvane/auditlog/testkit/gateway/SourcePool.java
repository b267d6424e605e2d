package org.balvane.auditlog.testkit.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Empty file sources for the tests that share one gateway. Each is taken by one test. Thread-safe. */
final class SourcePool {
    private final List<FollowedSource> unusedSources = new ArrayList<>();
    private final String settings;

    SourcePool(Path root) throws IOException {
        for (String format : List.of("lines", "csvlog", "jsonlog")) {
            for (int number = 0; number < (format.equals("lines") ? 42 : 6); number++) {
                unusedSources.add(createSource(root, format + "-" + number, format));
            }
        }
        settings = FollowedSource.formatSettings(unusedSources);
    }

    static FollowedSource createSource(Path root, String name, String format) throws IOException {
        return new FollowedSource(name, Files.createDirectory(root.resolve(name)), "*.log", format);
    }

    String getSettings() {
        return settings;
    }

    synchronized FollowedSource takeSource(String format) {
        FollowedSource source = unusedSources.stream()
                .filter(unused -> unused.format().equals(format))
                .findFirst()
                .orElseThrow();
        unusedSources.remove(source);
        return source;
    }
}

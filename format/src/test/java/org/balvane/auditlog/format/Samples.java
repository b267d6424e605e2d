package org.balvane.auditlog.format;

import java.nio.file.Files;
import java.nio.file.Path;

/** Third-party test data, which is kept outside the repository. See docs/testing.md. */
public final class Samples {
    private Samples() {}

    /** Returns the file or directory {@code name}. If it is missing, skips the test, or fails it if CI=true. */
    public static Path requirePath(String name) {
        Path path = Path.of(System.getProperty("auditlog.samples"), name).normalize();
        ExternalPrograms.requireCondition(Files.exists(path), "the sample " + path + " does not exist");
        return path;
    }
}

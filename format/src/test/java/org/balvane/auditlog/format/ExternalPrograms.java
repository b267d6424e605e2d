package org.balvane.auditlog.format;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Preconditions of tests that need software outside Maven. A missing one skips the test, or fails it if CI=true. */
public final class ExternalPrograms {
    private ExternalPrograms() {}

    public static void requireProgram(String name, String debianPackage) {
        requireCondition(isOnPath(name), name + " is not on PATH (Debian: apt install " + debianPackage + ")");
    }

    public static void requireRoot() {
        requireCondition(System.getProperty("user.name").equals("root"), "the test needs root");
    }

    public static boolean isOnPath(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, name)));
    }

    public static void requireCondition(boolean isSatisfied, String message) {
        if ("true".equals(System.getenv("CI"))) {
            assertTrue(isSatisfied, message);
        } else if (!isSatisfied) {
            System.err.println("Skipped a test: " + message);
        }
        assumeTrue(isSatisfied, message);
    }
}

package org.balvane.auditlog.testkit.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads examples from docs/, so that a test runs the text that users copy. */
final class Documentation {
    private static final Pattern CODE_BLOCK = Pattern.compile("```\\w*\n(.*?)```", Pattern.DOTALL);

    private Documentation() {}

    /** Returns the first code block of {@code page} that contains {@code text}. */
    static String readCodeBlock(String page, String text) throws IOException {
        return CODE_BLOCK
                .matcher(Files.readString(Path.of(System.getProperty("auditlog.root"), "docs", page)))
                .results()
                .map(match -> match.group(1))
                .filter(block -> block.contains(text))
                .findFirst()
                .orElseThrow(() -> new AssertionError(page + " has no code block with " + text));
    }
}

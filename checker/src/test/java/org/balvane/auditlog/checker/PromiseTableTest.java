package org.balvane.auditlog.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PromiseTableTest {
    private static final Path ROOT = Path.of(System.getProperty("auditlog.root"));

    @Test
    void everyTestThatTheTableNamesExists() throws IOException {
        List<String> names = Pattern.compile("`(\\w+(?:Test|IT)\\.\\w+)`")
                .matcher(Files.readString(ROOT.resolve("docs/promises.md")))
                .results()
                .map(match -> match.group(1))
                .toList();
        Set<String> existingNames = new HashSet<>();
        try (Stream<Path> files = Files.walk(ROOT)) {
            for (Path file : files.filter(path -> path.toString().matches(".*/src/test/.*\\.java"))
                    .toList()) {
                String className = file.getFileName().toString().replace(".java", "");
                Pattern.compile("void (\\w+)\\(")
                        .matcher(Files.readString(file))
                        .results()
                        .forEach(match -> existingNames.add(className + "." + match.group(1)));
            }
        }
        assertThat(names)
                .isNotEmpty()
                .filteredOn(name -> !existingNames.contains(name))
                .isEmpty();
    }
}

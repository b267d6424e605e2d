package org.balvane.auditlog.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class DocumentationLinkTest {
    private static final Path ROOT = Path.of(System.getProperty("auditlog.root"));
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./-]*)(?:#([\\w-]+))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)");

    @Test
    void everyRelativeLinkHasItsFileAndHeading() throws IOException {
        List<Path> pages = new ArrayList<>();
        for (String directory : List.of(".", "docs", "journal")) {
            try (Stream<Path> files = Files.list(ROOT.resolve(directory))) {
                files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
            }
        }
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : pages) {
            for (MatchResult link :
                    RELATIVE_LINK.matcher(readProse(page)).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                String anchor = link.group(2);
                if (!Files.exists(target)
                        || (anchor != null && !listAnchors(target).contains(anchor))) {
                    brokenLinks.add(ROOT.relativize(page) + ": " + link.group());
                }
            }
        }
        assertThat(pages).isNotEmpty();
        assertThat(brokenLinks).isEmpty();
    }

    private static String readProse(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?s)```.*?```", "");
    }

    /** Returns the anchors that GitHub derives from the headings of {@code page}. */
    private static List<String> listAnchors(Path page) throws IOException {
        return HEADING.matcher(readProse(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}

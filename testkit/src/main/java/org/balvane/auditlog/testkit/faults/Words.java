package org.balvane.auditlog.testkit.faults;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.FormatException;

/** The unread words of one line of a schedule. */
final class Words {
    private static final Pattern DURATION = Pattern.compile("(-?[0-9]{1,9})(ms|s|h)");
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,12}(\\.[0-9]{1,6})?");

    private final Deque<String> words;

    Words(String line) {
        words = new ArrayDeque<>(List.of(line.split("\\s+")));
    }

    boolean hasNext() {
        return !words.isEmpty();
    }

    /** Consumes the next word if it is {@code expected}. */
    boolean skipWord(String expected) {
        return expected.equals(words.peekFirst()) && words.remove(expected);
    }

    String readWord(String description) {
        if (words.isEmpty()) {
            throw new FormatException("the line ends early; expected " + description);
        }
        return words.removeFirst();
    }

    String readRest(String description) {
        return (readWord(description) + " " + String.join(" ", readAll())).strip();
    }

    List<String> readAll() {
        List<String> remaining = List.copyOf(words);
        words.clear();
        return remaining;
    }

    double readNumber() {
        return Double.parseDouble(readMatch(NUMBER, "a number").group());
    }

    Duration readDuration() {
        Matcher match = readMatch(DURATION, "a duration such as 500ms, 5s or 2h");
        long amount = Long.parseLong(match.group(1));
        return switch (match.group(2)) {
            case "ms" -> Duration.ofMillis(amount);
            case "s" -> Duration.ofSeconds(amount);
            default -> Duration.ofHours(amount);
        };
    }

    void requireEnd() {
        if (hasNext()) {
            throw new FormatException("unexpected word '" + words.getFirst() + "'");
        }
    }

    private Matcher readMatch(Pattern pattern, String description) {
        String word = readWord(description);
        Matcher matcher = pattern.matcher(word);
        if (!matcher.matches()) {
            throw new FormatException("found '" + word + "'; expected " + description);
        }
        return matcher;
    }
}

package org.balvane.auditlog.client.event;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;

/** Defines the only text that may surround the events of a record. The patterns apply to text with one character for each byte. */
final class RecordFraming {
    private static final String STRUCTURED_DATA = "(?:-|(?:\\[(?:[^\\]\"]++|\"(?:[^\"\\\\]++|\\\\.)*+\")*+])++)";
    private static final String RFC_5424_HEADER = "<\\d{1,3}>\\d{1,2}(?: \\S++){5} (?:" + STRUCTURED_DATA + " )?";

    private static final String TIMESTAMP =
            "(?:[A-Z][a-z]{2} [ \\d]?\\d \\d\\d:\\d\\d:\\d\\d|\\d{4}-\\d\\d-\\d\\dT\\S++) ";

    /** In an application's own log, a level follows the time. */
    private static final String HOST =
            "(?!(?i:trace|debug|info|notice|log|warn|warning|error|severe|critical|fatal|audit) )\\w[\\w.:%-]*+(?<!:) ";

    /** PostgreSQL's {@code STATEMENT:} is followed by two spaces, and is no tag. */
    private static final String TAG = "[^\\s:<{]++:(?!  ) ?";

    /** How rsyslog writes the program and process of an RFC 5424 message to a file. */
    private static final String TAG_WITHOUT_COLON = "[\\w./-]++(?:\\[[^\\s\\]]++])? ";

    /** Also as a syslog daemon writes it to a file, with a host and without a priority. */
    private static final String RFC_3164_HEADER = "(?:<\\d{1,3}>)?" + TIMESTAMP + HOST + "(?:" + TAG + "|"
            + TAG_WITHOUT_COLON + ")|<\\d{1,3}>" + TIMESTAMP + TAG;

    private static final Pattern STRUCTURED_START =
            Pattern.compile("(?:[ \\r\\n\\[]|\\xEF\\xBB\\xBF)*+(?:\\{\\s*+\"|<[?A-Za-z])");

    /** A relay may add its header to that of the sender. */
    private static final Pattern SYSLOG_HEADERS =
            Pattern.compile("(?:" + RFC_5424_HEADER + "|" + RFC_3164_HEADER + ")*+", Pattern.DOTALL);

    /** PostgreSQL starts each further line of a statement with a tab, which rsyslog forwards as {@code #011}. */
    private static final Pattern CONTINUATION_LINE = Pattern.compile(" ?(?:\\t|#011)[^\\n]*+\\n?");

    private static final String SEPARATOR = "[\\s\\[\\],\\x00]|\\xEF\\xBB\\xBF|#01[125]|<\\?xml[^<>]*+>";
    private static final Pattern SEPARATORS = Pattern.compile("(?:" + SEPARATOR + ")*+");

    /** A split would lose a comment, so only a single XML message may have one around it. */
    private static final Pattern XML_MISCELLANY = Pattern.compile("(?:" + SEPARATOR + "|<!--(?:[^-]++|-(?!-))*+-->)*+");

    private RecordFraming() {}

    static String decodeText(Bytes data) {
        return new String(data.array(), data.offset(), data.length(), StandardCharsets.ISO_8859_1);
    }

    /** Returns the length of the syslog headers at the start of {@code record}, which may be 0. */
    static int findHeaderLength(Bytes record) {
        if (record.length() == 0 || record.array()[record.offset()] == '{') {
            return 0;
        }
        Matcher headers = SYSLOG_HEADERS.matcher(decodeText(record));
        return headers.lookingAt() ? headers.end() : 0;
    }

    static boolean hasStructuredStart(Bytes text) {
        return findHeaderLength(text) > 0
                || STRUCTURED_START.matcher(decodeText(text)).lookingAt();
    }

    /** Returns whether {@code body}, a record without its headers, holds {@code regions} and no other information. */
    static boolean consistsOf(Bytes body, List<Region> regions) {
        if (regions.isEmpty()) {
            return false;
        }
        if (regions.getFirst().data().offset() > body.offset()
                && CONTINUATION_LINE.matcher(decodeText(body)).matches()) {
            return false;
        }
        Pattern gapPattern =
                regions.size() == 1 && regions.getFirst() instanceof Region.AtnaMessage ? XML_MISCELLANY : SEPARATORS;
        return listGaps(body, regions).stream()
                .allMatch(gap ->
                        gap.length() == 0 || gapPattern.matcher(decodeText(gap)).matches());
    }

    /** Returns the slices of {@code container} before, between and after {@code regions}. */
    static List<Bytes> listGaps(Bytes container, List<Region> regions) {
        List<Bytes> gaps = new ArrayList<>();
        int offset = 0;
        for (Region region : regions) {
            int start = region.data().offset() - container.offset();
            gaps.add(container.slice(offset, start - offset));
            offset = start + region.data().length();
        }
        gaps.add(container.slice(offset, container.length() - offset));
        return gaps;
    }
}

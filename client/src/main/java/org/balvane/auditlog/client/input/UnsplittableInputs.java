package org.balvane.auditlog.client.input;

import java.nio.CharBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;

/** Recognizes the inputs that a split at newline bytes would turn into unreadable entries. */
public final class UnsplittableInputs {
    private static final int MAX_SIGNATURE_BYTES = 10;
    private static final int MAX_SAMPLE_BYTES = 16 * 1024;
    private static final String WIDE_ENCODING = "UTF-16 or UTF-32; convert it to UTF-8";

    /** The patterns match the first bytes in hexadecimal. */
    private static final Map<Pattern, String> DESCRIPTIONS_BY_SIGNATURE = Map.of(
            Pattern.compile("fffe|feff|0000feff"), WIDE_ENCODING,
            Pattern.compile("1f8b"), "compressed with gzip; decompress it",
            Pattern.compile("28b52ffd|5.2a4d18"), "compressed with zstd; decompress it",
            Pattern.compile("425a683.314159265359"), "compressed with bzip2; decompress it",
            Pattern.compile("fd377a585a00|5d0000"), "compressed with xz or LZMA; decompress it",
            Pattern.compile("04224d18|02214c18"), "compressed with LZ4; decompress it",
            Pattern.compile("ff060000734e|82534e41505059"), "compressed with Snappy; decompress it",
            Pattern.compile("1f9d"), "compressed with compress; decompress it",
            Pattern.compile("377abcaf271c"), "a 7z archive; extract it",
            Pattern.compile("504b0304"), "a ZIP archive or a spreadsheet; extract or export it as text");

    /** Text that starts with an x can match too. */
    private static final Pattern ZLIB_SIGNATURE = Pattern.compile("78(01|5e|9c|da)");

    private UnsplittableInputs() {}

    /** Returns why the input that begins with {@code start} cannot be split into lines. */
    public static Optional<String> findProblem(Bytes start) {
        Bytes sample = start.slice(0, Math.min(start.length(), MAX_SAMPLE_BYTES));
        String hex =
                sample.slice(0, Math.min(sample.length(), MAX_SIGNATURE_BYTES)).toHex();
        String description = null;
        if (ZLIB_SIGNATURE.matcher(hex).lookingAt() && isBinary(sample)) {
            description = "compressed with zlib; decompress it";
        } else if (hasWideFirstLine(sample)) {
            description = WIDE_ENCODING;
        }
        for (Map.Entry<Pattern, String> signature : DESCRIPTIONS_BY_SIGNATURE.entrySet()) {
            if (signature.getKey().matcher(hex).lookingAt()) {
                description = signature.getValue();
            }
        }
        return Optional.ofNullable(description).map(text -> "the input is " + text);
    }

    /** Returns whether a 16-bit code unit is a newline, and the bytes before it are not text with a stray NUL byte. */
    private static boolean hasWideFirstLine(Bytes sample) {
        CharBuffer units = sample.asByteBuffer().asCharBuffer();
        for (int i = 0; i < units.length(); i++) {
            if (units.charAt(i) == '\n' || units.charAt(i) == Character.reverseBytes('\n')) {
                return isBinary(sample.slice(0, 2 * (i + 1)));
            }
        }
        return false;
    }

    /** Returns whether over a fifth of {@code sample} is control characters or invalid UTF-8. */
    private static boolean isBinary(Bytes sample) {
        return 5
                        * sample.toUtf8()
                                .chars()
                                .filter(unit -> unit < ' ' || unit == 0xfffd)
                                .count()
                > sample.length();
    }
}

package org.balvane.auditlog.client.input;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadCapability;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.filter.FilteringParserDelegate;
import tools.jackson.core.filter.JsonPointerBasedFilter;
import tools.jackson.core.filter.TokenFilter;
import tools.jackson.core.util.JacksonFeatureSet;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON records without changing them. Error messages never quote a record, which may name a patient. */
public final class JsonRecords {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Makes a tree hold an array of all values of a repeated property name, instead of the last value. */
    private static final class DuplicateKeepingParser extends JsonParserDelegate {
        DuplicateKeepingParser(JsonParser parser) {
            super(parser);
        }

        @Override
        public JacksonFeatureSet<StreamReadCapability> streamReadCapabilities() {
            return super.streamReadCapabilities().with(StreamReadCapability.DUPLICATE_PROPERTIES);
        }
    }

    private JsonRecords() {}

    /** Returns the record's only value, or a missing node if it is white space. A repeated property becomes an array. */
    public static JsonNode parse(Bytes record) {
        try (JsonParser parser = new DuplicateKeepingParser(createParser(record))) {
            JsonNode value = MAPPER.readTree(parser);
            checkEnd(parser);
            return Objects.requireNonNullElse(value, MAPPER.missingNode());
        } catch (JacksonException e) {
            throw convertError(e);
        }
    }

    /** Returns the bytes of the first {@code maxCount} values of {@code text}. A top-level array gives its elements. */
    public static List<Bytes> splitValues(Bytes text, int maxCount) {
        List<Bytes> values = new ArrayList<>();
        try (JsonParser parser = createParser(text)) {
            boolean isInArray = false;
            for (JsonToken token = parser.nextToken();
                    token != null && values.size() < maxCount;
                    token = parser.nextToken()) {
                if (token == (isInArray ? JsonToken.END_ARRAY : JsonToken.START_ARRAY)) {
                    isInArray = !isInArray;
                    continue;
                }
                values.add(readValue(parser, text));
            }
        } catch (JacksonException e) {
            throw convertError(e);
        }
        return values;
    }

    /** Returns the bytes of the value of the first property {@code name} of {@code object}, or null. */
    public static @Nullable Bytes findProperty(Bytes object, String name) {
        try (JsonParser parser = createParser(object)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return null;
            }
            for (String next = parser.nextName(); next != null; next = parser.nextName()) {
                parser.nextToken();
                if (next.equals(name)) {
                    return readValue(parser, object);
                }
                parser.skipChildren();
            }
            return null;
        } catch (JacksonException e) {
            throw convertError(e);
        }
    }

    private static Bytes readValue(JsonParser parser, Bytes text) {
        boolean isNumber = parser.currentToken().isNumeric();
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        // After a top-level number, the parser has also consumed the separator.
        return text.slice(
                start,
                isNumber
                        ? parser.getStringLength()
                        : (int) parser.currentLocation().getByteOffset() - start);
    }

    /** Checks {@code record} as {@link #parse} does. Returns the number of its tokens, which bounds the size of its tree. */
    public static long countTokens(Bytes record) {
        try (JsonParser parser = createParser(record)) {
            long count = 0;
            while (parser.nextToken() != null) {
                count++;
                parser.finishToken();
                if (parser.streamReadContext().inRoot()) {
                    checkEnd(parser);
                }
            }
            return count;
        } catch (JacksonException e) {
            throw convertError(e);
        }
    }

    private static void checkEnd(JsonParser parser) {
        if (parser.nextToken() != null) {
            throw createError(parser.currentTokenLocation(), "a second value follows the first");
        }
    }

    /** Returns whether the malformed {@code record} has a whole number or non-empty string at {@code pointer} before its first syntax error. */
    public static boolean hasIdBeforeError(Bytes record, JsonPointer pointer) {
        // In this encoding, invalid UTF-8 inside a string is no error.
        String text = new String(record.array(), record.offset(), record.length(), StandardCharsets.ISO_8859_1);
        try (JsonParser parser = new FilteringParserDelegate(
                MAPPER.createParser(text),
                new JsonPointerBasedFilter(pointer),
                TokenFilter.Inclusion.ONLY_INCLUDE_ALL,
                false)) {
            JsonToken token = parser.nextToken();
            return token == JsonToken.VALUE_STRING
                    ? !parser.getString().isEmpty()
                    : token != null
                            && token.isNumeric()
                            && parser.currentLocation().getCharOffset() < text.length();
        } catch (JacksonException _) {
            return false;
        }
    }

    /** Returns the non-null values at {@code pointer}. An array that the pointer does not index stands for each element. */
    public static List<JsonNode> selectValues(JsonNode root, JsonPointer pointer) {
        List<JsonNode> values = new ArrayList<>(1);
        collectValues(root, pointer, values);
        return values;
    }

    /** Encodes a routing key. A JSON escape can yield an unpaired surrogate, which {@link Bytes#fromUtf8} would replace with '?'. */
    public static Bytes encodeKey(String key) {
        if (key.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new FormatException("key has an unpaired surrogate, which UTF-8 cannot encode");
        }
        return Bytes.fromUtf8(key);
    }

    /** Returns whether {@code text} starts with a mix of NUL and other bytes, as ASCII characters in UTF-16 or UTF-32 do. */
    public static boolean hasWideEncoding(Bytes text) {
        int prefixLength = Math.min(4, text.length());
        int nulCount = 0;
        for (int i = 0; i < prefixLength; i++) {
            byte value = text.array()[text.offset() + i];
            if (value > 0 && value < '\t') {
                // A gzip header also has a NUL byte.
                return false;
            }
            nulCount += value == 0 ? 1 : 0;
        }
        return nulCount > 0 && nulCount < prefixLength;
    }

    private static void collectValues(JsonNode node, JsonPointer pointer, List<JsonNode> values) {
        if (node.isMissingNode() || node.isNull()) {
            return;
        }
        if (node.isArray() && !pointer.mayMatchElement()) {
            node.forEach(element -> collectValues(element, pointer, values));
        } else if (pointer.matches()) {
            values.add(node);
        } else {
            collectValues(
                    node.isArray() ? node.path(pointer.getMatchingIndex()) : node.path(pointer.getMatchingProperty()),
                    pointer.tail(),
                    values);
        }
    }

    public static JsonParser createParser(Bytes text) {
        // The parser would decode these encodings, but records are stored unchanged and served as UTF-8.
        if (hasWideEncoding(text)) {
            throw createError(null, "the text is UTF-16 or UTF-32; expected UTF-8");
        }
        return MAPPER.createParser(text.array(), text.offset(), text.length());
    }

    private static FormatException convertError(JacksonException error) {
        return createError(
                error.getLocation(),
                switch (error) {
                    case UnexpectedEndOfInputException _ -> "the value is incomplete";
                    case StreamConstraintsException _ ->
                        "the value is nested too deeply, or a number or name is too long";
                    default -> "unexpected character or invalid UTF-8";
                });
    }

    private static FormatException createError(@Nullable TokenStreamLocation location, String cause) {
        return new FormatException("invalid JSON"
                + (location == null || location.getLineNr() < 1
                        ? ""
                        : " at " + (location.getLineNr() > 1 ? "line " + location.getLineNr() + ", " : "") + "column "
                                + location.getColumnNr())
                + ": " + cause);
    }
}

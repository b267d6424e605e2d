package org.balvane.auditlog.format.json;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.json.JsonMapper;

/** Strict JSON for records: names in snake case, every component required and not null, no repeated names. */
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .changeDefaultNullHandling(handling -> JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .build();

    private Json() {}

    public static <T> T parse(Bytes json, Class<T> type) {
        T value;
        try {
            value = MAPPER.readValue(json.array(), json.offset(), json.length(), type);
        } catch (MismatchedInputException e) {
            String field = e.getPath().stream()
                    .map(JacksonException.Reference::getPropertyName)
                    .filter(Objects::nonNull)
                    .collect(Collectors.joining("."));
            throw new FormatException(
                    "invalid JSON: "
                            + (field.isEmpty()
                                    ? "expected one object"
                                    : "the field " + field + " is missing or has the wrong type"),
                    e);
        } catch (JacksonException e) {
            throw new FormatException("invalid JSON: " + e.getOriginalMessage(), e);
        }
        if (value == null) {
            throw new FormatException("invalid JSON: found null; expected an object");
        }
        return value;
    }

    public static <T> T read(Path file, Class<T> type) throws IOException {
        Bytes content = TextFiles.read(file);
        try {
            return parse(content, type);
        } catch (FormatException e) {
            throw new FormatException(file + ": " + e.getMessage(), e);
        }
    }

    /** Returns indented JSON that ends in a newline. */
    public static String format(Object value) {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
    }

    /** Returns UTF-8 JSON without any line break. */
    public static byte[] formatLine(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    /** Replaces {@code file} atomically and durably. */
    public static void write(Path file, Object value) throws IOException {
        AtomicFiles.write(file, format(value));
    }

    /** Checks the {@code version} field of a document. */
    public static void checkVersion(int version) {
        FormatException.checkRange("format version", version, Domain.FORMAT_VERSION, Domain.FORMAT_VERSION);
    }
}

package org.balvane.auditlog.format.json;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.FormatException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Strict TOML for settings records: names in snake case, no unknown names, and every component required. */
public final class Toml {
    private static final TomlMapper MAPPER = TomlMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .build();

    private Toml() {}

    /**
     * Reads {@code file}; {@code defaults} supplies the settings that it omits, also inside tables. The default {@code NAME[]} applies
     * to each table of the array {@code NAME}.
     */
    public static <T> T read(Path file, Class<T> type, Map<String, ?> defaults) throws IOException {
        return parse(file.toString(), TextFiles.read(file).toByteArray(), type, defaults);
    }

    /**
     * Parses {@code content}; {@code source} names it in error messages.
     *
     * @param ignoredSettings the JSON pointers of settings that only earlier releases have
     */
    public static <T> T parse(
            String source, byte[] content, Class<T> type, Map<String, ?> defaults, String... ignoredSettings) {
        try {
            ObjectNode settings = merge(MAPPER.valueToTree(defaults), MAPPER.readTree(content));
            for (String name : defaults.keySet()) {
                if (name.endsWith("[]") && settings.remove(name) instanceof ObjectNode tableDefaults) {
                    for (JsonNode element : settings.path(name.substring(0, name.length() - "[]".length()))) {
                        if (element instanceof ObjectNode table) {
                            tableDefaults.forEachEntry(table::putIfAbsent);
                        }
                    }
                }
            }
            for (String ignored : ignoredSettings) {
                JsonPointer pointer = JsonPointer.compile(ignored);
                if (settings.at(pointer.head()) instanceof ObjectNode table) {
                    table.remove(pointer.last().getMatchingProperty());
                }
            }
            return MAPPER.treeToValue(settings, type);
        } catch (JacksonException e) {
            throw new FormatException(source + ": " + describe(e), e);
        }
    }

    /** Formats a record or a map. */
    public static String format(Object value) {
        return MAPPER.writeValueAsString(value);
    }

    /** Returns {@code document} with the settings of {@code overrides} added or replaced. */
    public static String override(String document, String overrides) {
        try {
            return format(merge((ObjectNode) MAPPER.readTree(document), MAPPER.readTree(overrides)));
        } catch (JacksonException e) {
            throw new FormatException("invalid TOML setting '" + overrides + "': " + e.getOriginalMessage(), e);
        }
    }

    private static ObjectNode merge(ObjectNode base, JsonNode overrides) {
        for (Map.Entry<String, JsonNode> setting : overrides.properties()) {
            if (setting.getValue().isObject() && base.get(setting.getKey()) instanceof ObjectNode table) {
                merge(table, setting.getValue());
            } else {
                base.set(setting.getKey(), setting.getValue());
            }
        }
        return base;
    }

    private static String describe(JacksonException error) {
        String name = error.getPath().stream()
                .map(step ->
                        step.getPropertyName() == null ? "[" + step.getIndex() + "]" : "." + step.getPropertyName())
                .collect(Collectors.joining())
                .replaceFirst("^\\.", "");
        if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown setting '" + name + "'; expected one of " + unknown.getKnownPropertyIds();
        }
        if (error.getCause() instanceof IllegalArgumentException invalid) {
            return String.valueOf(invalid.getMessage());
        }
        if (name.isEmpty()) {
            return "line " + error.getLocation().getLineNr() + ": invalid TOML: " + error.getOriginalMessage();
        }
        return "setting '" + name + "' is missing or has the wrong type";
    }
}

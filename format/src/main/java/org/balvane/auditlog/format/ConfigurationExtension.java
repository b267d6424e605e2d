package org.balvane.auditlog.format;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Configuration} that needs ledger version 4. An empty one is not encoded, so it changes no hash.
 *
 * @param retired the member numbers whose occupants have left
 * @param settings the policies that a quorum agreed on, by name. A new name needs no new encoding
 * @param recoveryPoints where the shards that this configuration restarts continue
 */
public record ConfigurationExtension(
        MemberSet retired, SortedMap<String, Long> settings, List<RecoveryPoint> recoveryPoints) implements Encodable {
    public static final ConfigurationExtension EMPTY = ofSettings(Map.of());

    private static final int MAX_SETTING_COUNT = 64;

    public ConfigurationExtension {
        FormatException.checkRange("setting count", settings.size(), 0, MAX_SETTING_COUNT);
        settings.forEach((name, value) -> {
            Member.checkName(name);
            if (value >>> 62 != 0) {
                throw new FormatException("setting " + name + " is " + value + "; expected 0 to 2^62 - 1");
            }
        });
        settings = Collections.unmodifiableSortedMap(new TreeMap<>(settings));
        recoveryPoints = List.copyOf(recoveryPoints);
    }

    public static ConfigurationExtension ofSettings(Map<String, Long> settings) {
        return new ConfigurationExtension(MemberSet.EMPTY, new TreeMap<>(settings), List.of());
    }

    /** Reads an extension that is present, and therefore not empty. */
    static ConfigurationExtension readFrom(Decoder decoder) {
        MemberSet retired = MemberSet.readFrom(decoder);
        List<Map.Entry<String, Long>> entries = decoder.readList(
                "setting", MAX_SETTING_COUNT, input -> Map.entry(input.readString("name", 63), input.readU64()));
        SortedMap<String, Long> settings = new TreeMap<>();
        entries.forEach(entry -> settings.put(entry.getKey(), entry.getValue()));
        if (!List.copyOf(settings.entrySet()).equals(entries)) {
            throw new FormatException("the settings are " + entries + "; expected distinct names in ascending order");
        }
        ConfigurationExtension extension = new ConfigurationExtension(
                retired, settings, decoder.readList("recovery point", Limits.MAX_SHARD_COUNT, RecoveryPoint::readFrom));
        if (extension.isEmpty()) {
            throw new FormatException("the configuration extension is present but empty");
        }
        return extension;
    }

    public ConfigurationExtension withRetired(MemberSet newRetired) {
        return new ConfigurationExtension(newRetired, settings, recoveryPoints);
    }

    public ConfigurationExtension withRecoveryPoints(List<RecoveryPoint> newPoints) {
        return new ConfigurationExtension(retired, settings, newPoints);
    }

    public @Nullable RecoveryPoint findRecoveryPoint(int shard) {
        return recoveryPoints.stream()
                .filter(point -> point.shard() == shard)
                .findFirst()
                .orElse(null);
    }

    public boolean isEmpty() {
        return retired.isEmpty() && settings.isEmpty() && recoveryPoints.isEmpty();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(retired).writeU32(settings.size());
        settings.forEach((name, value) -> encoder.writeString(name).writeI64(value));
        encoder.writeList(recoveryPoints);
    }
}

package org.balvane.auditlog.format;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Encodes a signed configuration as its difference from its predecessor. docs/formats.md specifies the encoding. */
final class ConfigurationDelta {
    /** Precedes an extension. It takes the place of the count of member runs, which is never 0. */
    private static final int EXTENSION_MARKER = 0;

    private ConfigurationDelta() {}

    /** {@code copyCount} elements of the predecessor's list from {@code copyIndex} on, followed by {@code added}. */
    private record Run<T extends Encodable>(int copyIndex, int copyCount, List<T> added) implements Encodable {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU32(copyIndex).writeU32(copyCount).writeList(added);
        }
    }

    static Bytes encode(Configuration previous, SignedConfiguration successor) {
        Configuration next = successor.configuration();
        Encoder encoder = new Encoder();
        if (!next.extension().isEmpty()) {
            encoder.writeU32(EXTENSION_MARKER).write(next.extension());
        }
        return encoder.writeList(findRuns(previous.members(), next.members()))
                .writeList(findRuns(previous.auditors(), next.auditors()))
                .writeList(findRuns(previous.revokedClients(), next.revokedClients()))
                .write(successor.signatures())
                .toBytes();
    }

    /** The result shares its unchanged members, auditors and revoked clients with {@code previous}. */
    static SignedConfiguration decode(Decoder decoder, Configuration previous, Hash previousHash) {
        ConfigurationExtension extension = decoder.skipU32If(EXTENSION_MARKER)
                ? ConfigurationExtension.readFrom(decoder)
                : ConfigurationExtension.EMPTY;
        return new SignedConfiguration(
                new Configuration(
                        previous.epoch() + 1,
                        previousHash,
                        previous.shardCount(),
                        readRuns(decoder, "member", Limits.MAX_MEMBER_COUNT, previous.members(), Member::readFrom),
                        readRuns(
                                decoder,
                                "auditor",
                                Configuration.MAX_AUDITOR_COUNT,
                                previous.auditors(),
                                Auditor::readFrom),
                        readRuns(
                                decoder,
                                "revoked client",
                                Configuration.MAX_REVOKED_CLIENT_COUNT,
                                previous.revokedClients(),
                                ClientId::readFrom),
                        extension),
                MemberSignatures.readFrom(decoder));
    }

    private static <T extends Encodable> List<Run<T>> findRuns(List<T> previous, List<T> next) {
        if (next.equals(previous)) {
            return List.of(new Run<>(0, previous.size(), List.of()));
        }
        Map<T, Integer> previousIndexes = new HashMap<>();
        for (int index = 0; index < previous.size(); index++) {
            previousIndexes.putIfAbsent(previous.get(index), index);
        }
        List<Run<T>> runs = new ArrayList<>();
        for (int index = 0; index < next.size(); ) {
            int copyIndex = previousIndexes.getOrDefault(next.get(index), 0);
            int copyEnd = copyIndex;
            while (index < next.size()
                    && copyEnd < previous.size()
                    && next.get(index).equals(previous.get(copyEnd))) {
                index++;
                copyEnd++;
            }
            int addedIndex = index;
            while (index < next.size() && !previousIndexes.containsKey(next.get(index))) {
                index++;
            }
            runs.add(new Run<>(copyIndex, copyEnd - copyIndex, next.subList(addedIndex, index)));
        }
        return runs;
    }

    private static <T> List<T> readRuns(
            Decoder decoder, String name, int maxCount, List<T> previous, Function<Decoder, T> reader) {
        List<T> elements = new ArrayList<>();
        for (int runCount = decoder.readU32(); runCount > 0; runCount--) {
            int copyIndex = FormatException.checkRange(name + " copy index", decoder.readU32(), 0, previous.size());
            int copyCount = FormatException.checkRange(
                    name + " copy count",
                    decoder.readU32(),
                    0,
                    Math.min(previous.size() - copyIndex, maxCount - elements.size()));
            elements.addAll(previous.subList(copyIndex, copyIndex + copyCount));
            elements.addAll(decoder.readList(name, maxCount - elements.size(), reader));
        }
        return elements.equals(previous) ? previous : elements;
    }
}

package org.balvane.auditlog.format;

import java.util.ArrayList;
import java.util.List;

/**
 * The unverified configurations after genesis, as a snapshot, proof or file carries them. {@link ConfigurationChain#extendAll(Successors)}
 * verifies them.
 */
public sealed interface Successors extends Encodable {
    Successors EMPTY = new Full(List.of());

    static Successors readFrom(Decoder decoder) {
        int count = decoder.readU32();
        if (count == Deltas.TAG) {
            return new Deltas(decoder.readU32(), decoder.readBytes("configuration deltas", Integer.MAX_VALUE));
        }
        List<SignedConfiguration> configurations = new ArrayList<>();
        while (configurations.size() < count) {
            configurations.add(SignedConfiguration.readFrom(decoder));
        }
        return new Full(List.copyOf(configurations));
    }

    int count();

    /** Returns the epoch of the last configuration, or 0. */
    int getLastEpoch();

    record Full(List<SignedConfiguration> configurations) implements Successors {
        @Override
        public int count() {
            return configurations.size();
        }

        @Override
        public int getLastEpoch() {
            return configurations.isEmpty()
                    ? 0
                    : configurations.getLast().configuration().epoch();
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(configurations);
        }
    }

    /**
     * One {@link ConfigurationDelta} for each epoch from 1 to {@code count}. A short delta can stand for a large configuration, so each is
     * decoded only once its predecessor is verified.
     */
    record Deltas(int count, Bytes encoded) implements Successors {
        /** Takes the place of a {@link Full} list's count, which no input is long enough to reach. */
        private static final int TAG = Integer.MAX_VALUE;

        @Override
        public int getLastEpoch() {
            return count;
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU32(TAG).writeU32(count).write(encoded);
        }
    }
}

package org.balvane.auditlog.format;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Encodes a value of one of several types as a one-byte tag and the value. Register all types before first use. */
public final class TaggedCodec<T extends Encodable> {
    private final String name;
    private final Map<Class<?>, Integer> tagsByType = new HashMap<>();
    private final Map<Integer, Function<Decoder, ? extends T>> readersByTag = new HashMap<>();

    public TaggedCodec(String name) {
        this.name = name;
    }

    public <S extends T> TaggedCodec<T> register(int tag, Class<S> type, Function<Decoder, S> reader) {
        if (readersByTag.put(tag, reader) != null) {
            throw new IllegalArgumentException(name + " tag " + tag + " is registered twice");
        }
        tagsByType.put(type, tag);
        return this;
    }

    /** Returns {@code value} preceded by its tag. */
    public Encodable tag(T value) {
        int tag = Objects.requireNonNull(tagsByType.get(value.getClass()));
        return encoder -> encoder.writeU8(tag).write(value);
    }

    public T readFrom(Decoder decoder) {
        int tag = decoder.readU8();
        Function<Decoder, ? extends T> reader = readersByTag.get(tag);
        if (reader == null) {
            throw new FormatException(name + " tag " + tag + " is unknown");
        }
        return reader.apply(decoder);
    }

    public Bytes encode(T value) {
        return tag(value).encode();
    }

    public T decode(Bytes input) {
        return Decoder.decode(input, this::readFrom);
    }
}

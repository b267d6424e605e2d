package org.balvane.auditlog.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value of one of several types as a one-byte tag and the value. Each type has a length limit, which is checked
 * before the value is read. Register all types before first use.
 */
public final class TaggedCodec<T extends Encodable> {
    /** Covers a message of 64 headers, or of an election and three certificates, in the largest shard. */
    public static final int SHORT_MESSAGE_BYTES = 64 * 1024;

    private static final int TAG_COUNT = 256;

    private record Variant<T>(Class<? extends T> type, int maxLength, Function<Decoder, ? extends T> reader) {}

    private final String name;
    private final int baseLength;
    private final Map<Class<?>, Integer> tagsByType = new HashMap<>();
    private final List<@Nullable Variant<T>> variantsByTag = new ArrayList<>(Collections.nCopies(TAG_COUNT, null));

    /** Creates a codec without length limits, for values that are nested in others. */
    public TaggedCodec(String name) {
        this(name, Integer.MAX_VALUE);
    }

    /** Creates a codec whose encoded values, tag included, have at most {@code baseLength} bytes. */
    public TaggedCodec(String name, int baseLength) {
        this.name = name;
        this.baseLength = baseLength;
    }

    public <S extends T> TaggedCodec<T> register(int tag, Class<S> type, Function<Decoder, S> reader) {
        return register(tag, type, reader, 0);
    }

    /** Registers a type whose values may exceed the codec's base length by {@code extraLength} bytes. */
    public <S extends T> TaggedCodec<T> register(int tag, Class<S> type, Function<Decoder, S> reader, int extraLength) {
        if (variantsByTag.set(tag, new Variant<>(type, Math.addExact(baseLength, extraLength), reader)) != null) {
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

    public boolean isRegistered(int tag) {
        return variantsByTag.get(tag) != null;
    }

    /** Returns the type of an encoded value, or throws if {@code tag} is unknown or {@code length} exceeds its limit. */
    public Class<? extends T> checkType(int tag, int length) {
        Variant<T> variant = getVariant(tag);
        if (length > variant.maxLength()) {
            throw new FormatException(name + " " + variant.type().getSimpleName() + " has " + length
                    + " bytes; the limit is " + variant.maxLength());
        }
        return variant.type();
    }

    /** Like {@link #checkType(int, int)}; reads only the first byte of {@code input}. */
    public Class<? extends T> checkType(Bytes input) {
        return checkType(new Decoder(input).readU8(), input.length());
    }

    /** Reads a nested value. Its length is unknown in advance, so the limit of the enclosing value applies. */
    public T readFrom(Decoder decoder) {
        return getVariant(decoder.readU8()).reader().apply(decoder);
    }

    public Bytes encode(T value) {
        return tag(value).encode();
    }

    public T decode(Bytes input) {
        checkType(input);
        return Decoder.decode(input, this::readFrom);
    }

    private Variant<T> getVariant(int tag) {
        Variant<T> variant = variantsByTag.get(tag);
        if (variant == null) {
            throw new FormatException(name + " tag " + tag + " is unknown");
        }
        return variant;
    }
}

package org.balvane.auditlog.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Covers every public {@code readFrom(Decoder)} of this module, so a new type needs no change here. */
class DecoderTest {
    private final List<Method> readers = findReaders();

    DecoderTest() throws Exception {}

    @Property(tries = 200)
    void decodingInvertsEncoding(@ForAll long seed) throws Exception {
        RandomValues values = new RandomValues(new Random(seed));
        for (Method reader : readers) {
            Encodable value = (Encodable) values.create(reader.getReturnType());
            assertThat(decode(reader, value.encode())).isEqualTo(value);
        }
    }

    @Property(tries = 200)
    void damagedInputIsRejectedOrCanonical(@ForAll long seed) {
        Random random = new Random(seed);
        for (Method reader : readers) {
            Bytes valid = ((Encodable) new RandomValues(random).create(reader.getReturnType())).encode();
            for (int i = 0; i < 20; i++) {
                Bytes input = Mutations.mutate(valid, random);
                Encodable value;
                try {
                    value = decode(reader, input);
                } catch (FormatException rejected) {
                    continue;
                }
                assertThat(value.encode()).as("%s", reader).isEqualTo(input);
            }
        }
    }

    @Property(tries = 300)
    void payloadHashCoversEveryByte(@ForAll long seed) {
        Random random = new Random(seed);
        Payload payload = new RandomValues(random).create(Payload.class);
        for (int i = 0; i < 50; i++) {
            Bytes input = Mutations.mutate(payload.encode(), random);
            Payload other;
            try {
                other = Decoder.decode(input, Payload::readFrom);
            } catch (FormatException rejected) {
                continue;
            }
            assertThat(other.computeHash().equals(payload.computeHash())).isEqualTo(input.equals(payload.encode()));
        }
    }

    private static Encodable decode(Method reader, Bytes input) {
        return Decoder.decode(input, decoder -> {
            try {
                return (Encodable) reader.invoke(null, decoder);
            } catch (InvocationTargetException e) {
                throw (RuntimeException) e.getCause();
            } catch (IllegalAccessException e) {
                throw new LinkageError(reader + " is not public", e);
            }
        });
    }

    private static List<Method> findReaders() throws Exception {
        Path root = Path.of(Decoder.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        List<Method> found = new ArrayList<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".class"))
                    .sorted()
                    .toList()) {
                Class<?> type = Class.forName(
                        root.relativize(file).toString().replace(".class", "").replace('/', '.'));
                Arrays.stream(type.getMethods())
                        .filter(method -> method.getName().equals("readFrom")
                                && method.getParameterCount() == 1
                                && method.getReturnType() == type)
                        .forEach(found::add);
            }
        }
        assertThat(found).hasSizeGreaterThan(30);
        return found;
    }
}

package org.balvane.auditlog.custody;

import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/** The ways in which a {@link TestNode} can answer falsely. */
final class Lies {
    static final List<String> NAMES = List.of("alter", "truncate", "deny", "withhold", "replay");

    private Lies() {}

    static Function<Bytes, @Nullable Bytes> createLie(String name) {
        Random random = new Random(1);
        AtomicReference<Bytes> previous = new AtomicReference<>(Bytes.EMPTY);
        return body -> switch (name) {
            case "alter" -> {
                byte[] altered = body.toByteArray();
                if (altered.length > 0) {
                    altered[random.nextInt(altered.length)] ^= 1;
                }
                yield Bytes.wrap(altered);
            }
            case "truncate" -> body.slice(0, body.length() / 2);
            case "deny" -> Bytes.EMPTY;
            case "replay" -> previous.getAndSet(body);
            default -> null;
        };
    }
}

package org.balvane.auditlog.custody;

import java.util.Optional;
import java.util.function.Supplier;

/** Keeps a thread that serves recent history from waiting for peers or for a fragment store. */
public final class RemoteReads {
    private static final ScopedValue<Boolean> IS_FORBIDDEN = ScopedValue.newInstance();

    private static final class ForbiddenException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private RemoteReads() {}

    /** Returns the result of {@code query}, or empty if that needs a remote read. The query must be safe to repeat. */
    public static <T> Optional<T> runLocally(Supplier<T> query) {
        try {
            return Optional.of(ScopedValue.where(IS_FORBIDDEN, true).call(query::get));
        } catch (ForbiddenException _) {
            return Optional.empty();
        }
    }

    /** Ends the query of an enclosing {@link #runLocally}. */
    static void checkAllowed() {
        if (IS_FORBIDDEN.isBound()) {
            throw new ForbiddenException();
        }
    }
}

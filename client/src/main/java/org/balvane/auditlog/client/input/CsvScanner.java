package org.balvane.auditlog.client.input;

import org.jspecify.annotations.Nullable;

/** Tracks the quoting of one CSV record, to tell the newline that ends it from those inside its fields. */
final class CsvScanner {
    private enum State {
        FIELD_START,
        UNQUOTED,
        QUOTED,
        AFTER_QUOTE,
        AFTER_CARRIAGE_RETURN,
        BARE_CARRIAGE_RETURN,
        /** The record ends at the next newline, so that one damaged record cannot absorb the following ones. */
        MALFORMED
    }

    private State state = State.FIELD_START;

    void scan(byte[] array, int start, int end) {
        for (int i = start; i < end; i++) {
            byte next = array[i];
            state = switch (state) {
                case FIELD_START -> next == '"' ? State.QUOTED : scanUnquoted(next);
                case UNQUOTED -> scanUnquoted(next);
                case QUOTED -> next == '"' ? State.AFTER_QUOTE : State.QUOTED;
                case AFTER_QUOTE ->
                    switch (next) {
                        case '"' -> State.QUOTED;
                        case ',', ';', '\t' -> State.FIELD_START;
                        case '\r' -> State.AFTER_CARRIAGE_RETURN;
                        default -> State.MALFORMED;
                    };
                case AFTER_CARRIAGE_RETURN -> State.BARE_CARRIAGE_RETURN;
                case BARE_CARRIAGE_RETURN, MALFORMED -> state;
            };
        }
    }

    boolean isInsideQuotes() {
        return state == State.QUOTED;
    }

    boolean isMalformed() {
        return state == State.MALFORMED;
    }

    /** Ends the record, and returns why it is malformed, or null. */
    @Nullable
    String finishRecord() {
        State last = state;
        state = State.FIELD_START;
        return switch (last) {
            case QUOTED -> "a quoted CSV field has no closing quote";
            case MALFORMED ->
                "a closing CSV quote is followed by another character than a comma, semicolon, tab or newline";
            case BARE_CARRIAGE_RETURN ->
                "a carriage return outside CSV quotes has no line feed; expected LF or CRLF line ends";
            default -> null;
        };
    }

    private static State scanUnquoted(byte next) {
        return switch (next) {
            case ',', ';', '\t' -> State.FIELD_START;
            case '\r' -> State.AFTER_CARRIAGE_RETURN;
            default -> State.UNQUOTED;
        };
    }
}

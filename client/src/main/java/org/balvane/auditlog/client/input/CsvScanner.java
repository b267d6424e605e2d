package org.balvane.auditlog.client.input;

import org.jspecify.annotations.Nullable;

/** Tracks the quoting of one CSV record, to tell the newline that ends it from those inside its fields. */
final class CsvScanner {
    private enum State {
        FIELD_START,
        UNQUOTED,
        QUOTED,
        AFTER_QUOTE,
        /** The record ends at the next newline, so that one damaged record cannot absorb the following ones. */
        MALFORMED
    }

    private State state = State.FIELD_START;

    void scan(byte[] array, int start, int end) {
        for (int i = start; i < end; i++) {
            byte next = array[i];
            state = switch (state) {
                case FIELD_START -> next == '"' ? State.QUOTED : next == ',' ? State.FIELD_START : State.UNQUOTED;
                case UNQUOTED -> next == ',' ? State.FIELD_START : State.UNQUOTED;
                case QUOTED -> next == '"' ? State.AFTER_QUOTE : State.QUOTED;
                case AFTER_QUOTE ->
                    switch (next) {
                        case '"' -> State.QUOTED;
                        case ',' -> State.FIELD_START;
                        case '\r' -> State.UNQUOTED;
                        default -> State.MALFORMED;
                    };
                case MALFORMED -> State.MALFORMED;
            };
        }
    }

    boolean isInsideQuotes() {
        return state == State.QUOTED;
    }

    /** Ends the record, and returns why it is malformed, or null. */
    @Nullable
    String finishRecord() {
        State last = state;
        state = State.FIELD_START;
        return switch (last) {
            case QUOTED -> "a quoted CSV field has no closing quote";
            case MALFORMED -> "a closing CSV quote is followed by another character than a comma or a newline";
            default -> null;
        };
    }
}

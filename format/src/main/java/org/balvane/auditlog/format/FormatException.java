package org.balvane.auditlog.format;

/** Input that is malformed, non-canonical or outside a limit. The message names the field and its value. */
public final class FormatException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public FormatException(String message) {
        super(message);
    }

    public FormatException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns {@code value} if it lies in {@code [minimum, maximum]}, and throws otherwise. */
    public static int checkRange(String name, long value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new FormatException(name + " is " + value + "; expected " + minimum + " to " + maximum);
        }
        return (int) value;
    }
}

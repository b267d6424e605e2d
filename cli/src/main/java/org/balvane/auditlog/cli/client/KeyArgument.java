package org.balvane.auditlog.cli.client;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/** The value of {@code --key}. */
public final class KeyArgument {
    private KeyArgument() {}

    public static Bytes parseKey(String argument) {
        // The JVM replaces each undecodable byte of an argument, so different keys would become one.
        if (argument.contains("\ufffd")) {
            throw new FormatException("--key is not valid UTF-8, or the system lacks the locale C.UTF-8");
        }
        Bytes key = Bytes.fromUtf8(argument);
        FormatException.checkRange("the length of --key in bytes", key.length(), 0, Limits.MAX_KEY_BYTES);
        return key;
    }
}

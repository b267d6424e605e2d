package org.balvane.auditlog.cli;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** An expected failure of a command: its message is printed without a stack trace. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int exitCode;

    public CommandException(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public int getExitCode() {
        return exitCode;
    }

    /** Throws the first of the {@code failures} with the lowest exit code, if there are any. */
    public static void throwMostSevere(List<CommandException> failures) {
        if (!failures.isEmpty()) {
            throw Collections.min(failures, Comparator.comparingInt(CommandException::getExitCode));
        }
    }
}

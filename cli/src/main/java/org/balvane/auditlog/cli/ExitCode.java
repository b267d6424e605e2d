package org.balvane.auditlog.cli;

/** The exit codes of every command. */
public final class ExitCode {
    public static final int SUCCESS = 0;
    public static final int VERIFICATION_FAILED = 1;
    public static final int BAD_INPUT = 2;

    /** A lookup may lack matches. As after bad input, only other options or sources give another result. */
    public static final int INCOMPLETE = BAD_INPUT;

    /** The request was refused or the service is unavailable; a retry is safe. */
    public static final int UNAVAILABLE = 3;

    /** A bug in this program ({@code EX_SOFTWARE}); a stack trace is printed. */
    public static final int INTERNAL_ERROR = 70;

    private ExitCode() {}
}

package org.balvane.auditlog.cli.archive;

import java.util.List;
import org.balvane.auditlog.archive.ShardTransfer;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.VerificationException;

/** Gives the failures of a {@link ShardTransfer} their exit codes. */
final class TransferFailures {
    private TransferFailures() {}

    static List<CommandException> convertFailures(ShardTransfer transfer) {
        return transfer.listFailures().stream()
                .map(failure -> failure instanceof VerificationException
                        ? new CommandException(
                                ExitCode.VERIFICATION_FAILED,
                                failure.getMessage()
                                        + "; a node repairs its own file, but an invalid archived copy is never replaced, so move that away and run the command again")
                        : new CommandException(ExitCode.UNAVAILABLE, String.valueOf(failure.getMessage())))
                .toList();
    }
}

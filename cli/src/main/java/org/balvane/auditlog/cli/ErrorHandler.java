package org.balvane.auditlog.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.archive.ArchiveRefusalException;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.UnknownEpochException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into one line on standard error and an {@link ExitCode}. */
public final class ErrorHandler
        implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        PrintWriter errors = command.getErr();
        errors.println("auditlog: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, errors);
        if (command.getSubcommands().isEmpty()) {
            errors.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
        } else {
            command.usage(errors);
        }
        return ExitCode.BAD_INPUT;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, ParseResult parseResult) {
        Throwable cause = unwrap(exception);
        int exitCode = getExitCode(cause);
        command.getErr().println("auditlog: " + describe(cause));
        if (exitCode == ExitCode.INTERNAL_ERROR) {
            exception.printStackTrace(command.getErr());
        }
        return exitCode;
    }

    private static Throwable unwrap(Throwable error) {
        boolean isWrapper = error instanceof ExecutionException
                || error instanceof CompletionException
                || error instanceof UncheckedIOException;
        return isWrapper && error.getCause() != null ? unwrap(error.getCause()) : error;
    }

    private static int getExitCode(Throwable error) {
        return switch (error) {
            case CommandException failure -> failure.getExitCode();
            case PrunedException e when !e.isPermanent() -> ExitCode.UNAVAILABLE;
            case UnknownEpochException _, PrunedException _ -> ExitCode.BAD_INPUT;
            case HistoryUnavailableException e
            when e.getReason() == HistoryUnavailableException.Reason.UNAVAILABLE -> ExitCode.UNAVAILABLE;
            case VerificationException _, HistoryUnavailableException _ -> ExitCode.VERIFICATION_FAILED;
            case FormatException _, FileSystemException _, ArchiveRefusalException _ -> ExitCode.BAD_INPUT;
            case IOException _, TimeoutException _ -> ExitCode.UNAVAILABLE;
            default -> ExitCode.INTERNAL_ERROR;
        };
    }

    public static String describe(Throwable error) {
        return switch (error) {
            case FileSystemException e when e.getReason() != null -> e.getFile() + ": " + e.getReason();
            case UnknownEpochException e ->
                "cannot check: " + e.getMessage()
                        + ". Copy it from a client or node, or have 'audit --export' write it";
            case PrunedException e ->
                e.getMessage() + ". To read an archive, give --genesis and --archive in place of --client";
            case NoSuchFileException e -> e.getFile() + ": no such file or directory";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + ": already exists";
            case NotDirectoryException e -> e.getFile() + ": not a directory";
            default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
        };
    }
}

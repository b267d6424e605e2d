package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Objects;
import org.balvane.auditlog.format.FormatException;

/** Refuses a request at its first invalid record or, with {@code on_invalid=save}, counts its problems. */
final class BatchProblems {
    private final boolean savesInvalid;
    private int count;
    private String firstProblem = "";

    // The location of the current record, from 1; 0 where it does not apply.
    private long lineNumber;
    private int valueNumber;

    BatchProblems(Call call) {
        String action = Objects.requireNonNullElse(call.findParameter("on_invalid"), "refuse");
        savesInvalid = action.equals("save");
        if (!savesInvalid && !action.equals("refuse")) {
            throw new FormatException("on_invalid is '" + action + "'; expected refuse or save");
        }
    }

    boolean savesInvalid() {
        return savesInvalid;
    }

    int getCount() {
        return count;
    }

    String getFirstProblem() {
        return firstProblem;
    }

    void setLineNumber(long lineNumber) {
        this.lineNumber = lineNumber;
    }

    void setValueNumber(int valueNumber) {
        this.valueNumber = valueNumber;
    }

    void reportProblem(FormatException problem) {
        reportProblem(String.valueOf(problem.getMessage()));
    }

    void reportProblem(String cause) {
        reportProblem(HttpResponseStatus.BAD_REQUEST, cause);
    }

    /** Refuses the request with {@code status}, unless the caller has asked to save invalid records. */
    void reportProblem(HttpResponseStatus status, String cause) {
        if (!savesInvalid) {
            throw createError(status, cause);
        }
        countProblem(cause);
    }

    void countProblem(String cause) {
        if (count++ == 0) {
            firstProblem = describeLocation() + cause;
        }
    }

    HttpError createError(HttpResponseStatus status, String cause) {
        return new HttpError(status, describeLocation() + cause);
    }

    private String describeLocation() {
        return (lineNumber == 0 ? "" : "line " + lineNumber + ": ")
                + (valueNumber == 0 ? "" : "value " + valueNumber + ": ");
    }
}

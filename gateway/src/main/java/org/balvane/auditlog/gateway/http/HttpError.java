package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletionException;
import org.balvane.auditlog.format.json.Json;

/** A request that failed. The message of an append is logged, so it must not quote a record or a routing key. */
final class HttpError extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int statusCode;
    private final boolean mayBeSaved;
    private String allowedMethods = "";

    HttpError(HttpResponseStatus status, String message) {
        this(status, message, false);
    }

    HttpError(HttpResponseStatus status, String message, boolean mayBeSaved) {
        super(message, null, false, false);
        this.statusCode = status.code();
        this.mayBeSaved = mayBeSaved;
    }

    HttpError withAllowedMethods(String methods) {
        allowedMethods = methods;
        return this;
    }

    /** Returns whether the same request can succeed later. */
    boolean isTemporary() {
        return statusCode == HttpResponseStatus.TOO_MANY_REQUESTS.code()
                || statusCode == HttpResponseStatus.SERVICE_UNAVAILABLE.code();
    }

    static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    private record Problem(int status, String title, String detail, boolean mayBeSaved) {}

    /** Returns an RFC 9457 problem or, for a FHIR path, an OperationOutcome. */
    Reply toReply(boolean isFhir) {
        HttpResponseStatus status = HttpResponseStatus.valueOf(statusCode);
        String detail = String.valueOf(getMessage());
        Reply reply = isFhir
                ? Fhir.createError(status, detail + (mayBeSaved ? " (may_be_saved)" : ""))
                : Reply.createText(
                        status,
                        "application/problem+json",
                        Json.format(new Problem(statusCode, status.reasonPhrase(), detail, mayBeSaved)));
        if (isTemporary()) {
            reply.headers()
                    .setInt(HttpHeaderNames.RETRY_AFTER, status.equals(HttpResponseStatus.TOO_MANY_REQUESTS) ? 1 : 5);
        }
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            reply.headers()
                    .add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer realm=\"auditlog\"")
                    .add(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"auditlog\"");
        }
        if (!allowedMethods.isEmpty()) {
            reply.headers().set(HttpHeaderNames.ALLOW, allowedMethods);
        }
        return reply;
    }
}

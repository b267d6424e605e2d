package org.balvane.auditlog.gateway.http;

import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.regex.Pattern;

/** Reports a failure of the status page or the privacy officer's page to a browser. The template escapes every value. */
final class ErrorPage {
    private static final Pattern STATUS_URI = Pattern.compile("/(?:\\?.*)?");
    private static final Template TEMPLATE =
            Mustache.compiler().compile(MonitoringEndpoints.readResource("error.html"));

    private ErrorPage() {}

    static boolean isRequested(HttpRequest request) {
        return request.headers().get(HttpHeaderNames.ACCEPT, "").contains("text/html")
                && (isAccounting(request) || STATUS_URI.matcher(request.uri()).matches());
    }

    /** A browser asks for another token only after a 401, and keeps one token for each realm. */
    static Reply createReply(HttpRequest request, HttpError error) {
        HttpResponseStatus status = error.toReply(false).status();
        boolean needsToken =
                status.equals(HttpResponseStatus.UNAUTHORIZED) || status.equals(HttpResponseStatus.FORBIDDEN);
        String permission = isAccounting(request) ? "read" : "status";
        String message = needsToken
                ? "sign in with any user name and, as the password, a token that has the permission '" + permission
                        + "'. Reload the page to sign in"
                : describeError(error);
        Reply reply = Reply.createText(
                        needsToken ? HttpResponseStatus.UNAUTHORIZED : status,
                        "text/html; charset=utf-8",
                        TEMPLATE.execute(Map.of(
                                "message", message, "isDownload", request.uri().startsWith("/accounting/"))))
                .withHeader(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'");
        return needsToken
                ? reply.withHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"auditlog " + permission + "\"")
                : reply;
    }

    /** Returns a sentence without its capital and its period, for a person who does not operate the log. */
    static String describeError(HttpError error) {
        return (error.isTemporary()
                        ? "the audit log is unavailable or busy. Try again in a few minutes. If that fails too, tell its operator: "
                        : "")
                + error.getMessage();
    }

    private static boolean isAccounting(HttpRequest request) {
        return request.uri().startsWith("/accounting");
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;

/** Refuses headers that would make the gateway save other bytes, or use other keys, than the caller meant. */
final class RequestHeaders {
    private static final List<String> SINGLE_VALUED_NAMES =
            List.of(Call.ROUTING_KEY, Appender.IDEMPOTENCY_KEY, "Content-Encoding", "Content-Type");

    private RequestHeaders() {}

    static void check(HttpRequest request) {
        HttpHeaders headers = request.headers();
        String codings = String.join(", ", headers.getAll(HttpHeaderNames.TRANSFER_ENCODING));
        if (!codings.isEmpty() && !codings.equalsIgnoreCase("chunked")) {
            throw new HttpError(
                    HttpResponseStatus.BAD_REQUEST,
                    "Transfer-Encoding is '" + codings + "'; expected chunked or none, with gzip in Content-Encoding");
        }
        RequestBody.checkLength(HttpUtil.getContentLength(request, 0L));
        if (!request.method().equals(HttpMethod.POST)) {
            return;
        }
        if (codings.isEmpty() && !HttpUtil.isContentLengthSet(request)) {
            throw new HttpError(
                    HttpResponseStatus.LENGTH_REQUIRED, "expected Content-Length or Transfer-Encoding: chunked");
        }
        if (headers.contains(HttpHeaderNames.CONTENT_RANGE)) {
            throw new HttpError(
                    HttpResponseStatus.BAD_REQUEST, "Content-Range is not supported; expected the whole body");
        }
        for (String name : SINGLE_VALUED_NAMES) {
            List<String> values = headers.getAll(name);
            // A repeated coding means that it was applied twice; any other repeated value is unambiguous.
            if (values.size() > 1
                    && (name.equals("Content-Encoding")
                            || values.stream().distinct().count() > 1)) {
                throw new HttpError(
                        HttpResponseStatus.BAD_REQUEST,
                        "the request has " + values.size() + " " + name + " headers; expected one");
            }
        }
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/**
 * A response whose {@code body} is produced while it is sent.
 *
 * @param isStreamed whether the body may be long or block, and so needs a virtual thread instead of the event loop
 */
record Reply(HttpResponseStatus status, HttpHeaders headers, Body body, boolean isStreamed) {
    static final String JSON = "application/json";
    static final String NDJSON = "application/x-ndjson";

    // The encoder copies an AsciiString whole, and a String by characters.
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
    private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

    interface Body {
        void writeTo(OutputStream output) throws IOException;
    }

    static Reply create(HttpResponseStatus status, String contentType, Body body) {
        return new Reply(
                status,
                new DefaultHttpHeaders()
                        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                        .set(CONTENT_TYPE_OPTIONS, NO_SNIFF),
                body,
                false);
    }

    static Reply createStreamed(String contentType, Body body) {
        return new Reply(
                HttpResponseStatus.OK,
                create(HttpResponseStatus.OK, contentType, body).headers(),
                body,
                true);
    }

    static Reply createText(HttpResponseStatus status, String contentType, String text) {
        return create(status, contentType, output -> output.write(text.getBytes(StandardCharsets.UTF_8)));
    }

    Reply withHeader(CharSequence name, String value) {
        headers.set(name, value);
        return this;
    }
}

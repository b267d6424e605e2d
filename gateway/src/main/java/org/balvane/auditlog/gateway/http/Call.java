package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * An authorized request with its whole body.
 *
 * @param caller empty for an endpoint that needs no permission
 * @param path the match of the route's pattern
 */
record Call(
        String caller,
        HttpHeaders headers,
        QueryStringDecoder uri,
        Matcher path,
        RequestBody rawBody,
        MemoryBudget.Reservation reservation) {
    Bytes decodeBody() {
        String encoding = headers.get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        return switch (encoding.toLowerCase(Locale.ROOT)) {
            case "identity" -> rawBody.toBytes();
            case "gzip" -> rawBody.decompressGzip();
            default ->
                throw new HttpError(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Encoding is '" + encoding + "'; expected gzip or none");
        };
    }

    String getMediaType() {
        return Objects.requireNonNullElse(HttpUtil.getMimeType(headers.get(HttpHeaderNames.CONTENT_TYPE, "")), "")
                .toString()
                .strip()
                .toLowerCase(Locale.ROOT);
    }

    @Nullable
    String findParameter(String name) {
        List<String> values = uri.parameters().get(name);
        return values == null ? null : values.getLast();
    }

    long getNumberParameter(String name, long defaultValue, long minimum, long maximum) {
        String text = findParameter(name);
        if (text == null) {
            return defaultValue;
        }
        if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < minimum || Long.parseLong(text) > maximum) {
            throw new FormatException(
                    name + " is '" + text + "'; expected a number from " + minimum + " to " + maximum);
        }
        return Long.parseLong(text);
    }

    long getPathNumber(String group) {
        return Long.parseLong(path.group(group));
    }
}

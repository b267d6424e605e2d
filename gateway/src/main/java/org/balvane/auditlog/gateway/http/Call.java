package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.input.UnsplittableInputs;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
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
    static final String ROUTING_KEY = "Routing-Key";

    private static final String FORM_MEDIA_TYPE = "application/x-www-form-urlencoded";
    private static final int MAX_FORM_BYTES = 16 * 1024;

    private static final Pattern WIDE_CHARSET = Pattern.compile("(?i)charset=\"?(utf-?(16|32)|ucs)");
    private static final Pattern OTHER_CHARSET = Pattern.compile("(?i)charset=\"?+(?!utf-?8)");

    @Nullable
    Bytes findRoutingKey() {
        String header = headers.get(ROUTING_KEY);
        return header == null ? null : encodeHeader(header);
    }

    List<Bytes> listRoutingKeys() {
        return headers.getAll(ROUTING_KEY).stream().map(Call::encodeHeader).toList();
    }

    /** Netty maps each byte of a header to one character. */
    private static Bytes encodeHeader(String header) {
        return Bytes.wrap(header.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Returns this call with the fields of its form as further query parameters. */
    Call withFormParameters() {
        Bytes form = decodeBody();
        if (form.length() > 0 && !getMediaType().equals(FORM_MEDIA_TYPE)) {
            throw new HttpError(
                    HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                    "Content-Type is '" + getMediaType() + "'; expected " + FORM_MEDIA_TYPE);
        }
        FormatException.checkRange("the length of the form", form.length(), 0, MAX_FORM_BYTES);
        return new Call(
                caller,
                headers,
                new QueryStringDecoder(
                        "?" + uri.rawQuery() + "&" + form.toUtf8().strip()),
                path,
                rawBody,
                reservation);
    }

    /** No command could look up a key in another encoding than UTF-8. */
    boolean hasValidRoutingKey() {
        Bytes key = findRoutingKey();
        return key == null || TextBodies.isUtf8(key);
    }

    /** Returns the routing key of a record whose content gives none. */
    Bytes getDefaultKey() {
        return Objects.requireNonNullElseGet(findRoutingKey(), () -> Bytes.fromUtf8(caller));
    }

    /** Like {@link #decodeBody}, for a body that is parsed, and so must encode ASCII characters as single bytes. */
    Bytes decodeText() {
        String contentType = headers.get(HttpHeaderNames.CONTENT_TYPE, "");
        Bytes text = decodeBody();
        if (WIDE_CHARSET.matcher(contentType).find() || JsonRecords.hasWideEncoding(text)) {
            throw new FormatException("the body or its Content-Type is UTF-16 or UTF-32; expected UTF-8");
        }
        UnsplittableInputs.findProblem(text).ifPresent(problem -> {
            throw new FormatException(problem);
        });
        if (!OTHER_CHARSET.matcher(contentType).find() && TextBodies.isBinary(text)) {
            throw new FormatException(
                    "most lines of the body are not UTF-8 and have control characters; expected text. Decompress it,"
                            + " or name its charset in Content-Type");
        }
        return text;
    }

    Bytes decodeBody() {
        String encoding = headers.get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        return switch (encoding.toLowerCase(Locale.ROOT)) {
            case "identity" -> rawBody.toBytes();
            case "gzip", "x-gzip" -> rawBody.decompressGzip();
            default ->
                throw new HttpError(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Encoding is '" + encoding + "'; expected gzip or none");
        };
    }

    /** Returns the hash of everything that selects the entries of an append. */
    Hash computeRequestHash() {
        Encoder request = new Encoder().write(Bytes.fromUtf8(uri.path())).write(Bytes.fromUtf8(getMediaType()));
        request.writeList(listRoutingKeys());
        for (String name : List.of("id_pointer", "key_pointer", "record_pointer", "on_invalid")) {
            request.writeList(uri.parameters().getOrDefault(name, List.of()).stream()
                    .map(Bytes::fromUtf8)
                    .toList());
        }
        return Hash.compute(request.write(Hash.compute(decodeBody())).toBytes());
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
        if (values != null && values.size() > 1) {
            throw new FormatException("the query has " + values.size() + " values of " + name + "; expected one");
        }
        return values == null ? null : values.getFirst();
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

    boolean getBooleanParameter(String name, boolean defaultValue) {
        String text = findParameter(name);
        return switch (text) {
            case null -> defaultValue;
            case "true" -> true;
            case "false" -> false;
            default -> throw new FormatException(name + " is '" + text + "'; expected true or false");
        };
    }

    long getPathNumber(String group) {
        return Long.parseLong(path.group(group));
    }
}

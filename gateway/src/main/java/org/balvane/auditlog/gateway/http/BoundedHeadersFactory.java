package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.function.Predicate;

/** Limits the field count of a header or trailer. The decoder limits only its bytes, and an empty field takes 40 times those as objects. */
final class BoundedHeadersFactory implements HttpHeadersFactory {
    private static final int MAX_ANONYMOUS_FIELD_COUNT = 100;

    /** More than the routing keys of a lookup that fit in the decoder's 8 KiB. */
    private static final int MAX_FIELD_COUNT = 640;

    private final DefaultHttpHeadersFactory validators;
    private final Predicate<HttpHeaders> hasKnownToken;

    BoundedHeadersFactory(DefaultHttpHeadersFactory validators, Predicate<HttpHeaders> hasKnownToken) {
        this.validators = validators;
        this.hasKnownToken = hasKnownToken;
    }

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders(validators.getNameValidator(), validators.getValueValidator()) {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= MAX_FIELD_COUNT || (size() == MAX_ANONYMOUS_FIELD_COUNT && !hasKnownToken.test(this))) {
                    throw new TooLongHttpHeaderException("the header has over " + size() + " fields; the limit is "
                            + MAX_ANONYMOUS_FIELD_COUNT + " before a known token, and " + MAX_FIELD_COUNT + " in all");
                }
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return newHeaders();
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.store.Spool;

/** Appends an entry for each read and search, before the caller gets anything of the log. Thread-safe. */
public final class AccessLog {
    static final Bytes KEY = Bytes.fromUtf8("auditlog:access");

    /** {@code query} is percent-encoded, so that no caller can quote an audit event in it. */
    private record Access(Instant time, String caller, String operation, String query) {}

    private final GatewayFiles files;
    private final Spool spool;

    public AccessLog(GatewayFiles files, Spool spool) {
        this.files = files;
        this.spool = spool;
    }

    /** Returns once the entry is on the gateway's disk, so a read needs no other shard than its own. {@code details} alternates names and values. */
    void recordAccess(Call call, String operation, Object... details) throws InterruptedException {
        Stream.Builder<String> parameters = Stream.builder();
        for (int index = 0; index < details.length; index += 2) {
            parameters.add(encodeParameter(details[index].toString(), details[index + 1].toString()));
        }
        call.listRoutingKeys().forEach(key -> parameters.add(encodeParameter("key", key.toUtf8())));
        call.uri()
                .parameters()
                .forEach((name, values) -> values.forEach(value -> parameters.add(encodeParameter(name, value))));
        Access access = new Access(
                Instant.now(), call.caller(), operation, parameters.build().collect(Collectors.joining("&")));
        try {
            Entry entry =
                    files.sealEntry(new Entry(KEY, Bytes.wrap(Json.formatLine(access))), EntryClass.PATIENT_RECORD);
            var _ = spool.offer(List.of(new Spool.Group(List.of(entry), null)))
                    .get(files.settings().http().timeoutSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw createError(
                    String.valueOf(e.getCause() == null ? null : e.getCause().getMessage()));
        } catch (UncheckedIOException e) {
            throw createError(String.valueOf(e.getMessage()));
        } catch (TimeoutException _) {
            throw createError("its entry still waits for the gateway's disk");
        }
    }

    private static String encodeParameter(String name, String value) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8) + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8);
    }

    private static HttpError createError(String cause) {
        return new HttpError(
                HttpResponseStatus.SERVICE_UNAVAILABLE, "the read cannot be logged, so it is refused: " + cause);
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.balvane.auditlog.gateway.source.LastingProblems;
import org.balvane.auditlog.gateway.store.Spool;

/** Health, readiness, metrics, the status page and the API descriptions. */
public final class MonitoringEndpoints {
    private static final String TEXT = "text/plain; charset=utf-8";

    private final List<Spool> spools;
    private final AppendFailures appendFailures;
    private final LastingProblems sourceProblems;
    private final GatewayMetrics metrics;
    private final StatusPage statusPage;

    public MonitoringEndpoints(
            List<Spool> spools,
            Appender appender,
            LastingProblems sourceProblems,
            GatewayMetrics metrics,
            StatusPage statusPage) {
        this.spools = spools;
        this.appendFailures = appender.getFailures();
        this.sourceProblems = sourceProblems;
        this.metrics = metrics;
        this.statusPage = statusPage;
    }

    static Router.BlockingEndpoint serveResource(String name, String contentType) {
        String text = readResource(name);
        return _ -> Reply.createText(HttpResponseStatus.OK, contentType, text);
    }

    static String readResource(String name) {
        try (InputStream input =
                Objects.requireNonNull(MonitoringEndpoints.class.getResourceAsStream("/gateway/" + name))) {
            return Bytes.wrap(input.readAllBytes()).toUtf8();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Reply showHealth(Call call) {
        return Reply.createText(HttpResponseStatus.OK, TEXT, "ok\n");
    }

    Reply showReadiness(Call call) {
        findStallProblem().ifPresent(problem -> {
            throw new HttpError(HttpResponseStatus.SERVICE_UNAVAILABLE, problem);
        });
        for (AppendException error : appendFailures.listRecentErrors()) {
            if (error.getReason() == AppendException.Reason.REJECTED) {
                throw new HttpError(HttpResponseStatus.SERVICE_UNAVAILABLE, describeFailure(error));
            }
        }
        // A 503 would make a load balancer turn every caller and sender away because of one file or certificate.
        int problemCount = sourceProblems.listProblems().size();
        return problemCount == 0
                ? showHealth(call)
                : Reply.createText(
                        HttpResponseStatus.OK,
                        TEXT,
                        "degraded: appends work, but files or syslog senders have " + problemCount
                                + " lasting problems; run 'auditlog check'\n");
    }

    Reply showMetrics(Call call) {
        return Reply.createStreamed("text/plain; version=0.0.4; charset=utf-8", metrics::writeText);
    }

    Reply showStatus(Call call) {
        List<String> problems = Stream.of(
                        findStallProblem().stream(),
                        appendFailures.listRecentErrors().stream().map(MonitoringEndpoints::describeFailure),
                        sourceProblems.listProblems().stream())
                .flatMap(Stream::distinct)
                .toList();
        return Reply.createText(HttpResponseStatus.OK, "text/html; charset=utf-8", statusPage.render(call, problems))
                .withHeader(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'");
    }

    private static String describeFailure(AppendException error) {
        return "the latest append failed: " + error.getDetail();
    }

    private Optional<String> findStallProblem() {
        return spools.stream()
                .flatMap(spool -> spool.findStall().or(spool::findRejection).stream())
                .map(stall -> "spooled entries are stalled: " + stall)
                .findFirst();
    }
}

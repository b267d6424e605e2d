package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.gateway.GatewaySettings.Permission;

/** The routes of openapi.yaml, with the permissions that each accepts. */
public final class Router {
    private static final String SHARD = "(?<shard>[0-9]{1,4})";
    private static final String SEARCH_ID = "(?<id>[0-9a-f-]{36})";
    private static final String INDEX = "(?<index>[0-9]{1,18})";
    /** A proxy may send the request target in absolute form. */
    private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?#]*/?");

    /** A larger body takes long enough to seal that it would delay the other connections of its event loop. */
    private static final int MAX_INLINE_BODY_BYTES = 16 * 1024;

    /** It must not block. It fails with an {@link HttpError}, or a {@link FormatException} for the caller's mistake. */
    interface Endpoint {
        CompletableFuture<Reply> serve(Call call);
    }

    /** Like {@link Endpoint}, but it runs on a virtual thread. */
    interface BlockingEndpoint {
        Reply serve(Call call) throws InterruptedException;
    }

    record Match(Endpoint endpoint, Call call) {}

    private record Route(
            HttpMethod method, Pattern path, Set<Permission> permissions, Set<String> parameters, Endpoint endpoint) {}

    private final Callers callers;
    private final List<Route> routes = new ArrayList<>();

    public Router(
            Callers callers,
            AppendEndpoints appends,
            ReadEndpoints reads,
            FhirSearch search,
            AccountingPage accounting,
            MonitoringEndpoints monitoring) {
        this.callers = callers;
        Set<Permission> append = EnumSet.of(Permission.APPEND);
        Set<Permission> read = EnumSet.of(Permission.READ);
        Set<Permission> appendOrRead = EnumSet.of(Permission.APPEND, Permission.READ);
        Set<Permission> status = EnumSet.of(Permission.STATUS);
        addPostRoute("/v1/entries", append, appends::appendEntry, DisclosureWriter.PARAMETER);
        addPostRoute(
                "/v1/batches",
                append,
                appends::appendBatch,
                "key_pointer",
                "id_pointer",
                "record_pointer",
                "on_invalid",
                DisclosureWriter.PARAMETER);
        addPostRoute("/fhir/?", append, appends::appendFhirBatch, "_format", "_pretty");
        addPostRoute("/fhir/AuditEvent", append, appends::appendAuditEvent, "_format", "_pretty");
        String[] searchParameters = FhirSearchRequest.PARAMETERS.toArray(String[]::new);
        addGetRoute("/fhir/AuditEvent", read, search::findEvents, searchParameters);
        addFormRoute("/fhir/AuditEvent/_search", read, search::findEvents, searchParameters);
        addGetRoute("/fhir/AuditEvent/" + SHARD + "-" + INDEX, read, reads::readAuditEvent, "_format", "_pretty");
        addGetRoute(
                "/fhir/metadata",
                Set.of(),
                MonitoringEndpoints.serveResource("capability.json", Fhir.MEDIA_TYPE),
                "_format",
                "_pretty");
        addGetRoute("/v1/shards/" + SHARD + "/entries", read, reads::listEntries, "from", "limit");
        addGetRoute("/v1/shards/" + SHARD + "/entries/" + INDEX, read, reads::readEntry);
        addGetRoute("/v1/shards/" + SHARD + "/disclosures/" + INDEX, read, reads::readDisclosure);
        addGetRoute(
                "/v1/lookup",
                read,
                reads::findEntries,
                "since",
                "until",
                "saved_since",
                "saved_until",
                "member",
                "exclude_source",
                "complete",
                "scan",
                "limit");
        addGetRoute("/v1/shards/" + SHARD + "/receipts", appendOrRead, reads::listReceipts, "from", "limit");
        addGetRoute("/v1/shards/" + SHARD + "/receipts/" + INDEX, appendOrRead, reads::readReceipt);
        addGetRoute("/accounting", read, accounting::showForm);
        addFormRoute("/accounting", read, accounting::showAccounting, AccountingPage.FIELDS.toArray(String[]::new));
        addGetRoute("/accounting/" + SEARCH_ID + "\\.csv", read, accounting::downloadCsv, "zone");
        addGetRoute(
                "/accounting/" + SEARCH_ID + "\\.jsonl",
                read,
                accounting::downloadProof,
                AccountingPage.SHARED_PARAMETER);
        addGetRoute("/v1/configurations", appendOrRead, reads::listConfigurations);
        addGetRoute("/", status, monitoring::showStatus, "shard");
        addGetRoute("/metrics", status, monitoring::showMetrics);
        addGetRoute("/health", Set.of(), monitoring::showHealth);
        addGetRoute("/ready", Set.of(), monitoring::showReadiness);
        addGetRoute("/openapi.yaml", Set.of(), MonitoringEndpoints.serveResource("openapi.yaml", "application/yaml"));
    }

    /** Finds the endpoint of {@code request} and authorizes its caller, before any of the body is kept. */
    Match match(HttpRequest request, MemoryBudget.Reservation reservation) {
        QueryStringDecoder uri =
                new QueryStringDecoder(ORIGIN.matcher(request.uri()).replaceFirst("/"));
        // The codec omits the body of a response to HEAD.
        HttpMethod method = request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Matcher path = route.path().matcher(uri.rawPath());
            if (!path.matches()) {
                continue;
            }
            if (!route.method().equals(method)) {
                allowedMethods.add(route.method().equals(HttpMethod.GET) ? "GET, HEAD" : "POST");
                continue;
            }
            String caller =
                    route.permissions().isEmpty() ? "" : callers.authorize(request.headers(), route.permissions());
            checkParameters(uri, route.parameters());
            return new Match(
                    route.endpoint(),
                    new Call(caller, request.headers(), uri, path, new RequestBody(reservation), reservation));
        }
        if (!allowedMethods.isEmpty()) {
            String allowed = String.join(", ", allowedMethods);
            throw new HttpError(
                            HttpResponseStatus.METHOD_NOT_ALLOWED,
                            "the method is " + request.method() + "; expected " + allowed)
                    .withAllowedMethods(allowed);
        }
        throw new HttpError(HttpResponseStatus.NOT_FOUND, "no such path; see /openapi.yaml");
    }

    private void addPostRoute(String path, Set<Permission> permissions, Endpoint endpoint, String... parameters) {
        Endpoint scheduled = call -> call.rawBody().toBytes().length() <= MAX_INLINE_BODY_BYTES
                        && !call.headers().contains(HttpHeaderNames.CONTENT_ENCODING)
                ? endpoint.serve(call)
                : CompletableFuture.completedFuture(call).thenComposeAsync(endpoint::serve, Thread::startVirtualThread);
        routes.add(new Route(HttpMethod.POST, Pattern.compile(path), permissions, Set.of(parameters), scheduled));
    }

    private void addGetRoute(
            String path, Set<Permission> permissions, BlockingEndpoint endpoint, String... parameters) {
        routes.add(new Route(
                HttpMethod.GET, Pattern.compile(path), permissions, Set.of(parameters), scheduleEndpoint(endpoint)));
    }

    /** Adds a read whose parameters are in a form. It answers its own failures, which are no problems of a source's input. */
    private void addFormRoute(
            String path, Set<Permission> permissions, BlockingEndpoint endpoint, String... parameters) {
        BlockingEndpoint formEndpoint = call -> {
            try {
                Call merged = call.withFormParameters();
                checkParameters(merged.uri(), Set.of(parameters));
                return endpoint.serve(merged);
            } catch (HttpError | FormatException e) {
                return ConnectionHandler.convertFailure(e).toReply(path.startsWith("/fhir"));
            }
        };
        routes.add(new Route(
                HttpMethod.POST,
                Pattern.compile(path),
                permissions,
                Set.of(parameters),
                scheduleEndpoint(formEndpoint)));
    }

    private static Endpoint scheduleEndpoint(BlockingEndpoint endpoint) {
        return call -> CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return endpoint.serve(call);
                    } catch (InterruptedException e) {
                        throw new CompletionException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    private static void checkParameters(QueryStringDecoder uri, Set<String> known) {
        try {
            for (String name : uri.parameters().keySet()) {
                if (!known.contains(name)) {
                    throw new HttpError(
                            HttpResponseStatus.BAD_REQUEST,
                            "unknown query parameter '" + name + "'; this path takes " + known);
                }
            }
        } catch (IllegalArgumentException e) {
            throw new HttpError(HttpResponseStatus.BAD_REQUEST, "invalid query: " + e.getMessage());
        }
    }
}

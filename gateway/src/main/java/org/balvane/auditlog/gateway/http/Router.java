package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.gateway.GatewaySettings.Permission;

/** The routes of openapi.yaml, with the permissions that each accepts. */
public final class Router {
    private static final String SHARD = "(?<shard>[0-9]{1,4})";
    private static final String INDEX = "(?<index>[0-9]{1,18})";

    /** An endpoint runs on a virtual thread and may block. A {@link FormatException} is the caller's mistake. */
    interface Endpoint {
        Reply serve(Call call) throws HttpError, InterruptedException;
    }

    record Match(Endpoint endpoint, Call call) {}

    private record Route(
            HttpMethod method, Pattern path, Set<Permission> permissions, Set<String> parameters, Endpoint endpoint) {}

    private final Callers callers;
    private final List<Route> routes = new ArrayList<>();

    public Router(Callers callers, AppendEndpoints appends, ReadEndpoints reads, MonitoringEndpoints monitoring) {
        this.callers = callers;
        Set<Permission> append = EnumSet.of(Permission.APPEND);
        Set<Permission> read = EnumSet.of(Permission.READ);
        Set<Permission> appendOrRead = EnumSet.of(Permission.APPEND, Permission.READ);
        Set<Permission> status = EnumSet.of(Permission.STATUS);
        addRoute(HttpMethod.POST, "/v1/entries", append, appends::appendEntry);
        addRoute(HttpMethod.POST, "/v1/batches", append, appends::appendBatch, "key_pointer");
        addRoute(HttpMethod.POST, "/fhir/AuditEvent", append, appends::appendAuditEvent, "_format", "_pretty");
        addRoute(
                HttpMethod.GET,
                "/fhir/AuditEvent/" + SHARD + "-" + INDEX,
                read,
                reads::readAuditEvent,
                "_format",
                "_pretty");
        addRoute(
                HttpMethod.GET,
                "/fhir/metadata",
                Set.of(),
                MonitoringEndpoints.serveResource("capability.json", Fhir.MEDIA_TYPE),
                "_format",
                "_pretty");
        addRoute(HttpMethod.GET, "/v1/shards/" + SHARD + "/entries", read, reads::listEntries, "from", "limit");
        addRoute(HttpMethod.GET, "/v1/shards/" + SHARD + "/entries/" + INDEX, read, reads::readEntry);
        addRoute(
                HttpMethod.GET,
                "/v1/shards/" + SHARD + "/receipts",
                appendOrRead,
                reads::listReceipts,
                "from",
                "limit");
        addRoute(HttpMethod.GET, "/v1/shards/" + SHARD + "/receipts/" + INDEX, appendOrRead, reads::readReceipt);
        addRoute(HttpMethod.GET, "/", status, monitoring::showStatus);
        addRoute(HttpMethod.GET, "/metrics", status, monitoring::showMetrics);
        addRoute(HttpMethod.GET, "/health", Set.of(), monitoring::showHealth);
        addRoute(HttpMethod.GET, "/ready", Set.of(), monitoring::showReadiness);
        addRoute(
                HttpMethod.GET,
                "/openapi.yaml",
                Set.of(),
                MonitoringEndpoints.serveResource("openapi.yaml", "application/yaml"));
    }

    /** Finds the endpoint of {@code request} and authorizes its caller, before any of the body is kept. */
    Match match(HttpRequest request, MemoryBudget.Reservation reservation) throws HttpError {
        QueryStringDecoder uri = new QueryStringDecoder(request.uri());
        for (Route route : routes) {
            Matcher path = route.path().matcher(uri.rawPath());
            if (!path.matches()) {
                continue;
            }
            if (!route.method().equals(request.method())) {
                throw new HttpError(
                        HttpResponseStatus.METHOD_NOT_ALLOWED,
                        "the method is " + request.method() + "; expected " + route.method());
            }
            String caller =
                    route.permissions().isEmpty() ? "" : callers.authorize(request.headers(), route.permissions());
            checkParameters(uri, route.parameters());
            return new Match(
                    route.endpoint(),
                    new Call(caller, request.headers(), uri, path, new RequestBody(reservation), reservation));
        }
        throw new HttpError(HttpResponseStatus.NOT_FOUND, "no such path; see /openapi.yaml");
    }

    private void addRoute(
            HttpMethod method, String path, Set<Permission> permissions, Endpoint endpoint, String... parameters) {
        routes.add(new Route(method, Pattern.compile(path), permissions, Set.of(parameters), endpoint));
    }

    private static void checkParameters(QueryStringDecoder uri, Set<String> known) throws HttpError {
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

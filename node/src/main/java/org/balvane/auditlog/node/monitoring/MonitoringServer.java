package org.balvane.auditlog.node.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.format.json.Json;

/** Serves {@code /metrics}, {@code /health} and {@code /ready} over HTTP, on threads apart from the replica's. */
public final class MonitoringServer implements AutoCloseable {
    private static final int MAX_THREAD_COUNT = 8;
    private static final String TEXT = "text/plain; charset=utf-8";

    /** Both methods time out if the replica's thread is blocked. */
    public interface Source {
        Health readHealth() throws InterruptedException, ExecutionException, TimeoutException;

        MetricSnapshots readMetrics() throws InterruptedException, ExecutionException, TimeoutException;
    }

    private record Reply(int status, String contentType, String body) {}

    private final HttpServer server;
    private final Source source;

    public MonitoringServer(InetSocketAddress address, Source source) throws IOException {
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        System.setProperty("sun.net.httpserver.maxRspTime", "10");
        System.setProperty("jdk.httpserver.maxConnections", "64");
        this.source = source;
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + address + " (http_host, http_port): " + e.getMessage(), e);
        }
        server.setExecutor(new ThreadPoolExecutor(
                0,
                MAX_THREAD_COUNT,
                30,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform().name("monitoring-", 0).daemon().factory()));
        server.createContext("/", this::handleExchange);
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = createReply(
                    exchange.getRequestMethod(), exchange.getRequestURI().getPath());
            byte[] body = reply.body().getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", reply.contentType());
            exchange.sendResponseHeaders(reply.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Reply createReply(String method, String path) throws IOException {
        if (!method.equals("GET")) {
            return new Reply(HttpURLConnection.HTTP_BAD_METHOD, TEXT, "expected GET\n");
        }
        try {
            return switch (path) {
                case "/metrics" -> formatMetrics(source.readMetrics());
                case "/health", "/ready" -> {
                    Health health = source.readHealth();
                    boolean isOk = health.ready() || path.equals("/health");
                    yield new Reply(
                            isOk ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
                            "application/json",
                            Json.format(health));
                }
                default -> new Reply(HttpURLConnection.HTTP_NOT_FOUND, TEXT, "expected /metrics, /health or /ready\n");
            };
        } catch (InterruptedException | ExecutionException | TimeoutException e) {
            return new Reply(HttpURLConnection.HTTP_UNAVAILABLE, TEXT, "the event loop does not respond: " + e + "\n");
        }
    }

    private static Reply formatMetrics(MetricSnapshots metrics) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        writer.write(text, metrics);
        return new Reply(HttpURLConnection.HTTP_OK, writer.getContentType(), text.toString(StandardCharsets.UTF_8));
    }
}

package org.balvane.auditlog.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.node.monitoring.Health;

/** Reads the monitoring endpoints of one node at {@code address}, which is {@code host:port}. */
public record NodeProbe(String address) {
    private static final int TIMEOUT_MILLIS = 2000;
    private static final int MAX_RESPONSE_BYTES = 1024 * 1024;

    /** Returns empty if no node answers. */
    public Optional<Health> readHealth() {
        try {
            return Optional.of(Json.parse(readResponse("/health"), Health.class));
        } catch (IOException | FormatException e) {
            return Optional.empty();
        }
    }

    /** Returns the Prometheus text format. */
    public String readMetrics() throws IOException {
        return readResponse("/metrics").toUtf8();
    }

    /** Returns each sample by its name, which includes any labels as they are printed. */
    public Map<String, Double> readMetricValues() throws IOException {
        return readMetrics()
                .lines()
                .filter(line -> !line.startsWith("#") && line.contains(" "))
                .collect(Collectors.toMap(
                        line -> line.substring(0, line.lastIndexOf(' ')),
                        line -> Double.valueOf(
                                line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity"))));
    }

    private Bytes readResponse(String path) throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                URI.create("http://" + address + path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        connection.setInstanceFollowRedirects(false);
        try (InputStream body = connection.getInputStream()) {
            return Bytes.wrap(body.readNBytes(MAX_RESPONSE_BYTES));
        } finally {
            connection.disconnect();
        }
    }
}

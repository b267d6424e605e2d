package org.balvane.auditlog.testkit.archive;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;

/** One bucket on loopback, with what SeaweedFS cannot do: session tokens, cold storage and uploads that are stored damaged. */
final class MockS3 implements AutoCloseable {
    final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
    final Set<String> coldKeys = ConcurrentHashMap.newKeySet();
    final Set<String> restoreRequests = ConcurrentHashMap.newKeySet();
    final Set<String> readKeys = ConcurrentHashMap.newKeySet();
    final Set<String> unreadableKeys = ConcurrentHashMap.newKeySet();
    final Set<String> failingKeys = ConcurrentHashMap.newKeySet();
    final Set<String> unlistedKeys = ConcurrentHashMap.newKeySet();

    /** The bucket has versioning: these objects are deleted, but their versions are not. */
    final Set<String> noncurrentKeys = ConcurrentHashMap.newKeySet();

    /** Runs before each deletion, while other requests are served. */
    volatile Runnable beforeDeletion = () -> {};

    /** Object Lock retains every version of every segment. */
    volatile boolean lockVersions;

    volatile boolean keepTags;
    volatile boolean damageUploads;
    volatile String sessionToken = "";

    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);

    MockS3() throws IOException {
        server.createContext("/audit", exchange -> {
            try (exchange) {
                serveRequest(exchange);
            }
        });
        server.setExecutor(Thread.ofVirtual()::start);
        server.start();
    }

    Path writeSettings(Path directory) throws IOException {
        return Files.writeString(
                directory.resolve("s3.toml"),
                "version = 1\naccess_key_id = 'key'\nsecret_access_key = 'secret'\nendpoint = 'http://127.0.0.1:"
                        + server.getAddress().getPort() + "'\n"
                        + (sessionToken.isEmpty() ? "" : "session_token = '" + sessionToken + "'\n"));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void serveRequest(HttpExchange exchange) throws IOException {
        String key = exchange.getRequestURI().getPath().replaceFirst("/audit/?", "");
        byte[] body = exchange.getRequestBody().readAllBytes();
        if (!sessionToken.equals(Objects.toString(exchange.getRequestHeaders().getFirst("X-Amz-Security-Token"), ""))) {
            sendError(exchange, 403, "InvalidToken");
        } else if (key.isEmpty()) {
            sendListing(exchange);
        } else if (exchange.getRequestMethod().equals("DELETE")) {
            deleteObject(exchange, key);
        } else if (exchange.getRequestHeaders().containsKey("If-None-Match") && objects.containsKey(key)) {
            sendError(exchange, 412, "PreconditionFailed");
        } else if (exchange.getRequestMethod().equals("PUT")) {
            byte[] content = decodeChunks(body);
            if (damageUploads && content.length > 0) {
                content[content.length / 2] ^= 1;
            }
            objects.put(key, content);
            exchange.sendResponseHeaders(200, -1);
        } else if (!exchange.getRequestMethod().equals("POST")) {
            sendObject(exchange, key);
        } else if (restoreRequests.add(key)) {
            exchange.sendResponseHeaders(202, -1);
        } else {
            sendError(exchange, 409, "RestoreAlreadyInProgress");
        }
    }

    private void deleteObject(HttpExchange exchange, String key) throws IOException {
        beforeDeletion.run();
        boolean hasVersionId =
                String.valueOf(exchange.getRequestURI().getQuery()).contains("versionId");
        if (hasVersionId && lockVersions && key.endsWith(".segment")) {
            sendError(exchange, 403, "AccessDenied");
            return;
        }
        if (hasVersionId) {
            noncurrentKeys.remove(key);
            objects.remove(key);
        } else if (objects.remove(key) != null) {
            noncurrentKeys.add(key);
        }
        exchange.sendResponseHeaders(204, -1);
    }

    private void sendListing(HttpExchange exchange) throws IOException {
        String prefix = exchange.getRequestURI().getQuery().replaceFirst(".*prefix=([^&]*).*", "$1");
        if (exchange.getRequestURI().getQuery().contains("versions")) {
            sendText(
                    exchange,
                    200,
                    Stream.concat(noncurrentKeys.stream(), objects.keySet().stream())
                            .filter(key -> key.startsWith(prefix))
                            .map(key -> "<Version><Key>" + key + "</Key><VersionId>1</VersionId></Version>")
                            .collect(Collectors.joining("", "<ListVersionsResult>", "</ListVersionsResult>")));
            return;
        }
        sendText(
                exchange,
                200,
                objects.keySet().stream()
                        .filter(key -> key.startsWith(prefix) && !unlistedKeys.contains(key))
                        .map(key -> "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>"
                                .formatted(key, objects.get(key).length, computeTag(key)))
                        .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>")));
    }

    private void sendObject(HttpExchange exchange, String key) throws IOException {
        byte[] content = objects.get(key);
        String range = exchange.getRequestHeaders().getFirst("Range");
        if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().set("ETag", computeTag(key));
            exchange.getResponseHeaders().set("Content-Length", Integer.toString(content.length));
            exchange.sendResponseHeaders(200, -1);
        } else if (failingKeys.contains(key)) {
            sendError(exchange, 500, "InternalError");
        } else if (unreadableKeys.contains(key)) {
            sendError(exchange, 403, "AccessDenied");
        } else if (coldKeys.contains(key)) {
            sendError(exchange, 403, "InvalidObjectState");
        } else {
            readKeys.add(key);
            String[] bounds = Objects.requireNonNullElse(range, "bytes=0-" + (content.length - 1))
                    .split("[=-]", -1);
            sendBytes(
                    exchange,
                    range == null ? 200 : 206,
                    Arrays.copyOfRange(content, Integer.parseInt(bounds[1]), Integer.parseInt(bounds[2]) + 1));
        }
    }

    private String computeTag(String key) {
        return "\"" + Hash.compute(keepTags ? Bytes.fromUtf8(key) : Bytes.wrap(objects.get(key))) + "\"";
    }

    /** Removes the signature line of each chunk, which the SDK adds over plain HTTP. */
    private static byte[] decodeChunks(byte[] body) {
        return new String(body, StandardCharsets.ISO_8859_1)
                .replaceAll("(\\A|\r\n)[0-9a-f]+;chunk-signature=[0-9a-f]{64}\r\n(\r\n\\z)?", "")
                .getBytes(StandardCharsets.ISO_8859_1);
    }

    private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
        sendText(exchange, status, "<Error><Code>" + code + "</Code></Error>");
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        sendBytes(exchange, status, text.getBytes(StandardCharsets.UTF_8));
    }

    private static void sendBytes(HttpExchange exchange, int status, byte[] content) throws IOException {
        exchange.sendResponseHeaders(status, content.length);
        exchange.getResponseBody().write(content);
    }
}

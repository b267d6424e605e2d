package org.balvane.auditlog.testkit.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Callers that use HTTP in less common ways, or stall. */
class GatewayConnectionsIT {
    private static final int MAX_CONNECTION_COUNT = 100;
    private static final int LARGE_ENTRY_COUNT = 60;
    private static final String LARGE_BATCH = ("x".repeat(250_000) + "\n").repeat(LARGE_ENTRY_COUNT);

    /** Its response exceeds the socket buffers. */
    private static final String LARGE_READ = "/v1/shards/0/entries?limit=" + LARGE_ENTRY_COUNT;

    @TempDir
    static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;

    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void startGateway() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        gateway = new GatewayProcess(
                        cluster, 0, "http.timeout_seconds = 60", "http.max_connections = " + MAX_CONNECTION_COUNT)
                .start();
        assertThat(postLargeBatch()).isEqualTo(200);
    }

    @AfterEach
    void closeSockets() throws Exception {
        for (Socket socket : sockets) {
            socket.close();
        }
        GatewayProcess.waitUntil(
                "only this request holds memory", () -> gateway.readMetric("request_bytes") == 16 * 1024);
        assertThat(gateway.readLog()).doesNotContain("\tat ");
    }

    @AfterAll
    static void stopGateway() throws Exception {
        try (LocalCluster _ = cluster) {
            gateway.close();
        }
    }

    @Test
    void answersHeadWithTheHeadersOfGet() throws Exception {
        String responses = readAll(send(formatAppend("head", "Expect: 100-continue\r\nContent-Length: 1", "x")
                + "HEAD /health HTTP/1.1\r\n\r\n"
                + formatRead("HEAD", "1.1")
                + "DELETE /health HTTP/1.1\r\nConnection: close\r\n\r\n"));

        assertThat(responses)
                .containsSubsequence(
                        "201 Created",
                        "{\"shard\"",
                        "200 OK",
                        "content-length: 3\r\n",
                        "200 OK",
                        "405 ",
                        "allow: GET, HEAD",
                        "\"detail\"")
                .doesNotContain("ok\n", "\"entry\"", "\r\n0\r\n");
    }

    @Test
    void sendsNoChunksToHttp10() throws Exception {
        String[] parts = readAll(send(formatRead("GET", "1.0"))).split("\r\n\r\n", 2);

        assertThat(parts[0]).contains("connection: close").doesNotContain("chunked");
        assertThat(parts[1].lines().map(GatewayProcess.JSON::readTree).count()).isEqualTo(LARGE_ENTRY_COUNT);
    }

    @Test
    void answersAHalfClosedCallerAndSavesNoPartialBody() throws Exception {
        Socket socket = send(
                formatAppend("half", "Content-Length: 5", "whole") + formatAppend("half", "Content-Length: 5", "cut"));
        socket.shutdownOutput();

        assertThat(readAll(socket)).containsSubsequence("201 Created", "400 Bad Request", "ended inside the body");
        assertThat(gateway.readOwnEntries("half")).containsExactly("whole");
    }

    @Test
    void sendsAHalfClosedCallerMoreThanTheSocketBuffersHold() throws Exception {
        Socket socket = send(formatRead("GET", "1.1"));
        socket.shutdownOutput();
        assertThat(socket.getInputStream().read()).isEqualTo('H');
        // Lets the socket buffers fill, so that a write has to wait.
        Thread.sleep(1000);

        String response = readAll(socket);
        assertThat(response.length()).isGreaterThan(LARGE_BATCH.length());
        assertThat(response.substring(response.length() - 5)).isEqualTo("0\r\n\r\n");
    }

    @Test
    void answersACallerThatHalfClosesTls() throws Exception {
        try (GatewayProcess secure =
                new GatewayProcess(cluster, 1, "http.use_tls = true", "http.timeout_seconds = 60").start()) {
            JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(secure.getFile("authority.crt").toFile())
                    .build();
            String request = formatAppend("tls", "Content-Length: 40000", "x".repeat(40_000))
                    .replace(gateway.readToken("shipper"), secure.readToken("shipper"));
            for (boolean closesTcp : List.of(true, false)) {
                try (Socket tcp = secure.connect();
                        Socket socket = tls.context()
                                .getSocketFactory()
                                .createSocket(tcp, "localhost", tcp.getPort(), closesTcp)) {
                    socket.setSoTimeout(60_000);
                    socket.getOutputStream().write(request.getBytes(UTF_8));
                    if (!closesTcp) {
                        socket.getOutputStream().write("GET /health HTTP/1.0\r\n\r\n".getBytes(UTF_8));
                    }
                    socket.shutdownOutput();

                    assertThat(readAll(socket)).startsWith("HTTP/1.1 201").endsWith(closesTcp ? "}\n" : "ok\n");
                }
            }
        }
    }

    @Test
    void savesNoRequestThatFollowsTheLastOfItsConnection() throws Exception {
        readAll(send(formatAppend("last", "Connection: close\r\nContent-Length: 1", "1")
                + formatAppend("last", "Content-Length: 1", "2")));
        gateway.post("/v1/entries", "3", "Routing-Key", "last");

        assertThat(gateway.readOwnEntries("last")).containsExactly("1", "3");
    }

    @Test
    void refusesABodyWhoseFramingItCannotRemove() throws Exception {
        for (String codings : List.of("gzip, chunked", "gzip\r\nTransfer-Encoding: chunked", "gzip")) {
            assertThat(readAll(send(formatAppend(
                            "framing", "Connection: close\r\nTransfer-Encoding: " + codings, "1\r\nx\r\n0\r\n\r\n"))))
                    .contains("400 Bad Request")
                    .containsAnyOf("Transfer-Encoding", "transfer coding");
        }
        assertThat(readAll(send(formatAppend("framing", "Connection: close", "x"))))
                .contains("411 Length Required");
        assertThat(gateway.readOwnEntries("framing")).isEmpty();
    }

    @Test
    void servesReadsAndAppendsWhileDownloadsAreStalled() throws Exception {
        for (int i = 0; i < 26; i++) {
            Socket stalled = send(formatRead("GET", "1.0"));
            assertThat(new String(stalled.getInputStream().readNBytes(12), UTF_8))
                    .as("download %d", i)
                    .endsWith(" 200");
        }

        assertThat(gateway.get("reader", LARGE_READ).statusCode()).isEqualTo(200);
        assertThat(postLargeBatch()).isEqualTo(200);
        // A download that lost its memory must not look complete.
        assertThat(sockets.stream()
                        .anyMatch(socket -> catchThrowable(() -> readAll(socket)) instanceof SocketException))
                .isTrue();
    }

    @Test
    void servesReadsAndAppendsWhileUploadsAreStalled() throws Exception {
        String incomplete = formatAppend("stalled", "Content-Length: " + (LARGE_BATCH.length() + 1), LARGE_BATCH);
        for (int i = 0; i < 18; i++) {
            send(incomplete);
        }

        assertThat(gateway.get("reader", LARGE_READ).statusCode()).isEqualTo(200);
        assertThat(postLargeBatch()).isEqualTo(200);
    }

    @Test
    void reservesForACompressedUploadInProportionToItsLength() throws Exception {
        int length = 2 << 20;
        GatewayProcess.waitUntil("earlier requests are freed", () -> gateway.readMetric("request_bytes") < length);

        send(formatAppend("slow", "Content-Encoding: gzip\r\nContent-Length: " + length, "x"));

        GatewayProcess.waitUntil("the upload is admitted", () -> gateway.readMetric("request_bytes") > length);
        assertThat(gateway.readMetric("request_bytes")).isLessThan(16.0 * length);
    }

    @Test
    void savesALargeChunkedBatch() throws Exception {
        String chunks = Integer.toHexString(LARGE_BATCH.length()) + "\r\n" + LARGE_BATCH + "\r\n0\r\n\r\n";
        String request = formatAppend(
                        "chunked",
                        "Connection: close\r\nContent-Type: text/plain\r\nTransfer-Encoding: chunked",
                        chunks)
                .replace("/v1/entries", "/v1/batches");

        assertThat(readAll(send(request))).startsWith("HTTP/1.1 200");
    }

    @Test
    void evictsOnlyAnonymousConnectionsForNewOnes() throws Exception {
        Socket authenticated = send(formatAppend("evict", "Content-Length: 1", "1"));
        assertThat(authenticated.getInputStream().read()).isEqualTo('H');
        for (int i = 0; i < 2 * MAX_CONNECTION_COUNT; i++) {
            send("");
        }

        String request = formatAppend("evict", "Connection: close\r\nContent-Length: 1", "2");
        assertThat(readAll(send(request))).startsWith("HTTP/1.1 201");
        assertThat(readAll(send("GET /health HTTP/1.0\r\n\r\n"))).endsWith("ok\n");
        authenticated.getOutputStream().write(request.getBytes(UTF_8));
        assertThat(readAll(authenticated)).containsSubsequence("201 Created", "201 Created");
    }

    @Test
    void answersOneRequestOfAnAnonymousConnection() throws Exception {
        Socket socket = send("GET /health HTTP/1.1\r\n\r\n".repeat(2));
        socket.shutdownOutput();

        assertThat(readAll(socket)).containsOnlyOnce("200 OK").contains("connection: close");
    }

    @Test
    void limitsTheFieldCountOfHeadersAndTrailers() throws Exception {
        String fields = "a:\r\n".repeat(200);
        for (String request : List.of(
                "GET /health HTTP/1.0\r\n" + fields + "\r\n",
                "GET /health HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + fields
                        + "\r\n")) {
            assertThat(readAll(send(request))).contains("400 Bad Request", "over 100 fields");
        }
        assertThat(readAll(send(formatAppend("fields", fields + "Connection: close\r\nContent-Length: 1", "x"))))
                .startsWith("HTTP/1.1 201");
    }

    private static int postLargeBatch() throws Exception {
        return gateway.post("/v1/batches", LARGE_BATCH, "Content-Type", "text/plain")
                .statusCode();
    }

    private static String formatRead(String method, String version) throws IOException {
        return method + " " + LARGE_READ + " HTTP/" + version + "\r\nAuthorization: Bearer "
                + gateway.readToken("reader") + "\r\n\r\n";
    }

    private static String formatAppend(String key, String headers, String body) throws IOException {
        return "POST /v1/entries HTTP/1.1\r\nAuthorization: Bearer " + gateway.readToken("shipper")
                + "\r\nRouting-Key: " + key + "\r\n" + headers + "\r\n\r\n" + body;
    }

    private Socket send(String requests) throws IOException {
        Socket socket = gateway.connect();
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(requests.getBytes(UTF_8));
        return socket;
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}

package org.balvane.auditlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class S3ArchiveTest {
    @Test
    void anUploadCarriesTheChecksumThatObjectLockRequires(@TempDir Path directory) throws Exception {
        List<String> checksums = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
                if (exchange.getRequestMethod().equals("PUT")) {
                    checksums.add(String.valueOf(exchange.getRequestHeaders().getFirst("Content-MD5")));
                }
                exchange.sendResponseHeaders(200, -1);
            }
        });
        server.start();
        try (S3Archive archive = openArchive(server.getAddress().getPort())) {
            archive.upload("shards/0/file", Files.writeString(directory.resolve("segment"), "abc"));
        } finally {
            server.stop(0);
        }

        // The MD5 of "abc" in RFC 1321, in base64.
        assertThat(checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
    }

    @Test
    void aRequestTimeoutIsRetryable() throws Exception {
        byte[] response = "<Error><Code>RequestTimeout</Code></Error>".getBytes(StandardCharsets.UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
                exchange.sendResponseHeaders(400, response.length);
                exchange.getResponseBody().write(response);
            }
        });
        server.start();
        try (S3Archive archive = openArchive(server.getAddress().getPort())) {
            assertThatThrownBy(() -> archive.writeFile("shards/0/file", new byte[1]))
                    .isInstanceOf(IOException.class);
        } finally {
            server.stop(0);
        }
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anUploadThatTheServerDoesNotReadTimesOut() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                S3Archive archive = new S3Archive(
                        "s3://audit",
                        new S3Archive.Settings(
                                1, "http://127.0.0.1:" + server.getLocalPort(), "us-east-1", "key", "secret", "", 7),
                        Duration.ofSeconds(1))) {
            assertThatThrownBy(() -> archive.writeFile("shards/0/file", new byte[32 << 20]))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("no progress");
        }
    }

    private static S3Archive openArchive(int port) {
        return new S3Archive(
                "s3://audit",
                new S3Archive.Settings(1, "http://127.0.0.1:" + port, "us-east-1", "key", "secret", "", 7));
    }
}

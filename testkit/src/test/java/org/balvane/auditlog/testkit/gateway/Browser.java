package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.ExternalPrograms;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One tab of a headless Chromium, driven through its DevTools protocol. */
final class Browser implements AutoCloseable {
    private static final long TIMEOUT_SECONDS = 120;
    /** A landscape Letter page within the page's margins. */
    private static final int PAPER_WIDTH_PIXELS = 965;

    private final Process process;
    private final HttpClient client = HttpClient.newHttpClient();
    private final Map<Integer, CompletableFuture<JsonNode>> responsesById = new ConcurrentHashMap<>();
    private final Queue<String> passwords = new ConcurrentLinkedQueue<>();
    private final WebSocket socket;
    private int nextId;
    private volatile String sessionId = "";
    private volatile CompletableFuture<JsonNode> pageLoad = new CompletableFuture<>();

    Browser(Path profileDirectory) throws Exception {
        ExternalPrograms.requireProgram("chromium", "chromium");
        process = new ProcessBuilder(
                        "chromium",
                        "--headless",
                        "--no-sandbox",
                        "--disable-gpu",
                        "--disable-background-networking",
                        "--no-proxy-server",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--remote-debugging-port=0",
                        "--user-data-dir=" + profileDirectory)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            socket = connectSocket(profileDirectory.resolve("DevToolsActivePort"));
            openTab();
        } catch (Exception | AssertionError e) {
            close();
            throw e;
        }
    }

    /** Each answers one sign-in dialog. The browser cancels any further dialog. */
    void addPasswords(String... values) {
        passwords.addAll(List.of(values));
    }

    void openPage(String url) throws Exception {
        pageLoad = new CompletableFuture<>();
        callMethod("Page.navigate", Map.of("url", url));
        pageLoad.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns once the page that the click leads to has loaded. */
    void clickElement(String selector) throws Exception {
        pageLoad = new CompletableFuture<>();
        evaluateScript("document.querySelector('" + selector + "').click()");
        pageLoad.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    String evaluateScript(String expression) throws Exception {
        JsonNode result = callMethod("Runtime.evaluate", Map.of("expression", expression));
        assertThat(result.has("exceptionDetails")).as(result.toString()).isFalse();
        return result.at("/result/value").asString("");
    }

    void emulatePrinter() throws Exception {
        callMethod("Emulation.setEmulatedMedia", Map.of("media", "print"));
        callMethod(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", PAPER_WIDTH_PIXELS, "height", 700, "deviceScaleFactor", 1, "mobile", false));
    }

    @Override
    public void close() throws InterruptedException {
        List<ProcessHandle> children = process.descendants().toList();
        process.destroy();
        process.waitFor();
        children.forEach(ProcessHandle::destroyForcibly);
        client.shutdownNow();
    }

    private WebSocket connectSocket(Path portFile) throws Exception {
        GatewayProcess.waitUntil(
                "the browser to listen",
                () -> Files.exists(portFile) && Files.readAllLines(portFile).size() == 2);
        StringBuilder message = new StringBuilder();
        return client.newWebSocketBuilder()
                .buildAsync(
                        URI.create("ws://127.0.0.1:" + String.join("", Files.readAllLines(portFile))),
                        new WebSocket.Listener() {
                            @Override
                            public @Nullable CompletionStage<?> onText(
                                    WebSocket source, CharSequence part, boolean isLast) {
                                message.append(part);
                                if (isLast) {
                                    handleMessage(JsonMapper.shared().readTree(message.toString()));
                                    message.setLength(0);
                                }
                                source.request(1);
                                return null;
                            }
                        })
                .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void openTab() throws Exception {
        String targetId = callMethod("Target.createTarget", Map.of("url", "about:blank"))
                .path("targetId")
                .asString();
        sessionId = callMethod("Target.attachToTarget", Map.of("targetId", targetId, "flatten", true))
                .path("sessionId")
                .asString();
        callMethod("Runtime.evaluate", Map.of("expression", "document.readyState"));
        callMethod("Page.enable", Map.of());
        callMethod("Fetch.enable", Map.of("handleAuthRequests", true));
    }

    private void handleMessage(JsonNode message) {
        String requestId = message.at("/params/requestId").asString("");
        switch (message.path("method").asString("")) {
            case "Page.loadEventFired" -> pageLoad.complete(message);
            case "Fetch.requestPaused" -> sendLater("Fetch.continueRequest", Map.of("requestId", requestId));
            case "Fetch.authRequired" -> {
                String password = passwords.poll();
                Map<String, String> response = password == null
                        ? Map.of("response", "CancelAuth")
                        : Map.of("response", "ProvideCredentials", "username", "officer", "password", password);
                sendLater("Fetch.continueWithAuth", Map.of("requestId", requestId, "authChallengeResponse", response));
            }
            default -> {
                CompletableFuture<JsonNode> response =
                        responsesById.remove(message.path("id").asInt(-1));
                if (response != null) {
                    response.complete(message);
                }
            }
        }
    }

    /** The socket's listener must not wait for a send. */
    private void sendLater(String method, Map<String, ?> parameters) {
        Thread.startVirtualThread(() -> {
            var _ = sendRequest(method, parameters);
        });
    }

    private JsonNode callMethod(String method, Map<String, ?> parameters) throws Exception {
        JsonNode response = sendRequest(method, parameters).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (response.has("error")) {
            throw new IOException(method + " failed: " + response.path("error"));
        }
        return response.path("result");
    }

    private synchronized CompletableFuture<JsonNode> sendRequest(String method, Map<String, ?> parameters) {
        int id = nextId++;
        CompletableFuture<JsonNode> response = new CompletableFuture<>();
        responsesById.put(id, response);
        socket.sendText(
                        JsonMapper.shared()
                                .writeValueAsString(Map.of(
                                        "id", id, "sessionId", sessionId, "method", method, "params", parameters)),
                        true)
                .join();
        return response;
    }
}

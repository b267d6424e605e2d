package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.gateway.http.StatusPage;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads the status page in a real browser. */
class StatusPageIT {
    @TempDir
    Path root;

    @Test
    void showsLeadersScoresAndToleratedFailures() throws Exception {
        ExternalPrograms.requireProgram("chromium", "chromium");
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0).start()) {
            cluster.kill(List.of(new NodeId(3, 1)));
            GatewayProcess.waitUntil("the page shows both states", () -> {
                String html = gateway.get("monitor", "/").body();
                return html.contains(">healthy<") && html.contains(">degraded<") && !html.contains(">none<");
            });
            String address = "127.0.0.1:" + gateway.readSettings().http().port() + "/";

            Document page = loadPage("http://monitor:" + gateway.readToken("monitor") + "@" + address);

            assertThat(page.select("#shards .tolerated").eachText()).containsExactly("1", "0");
            assertThat(page.select("#shards .name").eachText()).hasSize(2).allMatch(name -> name.startsWith("member-"));
            assertThat(page.select("#shard-1 tr:has(.down) .name").eachText()).containsExactly("member-3");
            assertThat(page.select("#shard-0 td.reason").eachText()).hasSize(4);
            assertThat(page.select("form, button, input, script, .notice")).isEmpty();

            cluster.kill(cluster.selectNodes(node -> node.shard() == 0 || node.member() == 2));
            GatewayProcess.waitUntil("the page shows the outage", () -> {
                String html = gateway.get("monitor", "/").body();
                return !html.contains(">healthy<") && !html.contains(">degraded<");
            });
            page = Jsoup.parse(gateway.get("monitor", "/").body());

            assertThat(page.select("#shards tr:eq(1) td:gt(0)").eachText())
                    .hasSize(6)
                    .containsOnly("unknown");
            assertThat(page.select("#shards .entries").last().text()).startsWith("at least");
            assertThat(page.select(".notice.unknown").text()).contains("No node of shard 0", "are refused");
            assertThat(page.select(".notice.stopped").text())
                    .contains("Shard 1 has stopped", "are refused", "Start or reconnect");
            Document shardPage = Jsoup.parse(
                    gateway.get("monitor", "/" + page.select("#shards a").last().attr("href"))
                            .body());
            assertThat(shardPage.select("h2").eachText()).containsExactly("Shard 1");
            assertThat(shardPage.select("meta[http-equiv]").attr("content")).endsWith("?shard=1");
        }
    }

    @Test
    void showsTheTextOfALyingNodeAsText() throws Exception {
        ExternalPrograms.requireProgram("chromium", "chromium");
        String text = "<script>document.title='x'</script><img src=x> & {{time}} \"'";
        ShardStatus.Node node = new ShardStatus.Node(
                0, "a", ShardStatus.State.UNAVAILABLE, 0, false, true, 1, text, null, null, false, text, null);
        ShardStatus shard = new ShardStatus(
                0, 0, 1, null, 0, 0, false, 3, -2, List.of(node), List.of(new NodeStatus.TermEnd(1, 0, text)));
        Path file = Files.writeString(root.resolve("status.html"), StatusPage.format(List.of(shard), Instant.EPOCH));

        Document page = loadPage(file.toUri().toString());

        assertThat(page.title()).isEqualTo("Audit log status");
        assertThat(page.select("script, img")).isEmpty();
        assertThat(page.select(".reason").eachText()).hasSize(2).allMatch(shown -> shown.contains(text));
        assertThat(page.select(".tolerated").text()).isEqualTo("none; 2 must return");
    }

    @Test
    void reloadsAtAnAddressWithAFragment() throws Exception {
        ExternalPrograms.requireProgram("chromium", "chromium");
        CountDownLatch remainingLoads = new CountDownLatch(2);
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/status/", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody()
                                .write(StatusPage.format(List.of(), Instant.EPOCH)
                                        .getBytes(StandardCharsets.UTF_8));
                        remainingLoads.countDown();
                    }
                });
        server.start();
        Process browser = startBrowser(
                "--remote-debugging-port=0",
                "http://127.0.0.1:" + server.getAddress().getPort() + "/status/#shard-0");
        try {
            assertThat(remainingLoads.await(1, TimeUnit.MINUTES)).isTrue();
        } finally {
            List<ProcessHandle> children = browser.descendants().toList();
            browser.destroy();
            browser.waitFor();
            children.forEach(ProcessHandle::destroyForcibly);
            server.stop(0);
        }
    }

    @Test
    void isNotHealthyWhileANodeTakesNoAppends() {
        List<ShardStatus.Node> nodes = Stream.of(
                        ShardStatus.State.LEADER,
                        ShardStatus.State.FOLLOWER,
                        ShardStatus.State.FOLLOWER,
                        ShardStatus.State.UNAVAILABLE)
                .map(state -> new ShardStatus.Node(0, "a", state, 100, true, false, 0, "", 0L, 0L, false, null, null))
                .toList();
        ShardStatus shard = new ShardStatus(0, 0, 1, 0, 5, 1, true, 3, 1, nodes, List.of());

        Document page = Jsoup.parse(StatusPage.format(List.of(shard), Instant.EPOCH));

        assertThat(page.select("#shards td:eq(1)").text()).isEqualTo("degraded");
    }

    /** Returns the DOM as the browser has built it. */
    private Document loadPage(String url) throws IOException, InterruptedException {
        Process browser = startBrowser("--dump-dom", url);
        try {
            assertThat(browser.waitFor(Duration.ofMinutes(2))).isTrue();
        } finally {
            browser.destroy();
        }
        return Jsoup.parse(root.resolve("dom.html"));
    }

    private Process startBrowser(String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                "chromium",
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-background-networking",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + root.resolve("profile"));
        builder.command().addAll(List.of(arguments));
        return builder.redirectOutput(root.resolve("dom.html").toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }
}

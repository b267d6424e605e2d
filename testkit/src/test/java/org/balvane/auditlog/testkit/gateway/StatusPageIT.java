package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.balvane.auditlog.cli.cluster.LaunchHooks;
import org.balvane.auditlog.cli.cluster.LocalCluster;
import org.balvane.auditlog.cli.cluster.NodeId;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.gateway.http.StatusPage;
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
            assertThat(page.select("form, button, input, script")).isEmpty();
        }
    }

    @Test
    void showsTheTextOfALyingNodeAsText() throws Exception {
        ExternalPrograms.requireProgram("chromium", "chromium");
        String text = "<script>document.title='x'</script><img src=x> & {{time}} \"'";
        ShardStatus.Node node =
                new ShardStatus.Node(0, "a", ShardStatus.State.DOWN, 0, false, true, 1, text, null, null, text);
        ShardStatus shard = new ShardStatus(
                0, 0, 1, null, 0, 0, false, 3, -2, List.of(node), List.of(new NodeStatus.TermEnd(1, 0, text)));
        Path file = Files.writeString(root.resolve("status.html"), StatusPage.format(List.of(shard), Instant.EPOCH));

        Document page = loadPage(file.toUri().toString());

        assertThat(page.title()).isEqualTo("Audit log status");
        assertThat(page.select("script, img")).isEmpty();
        assertThat(page.select(".reason").eachText()).hasSize(2).allMatch(shown -> shown.contains(text));
        assertThat(page.select(".tolerated").text()).isEqualTo("none; 2 must return");
    }

    /** Returns the DOM as the browser has built it. */
    private Document loadPage(String url) throws IOException, InterruptedException {
        Path domFile = root.resolve("dom.html");
        Process browser = new ProcessBuilder(
                        "chromium",
                        "--headless",
                        "--no-sandbox",
                        "--disable-gpu",
                        "--disable-background-networking",
                        "--no-proxy-server",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--user-data-dir=" + root.resolve("profile"),
                        "--dump-dom",
                        url)
                .redirectOutput(domFile.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(browser.waitFor(Duration.ofMinutes(2))).isTrue();
        } finally {
            browser.destroy();
        }
        return Jsoup.parse(domFile);
    }
}

package org.balvane.auditlog.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.cli.client.LibraryPreloader;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.GatewaySetup;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.MemberDirectory;

/** The run from which bin/create-cache records the cache that its argument names: commands, gateway or node. It needs no cluster. */
public final class CacheTraining {
    private static final int RESPONSE_TIMEOUT_MILLIS = 60_000;

    private CacheTraining() {}

    /** The nodes and the gateway run until the JVM exits, so the caller deletes the temporary directory. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments[0].equals("node")) {
            runNodes();
        } else {
            runCommands(Files.createTempDirectory("auditlog-training-"), arguments[0].equals("gateway"));
        }
        System.exit(ExitCode.SUCCESS);
    }

    /** Starts a node for each settings file that {@link TrainingLoad} prints to standard input, and returns when that ends. */
    private static void runNodes() {
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                .lines()
                .forEach(file -> Thread.ofPlatform().daemon().start(() -> runCommand("node", "--config", file)));
    }

    private static void runCommands(Path directory, boolean includesGateway) throws IOException, InterruptedException {
        LibraryPreloader.start();
        HostAssignment hosts = HostAssignment.createLoopback(4, 1);
        int basePort = ClusterGenerator.findFreeBasePort(hosts);
        // A stub of node 0, which never responds.
        try (ServerSocket _ = new ServerSocket(basePort, 0, InetAddress.ofLiteral(HostAssignment.LOOPBACK_HOST))) {
            ClusterGenerator.generate(directory, hosts, basePort, List.of(), List.of());
            ClusterDirectory cluster = new ClusterDirectory(directory);
            MemberDirectory member = cluster.getMember(0);
            Entry sealed = ClientConfig.read(member.getClientFile())
                    .getSealingDirectory()
                    .createSealer(1)
                    .seal(new Entry(Bytes.EMPTY, Bytes.fromUtf8("training ".repeat(100))));
            var _ = member.getSealingDirectory().createOpener().open(sealed.key(), sealed.data());
            if (includesGateway) {
                runGateway(member.getGatewayDirectory().resolve(GatewaySetup.SETTINGS_FILE_NAME));
            }
            runCommand("read", "--client", member.getClientFile(), "--shard", 0, "--node", 0, "--timeout", 0.5);
            Path receiptsFile = Files.writeString(directory.resolve("receipts.jsonl"), "{}");
            runCommand("verify", "receipts", "--genesis", cluster.getGenesisFile(), receiptsFile);
            runCommand("audit", "--genesis", cluster.getGenesisFile(), directory);
        }
    }

    /** Starts a gateway that follows a file, and returns once it has answered a request or failed. */
    private static void runGateway(Path settingsFile) throws IOException, InterruptedException {
        int httpPort = GatewaySettings.read(settingsFile).http().port();
        Files.writeString(
                settingsFile,
                "[[files]]\nname = 'training'\ndirectory = '.'\npattern = '*.crt'\nformat = 'lines'\n",
                StandardOpenOption.APPEND);
        Thread gateway = Thread.ofPlatform().start(() -> runCommand("gateway", "--config", settingsFile));
        while (!gateway.join(Duration.ofMillis(100))) {
            try (Socket socket = new Socket(InetAddress.ofLiteral(HostAssignment.LOOPBACK_HOST), httpPort)) {
                socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
                socket.getOutputStream()
                        .write(Bytes.fromUtf8("GET /ready HTTP/1.0\r\n\r\n").array());
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                return;
            } catch (ConnectException _) {
                // The gateway does not listen yet.
            }
        }
    }

    /** Ignores the exit code: without a cluster a command fails, after it has loaded most of what it needs. */
    static void runCommand(Object... arguments) {
        Main.createCommandLine()
                .setErr(new PrintWriter(Writer.nullWriter()))
                .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    }
}

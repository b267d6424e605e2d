package org.balvane.auditlog.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.cli.client.LibraryPreloader;
import org.balvane.auditlog.cli.cluster.ClusterDirectory;
import org.balvane.auditlog.cli.cluster.ClusterGenerator;
import org.balvane.auditlog.cli.cluster.HostAssignment;
import org.balvane.auditlog.cli.cluster.MemberDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;

/** The run from which bin/create-cache records the classes that commands load. It needs no cluster. */
public final class CacheTraining {
    private CacheTraining() {}

    public static void main(String[] arguments) throws IOException {
        LibraryPreloader.start();
        Path directory = Files.createTempDirectory("auditlog-training-");
        // A stub of node 0, which never responds.
        try (ServerSocket node = new ServerSocket(0, 0, InetAddress.ofLiteral(HostAssignment.LOOPBACK_HOST))) {
            ClusterGenerator.generate(
                    directory, HostAssignment.createLoopback(4, 1), node.getLocalPort(), List.of(), List.of());
            ClusterDirectory cluster = new ClusterDirectory(directory);
            MemberDirectory member = cluster.getMember(0);
            Entry sealed = member.getSealingDirectory()
                    .createSealer(1)
                    .seal(new Entry(Bytes.EMPTY, Bytes.fromUtf8("training ".repeat(100))));
            var _ = member.getSealingDirectory().createOpener().open(sealed.key(), sealed.data());
            runCommand("read", "--client", member.getClientFile(), "--shard", 0, "--node", 0, "--timeout", 0.5);
            Path receiptsFile = Files.writeString(directory.resolve("receipts.jsonl"), "{}");
            runCommand("verify", "receipts", "--genesis", cluster.getGenesisFile(), receiptsFile);
            runCommand("audit", "--genesis", cluster.getGenesisFile(), directory);
        } finally {
            ClusterGenerator.deleteTree(directory);
        }
    }

    /** Each command fails, after it has loaded most of what it needs. */
    private static void runCommand(Object... arguments) {
        Main.createCommandLine()
                .setErr(new PrintWriter(Writer.nullWriter()))
                .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    }
}
